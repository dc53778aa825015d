//! Writes a service's logs on a thread of their own, so that a blocked reader stops no other thread.

use std::{
    io::{self, Write},
    sync::{LazyLock, mpsc},
    time::Duration,
};

/// Lines are dropped while this many wait.
const QUEUE_LENGTH: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: LazyLock<mpsc::SyncSender<Entry>> = LazyLock::new(|| {
    let (sender, entries) = mpsc::sync_channel(QUEUE_LENGTH);
    std::thread::spawn(move || {
        for entry in entries {
            match entry {
                Entry::Line(line) => _ = io::stderr().write_all(&line),
                Entry::Flush(reply) => drop(reply),
            }
        }
    });
    sender
});

/// Waits for the queued log lines to be written, for at most 1 s. Call it before the process exits.
pub fn flush_logs() {
    let (reply, flushed) = mpsc::channel();
    drop(QUEUE.try_send(Entry::Flush(reply)));
    let _ = flushed.recv_timeout(FLUSH_TIMEOUT);
}

/// Queues each write for standard error. It never blocks or fails.
pub(crate) struct QueueWriter;

enum Entry {
    Line(Vec<u8>),
    Flush(mpsc::Sender<()>),
}

impl Write for QueueWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let _ = QUEUE.try_send(Entry::Line(line.to_vec()));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
