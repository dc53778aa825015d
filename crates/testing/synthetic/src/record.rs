//! The publisher's record of its uploads: `uploads-*.jsonl.gz` files with one event per line.
//! Uncompressed `uploads-*.jsonl` files are read too.
//!
//! All times are in microseconds since the Unix epoch.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The format version, which the first line of each file states. Version 2 added `pending`.
pub const RECORD_VERSION: u32 = 2;

const FILE_PREFIX: &str = "uploads-";
const FILE_SUFFIX: &str = ".jsonl.gz";
const UNCOMPRESSED_SUFFIX: &str = ".jsonl";

/// One line of the record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UploadEvent {
    /// The publisher created or continued a stream. It precedes the stream's other events.
    Stream(StreamRecord),
    /// An initialization section is about to be sent.
    Init(InitRecord),
    /// A part is about to be sent. If the publisher is killed, nothing else records it.
    Pending(Upload),
    /// One request for a part has ended.
    Upload(Upload),
    /// A discontinuity was acknowledged: all tracks continue at part 0 of `next_msn`.
    Discontinuity {
        stream: String,
        next_msn: u64,
        reply_us: u64,
    },
    /// The end of the stream was acknowledged.
    End {
        stream: String,
        sent_us: u64,
        reply_us: u64,
    },
}

/// The definition of a published stream.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamRecord {
    pub stream: String,
    /// The `seed` of the stream's payload headers. `None` for CMAF.
    pub seed: Option<u64>,
    pub target_duration_s: u32,
    pub part_target_s: f64,
    pub window_s: u32,
    /// In the order of the definition, so a payload header's `track` is an index into it.
    pub tracks: Vec<TrackRecord>,
}

/// One track of a published stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrackRecord {
    pub name: String,
    pub is_video: bool,
    pub bandwidth: u64,
}

/// An initialization section.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitRecord {
    pub stream: String,
    pub track: String,
    pub length: u32,
    /// [`compute_hash`] of the bytes.
    pub hash: u64,
    pub sent_us: u64,
}

/// One request that carried a part. Retries, hedges and injected faults each have their own, so a
/// part's acknowledgement time is the lowest `reply_us` among its acknowledged uploads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    pub stream: String,
    pub track: String,
    pub msn: u64,
    pub part: u32,
    /// The part's position in the encoder's order for its track. Contiguous within one run.
    pub index: u64,
    pub duration_us: u32,
    /// The decode time of a CMAF part's first sample, if something other than the publisher chose its position.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decode_time_us: Option<i64>,
    pub independent: bool,
    /// The part is the last one of its segment.
    pub last: bool,
    /// The part is pre-loaded history.
    pub prefill: bool,
    /// The size of the whole body, also if the upload was cut.
    pub length: u32,
    /// [`compute_hash`] of the whole body.
    pub hash: u64,
    /// The `seed` of the body's payload header. `None` for CMAF.
    pub seed: Option<u64>,
    /// The base URL of the origin.
    pub origin: String,
    pub scheduled_us: u64,
    pub first_byte_us: u64,
    /// When the last byte was handed to the connection. `None` if it never was.
    pub last_byte_us: Option<u64>,
    /// `None` if there was no reply.
    pub status: Option<u16>,
    pub reply_us: Option<u64>,
    /// The part's playback path, from the `Location` header of an acknowledgement.
    pub location: Option<String>,
}

/// Appends events to a new file. Each event is flushed, so it survives a killed process.
#[derive(Debug)]
pub struct UploadRecorder {
    file: Mutex<GzEncoder<File>>,
}

#[derive(Serialize, Deserialize)]
struct FileHeader {
    version: u32,
}

/// The hash of a body in the record: CRC-64/NVME, so that the hash of a segment can be computed
/// from the hashes and lengths of its parts.
pub fn compute_hash(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}

/// Reads the clock of the record and of payload headers.
pub fn get_unix_time_us() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH);
    elapsed.unwrap_or_default().as_micros() as u64
}

