//! Prints the bytes that each field takes when the histories of a saved run are stored as one shard.

use std::io::Write;

use livetier_history::{History, measure_columns};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = std::env::args_os()
        .nth(1)
        .ok_or("usage: history_sizes DIRECTORY")?;
    let mut history = History::read_directory(directory.as_ref())?;
    history.compact_evidence();
    let bytes = history.to_bytes()?;
    let mut columns = measure_columns(&bytes)?;
    columns.push(("total".into(), bytes.len()));
    columns.sort_by_key(|(_, size)| std::cmp::Reverse(*size));
    let mut output = std::io::stdout().lock();
    for (path, size) in columns {
        writeln!(output, "{size:9} {path}")?;
    }
    Ok(())
}
