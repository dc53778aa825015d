//! The file with the proof of every violation.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
};

use flate2::{Compression, write::GzEncoder};
use livetier_history::Violations;

use crate::time::convert_to_seconds;

pub(super) const FILE_NAME: &str = "violations.txt.gz";

/// Writes `violations` to `path`. Without any, removes the file of an earlier verdict.
pub(super) fn write_file(violations: &Violations, path: &Path) -> io::Result<()> {
    if violations.proofs.is_empty() {
        return if path.exists() {
            fs::remove_file(path)
        } else {
            Ok(())
        };
    }
    let mut output = BufWriter::new(GzEncoder::new(File::create(path)?, Compression::default()));
    for (predicate, proofs) in &violations.proofs {
        let count = violations.counts.get(predicate).unwrap_or(&0);
        writeln!(
            output,
            "# {predicate}: {count} violations, {} distinct proofs",
            proofs.len()
        )?;
        for proof in proofs {
            writeln!(output, "{:.3} {proof}", convert_to_seconds(proof.time_us))?;
        }
    }
    output.into_inner()?.finish().map(drop)
}
