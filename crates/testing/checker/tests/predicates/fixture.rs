//! A run of 20 s with one track. Part `index` is sent at `333 * index` ms and acknowledged 10 ms later.

use livetier_checker::{
    Evidence, Report,
    document::Document,
    observation::{PartId, Transfer, TransferOutcome},
    publication::Publication,
    report::Status,
    run::{Fault, FaultKind, Run},
    selector::Selector,
};
use livetier_history::*;
use livetier_synthetic::{StreamRecord, TrackRecord, Upload, UploadEvent};

const EPOCH: &str = "00000000000000ab";
const RUN_FILE: &str = r#"node = [
  { name = "origin-1", role = "origin" },
  { name = "origin-2", role = "origin" },
  { name = "origin-3", role = "origin" },
  { name = "shield-1", role = "shield" },
  { name = "shield-2", role = "shield" },
  { name = "shield-3", role = "shield" },
  { name = "edge-1", role = "edge", provider = "a" },
  { name = "edge-2", role = "edge", provider = "b" },
]"#;

pub struct Fixture {
    pub evidence: Evidence,
    pub uploads: Vec<Upload>,
}

/// Converts milliseconds since the start of the run to Unix microseconds.
pub fn to_time_us(elapsed_ms: u64) -> u64 {
    1_800_000_000_000_000 + elapsed_ms * 1000
}

pub fn to_position(index: u64) -> Position {
    Position::new(index / 6, index as u32 % 6)
}

pub fn build_body(index: u64) -> Fingerprint {
    Fingerprint::from_bytes(&[index as u8; 1000])
}

pub fn build_track_id() -> TrackId {
    TrackId {
        stream: "/live/final".into(),
        kind: MediaKind::Video,
        index: 0,
    }
}

impl Fixture {
    pub fn new() -> Self {
        let mut evidence = Evidence {
            run: Run::parse(RUN_FILE).unwrap(),
            ..Evidence::default()
        };
        let (start_us, end_us) = (to_time_us(0), to_time_us(20_000));
        let worker = Worker {
            shard_count: 1,
            start_us,
            measure_from_us: start_us,
            end_us,
            ..Worker::default()
        };
        evidence.history.workers.push(worker);
        evidence.history.edges.entry("edge-1".into()).or_default();
        Self {
            evidence,
            uploads: (0..60).map(build_upload).collect(),
        }
    }

    pub fn add_fault(
        &mut self,
        kind: FaultKind,
        target: &str,
        [start_ms, end_ms]: [u64; 2],
    ) -> &mut Fault {
        let [start, end] = [start_ms, end_ms].map(|elapsed_ms| to_time_us(elapsed_ms) as f64 / 1e6);
        let faults = &mut self.evidence.run.faults;
        faults.push(Fault {
            end: Some(end),
            ..Fault::new(kind, Selector::new(target), start)
        });
        faults.last_mut().unwrap()
    }

    pub fn cut_link(&mut self, target: &str, peers: &str, times_ms: [u64; 2]) {
        self.add_fault(FaultKind::Drop, target, times_ms).peers = Selector::new(peers);
    }

    /// Adds a complete transfer of part 3 with these times of arrival, first byte and end.
    pub fn add_transfer(
        &mut self,
        client: &str,
        server: &str,
        times_ms: [u64; 3],
    ) -> &mut Transfer {
        let [arrival_us, first_byte_us, end_us] = times_ms.map(to_time_us);
        self.evidence.transfers.push(Transfer {
            client: client.into(),
            server: server.into(),
            part: PartId {
                epoch: EPOCH.into(),
                track: 0,
                index: 3,
            },
            connection_us: arrival_us,
            arrival_us,
            status: Some(200),
            first_byte_us: Some(first_byte_us),
            end_us,
            byte_count: 1000,
            outcome: TransferOutcome::Complete,
            ..Transfer::default()
        });
        self.evidence.transfers.last_mut().unwrap()
    }