/// Reads the events of all record files in `directory`, oldest file first. A last line without a
/// newline is still being written, and is ignored.
pub fn read_upload_events(directory: &Path) -> io::Result<Vec<UploadEvent>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(FILE_PREFIX)
            && (name.ends_with(FILE_SUFFIX) || name.ends_with(UNCOMPRESSED_SUFFIX))
        {
            paths.push(entry.path());
        }
    }
    paths.sort();
    let mut events = Vec::new();
    for path in paths {
        read_file(&path, &mut events).map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", path.display()))
        })?;
    }
    Ok(events)
}

impl Upload {
    /// Whether the origin answered with success.
    pub fn is_acknowledged(&self) -> bool {
        matches!(self.status, Some(200..300))
    }

    /// Whether the upload was sent in full, and neither acknowledged nor refused.
    pub fn is_uncertain(&self) -> bool {
        self.last_byte_us.is_some() && self.status.is_none_or(|status| status >= 500)
    }
}

impl UploadRecorder {
    /// Creates `directory` if needed, and a new file in it. Several publishers may share a directory.
    pub fn create(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let (time_us, process_id) = (get_unix_time_us(), std::process::id());
        let path = directory.join(format!("{FILE_PREFIX}{time_us}-{process_id}{FILE_SUFFIX}"));
        let recorder = Self {
            file: Mutex::new(GzEncoder::new(File::create_new(path)?, Compression::new(3))),
        };
        recorder.append_line(&FileHeader {
            version: RECORD_VERSION,
        })?;
        Ok(recorder)
    }

    /// Appends `event` as one line.
    pub fn append_event(&self, event: &UploadEvent) -> io::Result<()> {
        self.append_line(event)
    }

    fn append_line(&self, value: &impl Serialize) -> io::Result<()> {
        let mut line = serde_json::to_vec(value)?;
        line.push(b'\n');
        let mut file = self.file.lock();
        file.write_all(&line)?;
        file.flush()
    }
}

fn read_file(path: &Path, events: &mut Vec<UploadEvent>) -> io::Result<()> {
    let file = File::open(path)?;
    let mut reader: Box<dyn BufRead> = match path.to_string_lossy().ends_with(FILE_SUFFIX) {
        true => Box::new(BufReader::new(GzDecoder::new(file))),
        false => Box::new(BufReader::new(file)),
    };
    let mut line = String::new();
    for line_number in 1.. {
        line.clear();
        if let Err(error) = reader.read_line(&mut line)
            && error.kind() != io::ErrorKind::UnexpectedEof
        {
            return Err(error);
        }
        if !line.ends_with('\n') {
            break;
        }
        let locate_error = |error| io::Error::other(format!("line {line_number}: {error}"));
        if line_number > 1 {
            events.push(serde_json::from_str(&line).map_err(locate_error)?);
            continue;
        }
        let FileHeader { version } =
            serde_json::from_str(line.trim_start_matches('\u{feff}')).map_err(locate_error)?;
        if !(1..=RECORD_VERSION).contains(&version) {
            return Err(io::Error::other(format!(
                "the record has version {version}, but this program reads versions 1 to {RECORD_VERSION}"
            )));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_are_read_up_to_a_torn_line() {
        let directory = tempfile::tempdir().unwrap();
        let recorder = UploadRecorder::create(directory.path()).unwrap();
        let event = UploadEvent::Upload(Upload {
            msn: u64::MAX,
            ..Upload::default()
        });
        for count in 1..=100 {
            recorder.append_event(&event).unwrap();
            assert_eq!(read_upload_events(directory.path()).unwrap().len(), count);
        }
        recorder.file.lock().write_all(b"{\"upl").unwrap();
        recorder.file.lock().flush().unwrap();
        assert_eq!(
            read_upload_events(directory.path()).unwrap(),
            vec![event; 100]
        );
    }

    #[test]
    fn unknown_version_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(
            directory.path().join("uploads-1.jsonl"),
            "{\"version\":9}\r\n",
        )
        .unwrap();
        let message = read_upload_events(directory.path())
            .unwrap_err()
            .to_string();
        assert!(message.contains("version 9"), "{message}");
    }
}
