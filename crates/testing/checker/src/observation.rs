//! What taps, audits and the resource sampler record: gzip-compressed JSON lines.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use livetier_history::Predicate;
use livetier_synthetic::get_unix_time_us;
use serde::{Deserialize, Serialize};

use crate::time::Interval;

/// The end of the name of every observation file.
pub const FILE_SUFFIX: &str = ".observations.gz";
const VERSION_LINE: &str = r#"{"version":1}"#;

/// One line of an observation file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Observation {
    Transfer(Transfer),
    Traffic(Traffic),
    Audit(Audit),
    Resources(ResourceSample),
}

/// One fetch of a part between two nodes, timed at the server's end of the link.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Transfer {
    pub client: String,
    pub server: String,
    pub part: PartId,
    pub priority: Priority,
    /// Whether the request resumed the part from a byte offset.
    #[serde(default)]
    pub is_resumed: bool,
    /// When the connection was opened.
    pub connection_us: u64,
    pub arrival_us: u64,
    /// When the preceding parts of the same response ended. It is 0 for the first part.
    #[serde(default)]
    pub preceded_until_us: u64,
    pub status: Option<u16>,
    pub has_retry_after: bool,
    /// The first body byte of a 2xx response.
    pub first_byte_us: Option<u64>,
    pub end_us: u64,
    /// The body bytes of a 2xx response.
    pub byte_count: u64,
    /// The longest time without progress after the first byte.
    pub longest_pause_us: u64,
    pub outcome: TransferOutcome,
}

/// A part, as both its playback path and its fetch path name it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId {
    pub epoch: String,
    /// The track's index in the stream's definition.
    pub track: usize,
    pub index: u64,
}

/// The priority that a fetch asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    #[default]
    Live,
    Join,
    Rewind,
}

/// How a transfer ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransferOutcome {
    Complete,
    /// The client reset the stream or closed the connection.
    ClientReset,
    /// The server reset the stream or closed the connection.
    ServerReset,
    /// A fault reset the connection, or the tap stopped.
    #[default]
    Interrupted,
}

/// The totals of one connection between nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub client: String,
    pub server: String,
    pub start_us: u64,
    pub end_us: u64,
    /// Requests that were not fetches: feeds, probes and history pages.
    pub control_requests: u64,
    /// All bytes in both directions, without TLS framing.
    pub total_bytes: u64,
    /// The bytes of parts among them.
    pub media_bytes: u64,
    /// Nothing decrypted the connection. Then only `total_bytes` is set, to what the client received.
    #[serde(default)]
    pub is_opaque: bool,
}

/// The result of reading acknowledged media back through an edge.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Audit {
    /// The acknowledged parts inside the window.
    pub window_parts: u64,
    /// The parts that were requested.
    pub audited_parts: u64,
    /// The segments that were requested.
    pub audited_segments: u64,
    pub failures: Vec<AuditFailure>,
}

/// An object that an audit could not read back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditFailure {
    /// Whether the retries ran out on 5xx or connection errors, as opposed to a wrong answer.
    #[serde(default)]
    pub is_timeout: bool,
    pub predicate: Predicate,
    pub time_us: u64,
    pub message: String,
}

/// The resources of one process at one time, as the kernel reports them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ResourceSample {
    pub name: String,
    pub time_us: u64,
    /// User and kernel time, summed over the lifetimes of the node.
    pub cpu_us: u64,
    /// The time that the hypervisor has withheld from the process's CPUs, as the mean per CPU.
    #[serde(default)]
    pub steal_us: Option<u64>,
    pub resident_bytes: u64,
    pub descriptor_count: u64,
    pub disk_bytes: u64,
}

/// Appends observations to a new file.
pub struct ObservationWriter(GzEncoder<File>);

impl Transfer {
    /// Returns from when the server owes this part's first byte, if the part is committed.
    pub fn get_due_us(&self) -> u64 {
        self.arrival_us.max(self.preceded_until_us)
    }

    /// Returns the time from the request's arrival to its end.
    pub fn to_interval(&self) -> Interval {
        Interval::new(self.arrival_us, self.end_us)
    }

    /// Whether the answer was 503 with a valid Retry-After.
    pub fn is_refused(&self) -> bool {
        self.status == Some(503) && self.has_retry_after
    }
}

impl ObservationWriter {
    /// Creates `directory` if needed, and a file in it whose name starts with `prefix`.
    pub fn create(directory: &Path, prefix: &str) -> Result<Self> {
        let name = format!(
            "{prefix}-{}-{}{FILE_SUFFIX}",
            get_unix_time_us(),
            std::process::id()
        );
        let file = fs::create_dir_all(directory)
            .and_then(|()| File::create_new(directory.join(name)))
            .with_context(|| format!("cannot create a file in {}", directory.display()))?;
        let mut encoder = GzEncoder::new(file, Compression::new(4));
        writeln!(encoder, "{VERSION_LINE}")?;
        Ok(Self(encoder))
    }

    /// Appends `observations` and flushes them, so that they survive a killed process.
    pub fn append_batch(&mut self, observations: &[Observation]) -> io::Result<()> {
        let mut lines = Vec::new();
        for observation in observations {
            serde_json::to_writer(&mut lines, observation)?;
            lines.push(b'\n');
        }
        self.0.write_all(&lines)?;
        self.0.flush()
    }

    /// Writes the gzip trailer, without which the file counts as truncated.
    pub fn finish_file(self) -> io::Result<()> {
        self.0.finish().map(drop)
    }
}

/// Reads the file at `path`, up to its last complete line if its writer was killed. Also returns
/// whether the file is truncated.
pub fn read_observations(path: &Path) -> Result<(Vec<Observation>, bool)> {
    let lines = BufReader::new(GzDecoder::new(File::open(path)?)).lines();
    let mut observations = Vec::new();
    for (index, line) in lines.enumerate() {
        let line = match line {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                return Ok((observations, true));
            }
            line => line?,
        };
        if index == 0 {
            ensure!(line == VERSION_LINE, "the first line is not {VERSION_LINE}");
        } else {
            let observation = serde_json::from_str(&line);
            observations.push(observation.with_context(|| format!("line {}", index + 1))?);
        }
    }
    Ok((observations, false))
}