    /// Adds a fetch of part 3 by `edge-1` that `shield-1` refused 5 s into the run.
    pub fn add_refusal(&mut self) -> &mut Transfer {
        let transfer = self.add_transfer("edge-1", "shield-1", [5000; 3]);
        (transfer.status, transfer.has_retry_after) = (Some(503), true);
        (transfer.first_byte_us, transfer.byte_count) = (None, 0);
        transfer
    }

    /// Limits the link between `edge-1` and its viewers for the whole run.
    pub fn cap_viewer_link(&mut self, mbit_per_s: f64) {
        let fault = self.add_fault(FaultKind::RateCap, "edge-1", [0, 20_000]);
        (fault.peers, fault.mbit_per_s) = (Selector::new("viewers"), Some(mbit_per_s));
    }

    /// Adds a request to `edge-1` for part `index` that failed 5 s into the run.
    pub fn add_failure(&mut self, class: RequestClass, kind: FailureKind, index: u64) {
        let (edge, sent_us, end_us) = ("edge-1".to_owned(), to_time_us(5000), to_time_us(5010));
        let key = FailureKey {
            edge: edge.clone(),
            second: end_us / 1_000_000,
            track: Some(build_track_id()),
            class,
            kind,
        };
        let example = RequestRecord {
            viewer: 7,
            edge,
            class,
            url: "/<script>".into(),
            sent_us,
            first_byte_us: None,
            end_us,
            status: None,
            content_length: None,
            retry_after_s: None,
            body: Fingerprint::default(),
            complete: false,
            last: None,
        };
        let lowest_position = Some(to_position(index));
        let failures = Failures {
            count: 1,
            first_end_us: end_us,
            last_sent_us: sent_us,
            lowest_position,
            example,
        };
        self.evidence.history.failures.insert(key, failures);
    }

    pub fn track_mut(&mut self) -> &mut TrackEvidence {
        self.evidence
            .history
            .tracks
            .entry(build_track_id())
            .or_default()
    }

    pub fn list_events(&self) -> Vec<UploadEvent> {
        let uploaded_names = self.uploads.iter().map(|upload| upload.track.as_str());
        let track_names = std::collections::BTreeSet::from_iter(uploaded_names.chain(["v0"]));
        let create_track = |name: &str| TrackRecord {
            name: name.into(),
            is_video: true,
            bandwidth: 24_000,
        };
        let stream = UploadEvent::Stream(StreamRecord {
            stream: "final".into(),
            part_target_s: 0.334,
            window_s: 7200,
            tracks: track_names.into_iter().map(create_track).collect(),
            ..StreamRecord::default()
        });
        let uploads = self.uploads.iter().cloned().map(UploadEvent::Upload);
        [stream].into_iter().chain(uploads).collect()
    }

    pub fn build_report(&mut self) -> Report {
        self.evidence.publication = Publication::from_events(&self.list_events());
        Report::from_evidence(&self.evidence)
    }

    /// Asserts the verdict, and that compacting the evidence does not change it.
    #[track_caller]
    pub fn assert_broken(&mut self, expected: &[Predicate]) {
        let mut compacted = self.evidence.history.clone();
        compacted.compact_evidence();
        for history in [compacted, self.evidence.history.clone()] {
            self.evidence.history = history;
            let report = self.build_report();
            let broken = report
                .promises
                .iter()
                .filter(|promise| promise.status == Status::Failed);
            assert_eq!(
                Vec::from_iter(broken.map(|promise| promise.id)),
                expected,
                "{report}"
            );
        }
    }
}

fn build_upload(index: u64) -> Upload {
    let (Position { msn, part }, sent_us) = (to_position(index), to_time_us(333 * index));
    Upload {
        stream: "final".into(),
        track: "v0".into(),
        msn,
        part,
        index,
        duration_us: 333_000,
        length: 1000,
        hash: build_body(index).checksum,
        scheduled_us: sent_us,
        first_byte_us: sent_us,
        last_byte_us: Some(sent_us),
        status: Some(201),
        reply_us: Some(sent_us + 10_000),
        location: Some(format!("/live/final/{EPOCH}/v0/p{index}.m4s")),
        ..Upload::default()
    }
}
