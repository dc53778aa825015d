//! Keeps the evidence of a long run in a temporary file, so that memory does not grow while it plays.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::sync::mpsc::Receiver;

use livetier_history::{History, Merge};

/// Encoded histories in an unnamed file, which is created for the first of them.
#[derive(Default)]
struct Spool {
    file: Option<File>,
    lengths: Vec<usize>,
}

/// Stores the histories of `receiver` until it is closed, and then returns them merged. Each
/// `batch_size` of them are merged first, because all threads record the same objects.
pub fn spool_histories(
    receiver: Receiver<History>,
    batch_size: usize,
    compact_history: impl Fn(&mut History),
) -> io::Result<History> {
    let (mut spool, mut pending) = (Spool::default(), History::default());
    for (history, count) in receiver.into_iter().zip(1..) {
        pending.merge_from(history);
        if count % batch_size == 0 {
            compact_history(&mut pending);
            match spool.append_history(&pending) {
                Ok(()) => pending = History::default(),
                Err(error) => tracing::warn!(
                    "cannot write a temporary file, so the evidence stays in memory: {error}"
                ),
            }
        }
    }
    spool.merge_into(&mut pending)?;
    Ok(pending)
}

impl Spool {
    fn append_history(&mut self, history: &History) -> io::Result<()> {
        let bytes = history.to_bytes()?;
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile()?),
        };
        // A failed write may have left some bytes.
        let offset: usize = self.lengths.iter().sum();
        file.seek(io::SeekFrom::Start(offset as u64))?;
        file.write_all(&bytes)?;
        self.lengths.push(bytes.len());
        Ok(())
    }

    fn merge_into(self, history: &mut History) -> io::Result<()> {
        let Some(mut file) = self.file else {
            return Ok(());
        };
        file.rewind()?;
        for length in self.lengths {
            let mut bytes = vec![0; length];
            file.read_exact(&mut bytes)?;
            history.merge_from(History::from_bytes(&bytes)?);
        }
        Ok(())
    }
}
