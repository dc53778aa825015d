//! Usage records for billing: the bytes that each viewer got of each stream, in a file of JSON lines.

use std::{
    collections::HashMap,
    fs::{self, OpenOptions},
    io::{self, Write},
    net::IpAddr,
    path::Path,
    sync::Arc,
    time::Duration,
};

use livetier_node::NodeContext;
use parking_lot::Mutex;

/// In the edge's data directory.
const FILE_NAME: &str = "usage.jsonl";
const WRITE_INTERVAL: Duration = Duration::from_secs(30);
/// Beyond this many unwritten records, usage is recorded without its viewer.
const MAX_RECORD_COUNT: usize = 1 << 20;

/// The usage that has not been written yet.
#[derive(Default)]
pub struct UsageLedger {
    records: Mutex<HashMap<UsageKey, Usage>>,
    /// Present if the latest write failed.
    pub warning: Mutex<Option<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct UsageKey {
    pub stream_name: Arc<str>,
    /// The identifier in the playback token.
    pub viewer: Option<Arc<str>>,
    pub client: Option<IpAddr>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub sent_bytes: u64,
    pub stall_count: u64,
}

impl Usage {
    pub fn add(&mut self, other: Self) {
        self.sent_bytes += other.sent_bytes;
        self.stall_count += other.stall_count;
    }
}

impl UsageLedger {
    pub fn add_usage(&self, mut key: UsageKey, usage: Usage) {
        let mut records = self.records.lock();
        if records.len() >= MAX_RECORD_COUNT && !records.contains_key(&key) {
            (key.viewer, key.client) = (None, None);
        }
        records.entry(key).or_default().add(usage);
    }

    pub async fn write_periodically(self: &Arc<Self>, context: &NodeContext) -> ! {
        loop {
            tokio::time::sleep(WRITE_INTERVAL).await;
            self.write_records(context).await;
        }
    }

    /// Appends the records to the node's file. A failure becomes a warning in its status.
    pub async fn write_records(self: &Arc<Self>, context: &NodeContext) {
        let (ledger, context) = (self.clone(), context.clone());
        let task = tokio::task::spawn_blocking(move || {
            let path = context.node().data_dir.join(FILE_NAME);
            let error = ledger.append_to_file(&path, &context.node().name).err();
            *ledger.warning.lock() = error.map(|error| {
                tracing::error!(%error, path = %path.display(), "cannot append usage records");
                format!(
                    "Cannot append usage records to {}: {error}.",
                    path.display()
                )
            });
        });
        let _ = task.await;
    }

    /// Keeps the records if it fails.
    fn append_to_file(&self, path: &Path, edge_name: &str) -> io::Result<()> {
        let records = std::mem::take(&mut *self.records.lock());
        if records.is_empty() {
            return Ok(());
        }
        let time = format!("{:.0}", jiff::Timestamp::now());
        let format_line = |(key, usage): (&UsageKey, &Usage)| {
            let record = serde_json::json!({
                "time": time,
                "edge": edge_name,
                "stream": *key.stream_name,
                "viewer": key.viewer.as_deref(),
                "client": key.client,
                "bytes": usage.sent_bytes,
                "stalls": usage.stall_count,
            });
            format!("{record}\n")
        };
        append_text(path, &String::from_iter(records.iter().map(format_line))).inspect_err(|_| {
            for (key, usage) in records {
                self.add_usage(key, usage);
            }
        })
    }
}

/// Appends all of `text` or nothing. The file is opened each time, so renaming it rotates it.
fn append_text(path: &Path, text: &str) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut file = OpenOptions::new().create(true).append(true).open(path)?;
    let length = file.metadata()?.len();
    let result = (file.write_all(text.as_bytes())).and_then(|()| file.sync_data());
    result.or_else(|error| file.set_len(length).and(Err(error)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_outlast_a_failed_write_and_are_written_once() {
        let (ledger, directory) = (UsageLedger::default(), tempfile::tempdir().unwrap());
        let key = UsageKey {
            stream_name: "final".into(),
            viewer: Some("viewer-1".into()),
            client: Some([192, 0, 2, 1].into()),
        };
        let usage = Usage {
            sent_bytes: 100,
            stall_count: 1,
        };
        ledger.add_usage(key.clone(), usage);
        assert!(ledger.append_to_file(directory.path(), "edge-1").is_err());
        ledger.add_usage(key, usage);
        let path = directory.path().join(FILE_NAME);
        for _ in 0..2 {
            ledger.append_to_file(&path, "edge-1").unwrap();
        }
        let record: serde_json::Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        let expected = serde_json::json!({
            "time": record["time"], "edge": "edge-1", "stream": "final", "viewer": "viewer-1",
            "client": "192.0.2.1", "bytes": 200, "stalls": 2,
        });
        assert_eq!(record, expected);
    }
}
