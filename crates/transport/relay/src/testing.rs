//! A scripted upstream for tests. It serves the real protocol over in-memory connections.

use std::{
    collections::{HashMap, VecDeque},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, channel::mpsc};
use livetier_sequencer::{Command, Outcome, PartUpload, Rejection, Sequencer};
use livetier_timeline::{
    Checksum, Epoch, Incarnation, Part, PartKey, Position, StreamDefinition, Timeline,
    TrackDefinition, TrackKind,
};
use livetier_wire::{
    AppliedPrefix, Backlog, Caller, CallerRole, ClusterId, Commit, Cursor, FetchError,
    FetchRequest, HistoryRequest, PartBody, Priority, ProbeError, Server, Source, Tier,
    wait_for_record,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::{RelayOptions, RelayRole, Transport, engine::UpstreamSpec};

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const SEGMENT_DURATION_US: u32 = 2_000_000;

/// A source whose timeline, probes and bodies a test controls.
pub struct ScriptedUpstream {
    name: Arc<str>,
    /// Changes under the lock of `sequencer`.
    cluster: Mutex<ClusterId>,
    sequencer: RwLock<Sequencer>,
    backlog: Backlog,
    parts: Mutex<HashMap<Checksum, Bytes>>,
    scripts: Mutex<HashMap<PartKey, VecDeque<Result<ScriptedChunks, FetchError>>>>,
    fetches: Mutex<Vec<FetchRequest>>,
    probe_mode: watch::Sender<ProbeMode>,
    probed_prefix: Mutex<Option<AppliedPrefix>>,
    /// A request for history is held while its `before_msn` is outside.
    served_history: watch::Sender<std::ops::Range<u64>>,
    reports_loss: AtomicBool,
    /// Cancelled while the upstream is stopped.
    running: Mutex<CancellationToken>,
}

/// How a [`ScriptedUpstream`] treats probes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeMode {
    Answer,
    /// Holds every probe until the mode changes.
    Hold,
    Fail(ProbeError),
}

/// The body of one scripted fetch. Dropping it before the last byte resets the response.
pub struct BodyScript(mpsc::UnboundedSender<Bytes>);

type ScriptedChunks = mpsc::UnboundedReceiver<Bytes>;

impl ScriptedUpstream {
    /// Creates an upstream with an empty timeline. Upstreams that receive the same calls are
    /// replicas of each other.
    pub fn new() -> Arc<Self> {
        Self::with_cluster(ClusterId(1))
    }

    /// Like [`Self::new`], in the cluster `cluster`.
    pub fn with_cluster(cluster: ClusterId) -> Arc<Self> {
        static UPSTREAM_COUNT: AtomicUsize = AtomicUsize::new(0);
        Arc::new(Self {
            name: format!(
                "upstream-{}",
                UPSTREAM_COUNT.fetch_add(1, Ordering::Relaxed)
            )
            .into(),
            cluster: Mutex::new(cluster),
            sequencer: RwLock::default(),
            backlog: Backlog::default(),
            parts: Mutex::default(),
            scripts: Mutex::default(),
            fetches: Mutex::default(),
            probed_prefix: Mutex::default(),
            probe_mode: watch::Sender::new(ProbeMode::Answer),
            served_history: watch::Sender::new(0..u64::MAX),
            reports_loss: AtomicBool::new(false),
            running: Mutex::default(),
        })
    }

    /// Commits `command`.
    pub fn apply_command(&self, command: Command) -> Result<Outcome, Rejection> {
        let (mut sequencer, mut records) = (self.sequencer.write(), Vec::new());
        let result = sequencer.apply_command(&command, &mut records);
        self.backlog
            .append_records(sequencer.timeline().sequence(), &records);
        result
    }

    /// Returns a backup for [`Self::begin_incarnation`].
    pub fn copy_state(&self) -> Sequencer {
        self.sequencer.read().clone()
    }

    /// Continues from `backup` as another cluster, as origins do that cannot prove their disks.
    pub fn begin_incarnation(&self, backup: Sequencer, id: Incarnation) {
        let mut sequencer = self.sequencer.write();
        let previous = std::mem::replace(&mut *self.cluster.lock(), ClusterId(id.0));
        *sequencer = backup;
        sequencer.begin_incarnation(id, previous.0, false);
        self.backlog.reset_to(sequencer.timeline().sequence());
    }

    /// Creates `stream`. Each track gets the initialization section `init of TRACK`.
    pub fn create_stream(&self, stream: &str, definition: StreamDefinition) -> Epoch {
        let tracks = definition.tracks.clone();
        let command = Command::CreateStream {
            stream: stream.into(),
            definition,
            epoch: Epoch(0xe90c),
        };
        self.apply_command(command)
            .expect("the definition is valid");
        for TrackDefinition { name, .. } in tracks {
            let bytes = format!("init of {name}").into();
            let command = Command::PutInit {
                stream: stream.into(),
                track: name,
                writer: String::new(),
                bytes,
            };
            self.apply_command(command).expect("the track exists");
        }
        self.sequencer
            .read()
            .timeline()
            .find_stream(stream)
            .expect("the stream was created")
            .epoch
    }

    /// Commits `upload`, whose body is `bytes`. Panics if it is rejected.
    pub fn publish_part(
        &self,
        stream: &str,
        track: &str,
        upload: PartUpload,
        bytes: Bytes,
    ) -> PartKey {
        self.parts.lock().insert(upload.part.checksum, bytes);
        match self.apply_command(Command::PutPart {
            stream: stream.into(),
            track: track.into(),
            upload,
        }) {
            Ok(Outcome::PartCommitted(key)) => key,
            result => panic!("expected a committed part, but the result is {result:?}"),
        }
    }

    /// Commits `bytes` at the track's next position, in segments of 6 parts of 333,333 µs.
    pub fn publish_next_part(&self, stream: &str, track: &str, bytes: Bytes) -> PartKey {
        self.publish_timed_part(stream, track, 333_333, bytes)
    }

    /// Like [`Self::publish_next_part`]. A segment has as many parts as fit in 2 s, or one.
    pub fn publish_timed_part(
        &self,
        stream: &str,
        track: &str,
        duration_us: u32,
        bytes: Bytes,
    ) -> PartKey {
        let position = self.find_next_position(stream, track).unwrap_or_default();
        let part = Part {
            duration_us,
            length: bytes.len() as u32,
            checksum: Checksum::compute(&bytes),
            independent: position.part == 0,
            last: position.part + 1 >= SEGMENT_DURATION_US / duration_us,
        };
        let upload = PartUpload {
            position,
            part,
            writer: String::new(),
            date_us: None,
            decode_time_us: None,
            received_at_us: 0,
        };
        self.publish_part(stream, track, upload, bytes)
    }

    /// Makes the test supply the body of the next unscripted fetch of `key` that finds its record.
    pub fn script_fetch(&self, key: PartKey) -> BodyScript {
        let (sender, receiver) = mpsc::unbounded();
        self.scripts
            .lock()
            .entry(key)
            .or_default()
            .push_back(Ok(receiver));
        BodyScript(sender)
    }

    /// Like [`Self::script_fetch`], but that fetch fails with `error`.
    pub fn script_refusal(&self, key: PartKey, error: FetchError) {
        self.scripts
            .lock()
            .entry(key)
            .or_default()
            .push_back(Err(error));
    }

    /// Makes every request that includes the committed part `key` fail as a whole.
    pub fn remove_bytes(&self, key: PartKey) {
        let request = FetchRequest::new(key, Priority::Rewind);
        let checksum = request.find_parts(self.sequencer.read().timeline())[0].checksum;
        self.parts.lock().remove(&checksum);
    }

    /// Returns every fetch received so far, held ones included, with the `part_count` of its answer.
    pub fn get_fetches(&self) -> Vec<FetchRequest> {
        self.fetches.lock().clone()
    }

    /// Returns the number of fetches of `key` received so far.
    pub fn count_fetches(&self, key: PartKey) -> usize {
        self.fetches
            .lock()
            .iter()
            .filter(|request| {
                let index = request.key.index + u64::from(request.part_count);
                (request.key..PartKey {
                    index,
                    ..request.key
                })
                    .contains(&key)
            })
            .count()
    }

    /// Sets how probes are treated from now on.
    pub fn set_probe_mode(&self, mode: ProbeMode) {
        self.probe_mode.send_replace(mode);
    }

    /// Returns the prefix that the latest probe has stated.
    pub fn get_probed_prefix(&self) -> Option<AppliedPrefix> {
        *self.probed_prefix.lock()
    }

    /// While set, requests for history get no answer.
    pub fn set_history_held(&self, is_held: bool) {
        self.hold_history_before(if is_held { u64::MAX } else { 0 });
    }

    /// Requests for a page of history that ends before the segment `msn` get no answer from now on.
    pub fn hold_history_before(&self, msn: u64) {
        self.served_history.send_replace(msn..u64::MAX);
    }

    /// The same for the pages that end at `msn` or later.
    pub fn hold_history_from(&self, msn: u64) {
        self.served_history.send_replace(0..msn);
    }

    /// Makes the responses to later fetches report packet loss.
    pub fn report_packet_loss(&self) {
        self.reports_loss.store(true, Ordering::Relaxed);
    }

    /// Closes all connections. While not running, the upstream also refuses new ones.
    pub fn set_running(&self, is_running: bool) {
        let mut running = self.running.lock();
        running.cancel();
        if is_running {
            *running = CancellationToken::new();
        }
    }

    fn find_next_position(&self, stream: &str, track: &str) -> Option<Position> {
        let sequencer = self.sequencer.read();
        let stream = sequencer.timeline().find_stream(stream)?;
        stream.tracks[usize::from(stream.definition.find_track(track)?)].next_position()
    }
}

impl BodyScript {
    /// Sends the next bytes of the part, counted from byte 0.
    pub fn send_chunk(&self, chunk: Bytes) {
        let _ = self.0.unbounded_send(chunk);
    }
}

impl Source for ScriptedUpstream {
    const TIER: Tier = Tier::Shield;

    fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    fn read_timeline<T>(&self, read: impl FnOnce(ClusterId, &Timeline) -> T) -> Option<T> {
        let sequencer = self.sequencer.read();
        let cluster = *self.cluster.lock();
        Some(read(cluster, sequencer.timeline()))
    }

    async fn probe_commit(&self, _: &Caller, _: bool) -> Commit {
        let _ = self
            .probe_mode
            .subscribe()
            .wait_for(|mode| *mode != ProbeMode::Hold)
            .await;
        match *self.probe_mode.borrow() {
            ProbeMode::Fail(error) => Err(error),
            _ => (self.read_timeline(|cluster, timeline| Cursor {
                cluster,
                sequence: timeline.sequence(),
            }))
            .ok_or(ProbeError::NoLeader),
        }
    }

    fn review_answer(&self, commit: Commit, applied: Option<AppliedPrefix>) -> Commit {
        *self.probed_prefix.lock() = applied;
        commit
    }

    async fn load_history(&self, request: HistoryRequest) {
        let mut served = self.served_history.subscribe();
        let _ = (served.wait_for(|msns| msns.contains(&request.before_msn))).await;
    }

    async fn fetch_part(
        &self,
        caller: &Caller,
        request: FetchRequest,
    ) -> Result<PartBody, FetchError> {
        (caller.reports_loss).store(self.reports_loss.load(Ordering::Relaxed), Ordering::Relaxed);
        let parts = self.read_timeline(|_, timeline| request.find_parts(timeline).to_vec());
        // A scripted part has a response of its own.
        let is_unscripted = |&(index, _): &(u64, Part)| {
            let key = PartKey {
                index,
                ..request.key
            };
            self.scripts.lock().get(&key).is_none_or(VecDeque::is_empty)
        };
        let parts = (request.key.index..).zip(parts.unwrap_or_default());
        let following = Vec::from_iter(
            parts
                .take_while(is_unscripted)
                .skip(1)
                .map(|(_, part)| part),
        );
        self.fetches.lock().push(FetchRequest {
            part_count: 1 + following.len() as u16,
            ..request
        });
        let part = wait_for_record(self, request.key).await?;
        let get_bytes = |part: &Part| self.parts.lock().get(&part.checksum).cloned();
        let chunks = [&part].into_iter().chain(&following).map(get_bytes);
        let chunks = (chunks.collect::<Option<Vec<_>>>()).ok_or(FetchError::UNAVAILABLE)?;
        let mut body = PartBody {
            header: (&part).into(),
            following_headers: following.iter().map(Into::into).collect(),
            chunks: futures::stream::iter(chunks).map(Ok).boxed(),
        };
        if let Some(script) = self
            .scripts
            .lock()
            .get_mut(&request.key)
            .and_then(VecDeque::pop_front)
        {
            body.chunks = script?.map(Ok).boxed();
        }
        Ok(body)
    }
}

/// Returns the options of a relay whose parents are `upstreams`, in the order of preference.
pub fn build_relay_options(role: RelayRole, upstreams: &[Arc<ScriptedUpstream>]) -> RelayOptions {
    let create_entry = |upstream: &Arc<ScriptedUpstream>| {
        (
            upstream.name.clone(),
            (
                upstream.clone(),
                Server::new(upstream.clone(), CancellationToken::new()),
            ),
        )
    };
    let servers: HashMap<_, _> = upstreams.iter().map(create_entry).collect();
    let connect = move |name: Arc<str>| {
        let (upstream, server) = &servers[&name];
        let running = upstream.running.lock().clone();
        if running.is_cancelled() {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        Ok(connect_in_memory(server, CallerRole::Edge, running))
    };
    let first_name = upstreams.first().map(|upstream| upstream.name.clone());
    RelayOptions {
        role,
        upstreams: upstreams
            .iter()
            .map(|upstream| UpstreamSpec {
                name: upstream.name.clone(),
                region: "local".into(),
                address: None,
                is_peer: false,
                is_remote: false,
            })
            .collect(),
        connector: Arc::new(move |name| {
            let (is_first, result) = (Some(&name) == first_name.as_ref(), connect(name));
            Box::pin(async move {
                // A cold relay uses the upstream that answers first, which must not depend on the order of tasks.
                if !is_first {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                result
            })
        }),
        quic_connector: Arc::new(|_| Box::pin(std::future::pending())),
        cache_bytes: 256 << 20,
        disk: None,
    }
}

/// Opens a connection to `server` for a caller with `role`. Cancelling `token` closes it.
pub fn connect_in_memory<S: Source>(
    server: &Arc<Server<S>>,
    role: CallerRole,
    token: CancellationToken,
) -> Box<dyn Transport> {
    let (client_end, server_end) = tokio::io::duplex(256 << 10);
    let caller = Caller::new("caller", role);
    tokio::spawn(
        token.run_until_cancelled_owned(server.clone().serve_connection(server_end, caller)),
    );
    Box::new(client_end)
}

/// Returns a definition with the video tracks `v0`, `v1` and so on.
pub fn build_definition(track_count: usize) -> StreamDefinition {
    let build_track = |index| TrackDefinition {
        name: format!("v{index}"),
        kind: TrackKind::Video,
        bandwidth: 1_000_000,
        codecs: "avc1.64001e".into(),
        ..TrackDefinition::default()
    };
    StreamDefinition {
        target_duration_s: 2,
        part_target_s: 0.334,
        window_s: 7200,
        segment_duration_us: None,
        tracks: (0..track_count).map(build_track).collect(),
    }
}

/// Polls `condition` until it holds. Panics with `description` after 60 s.
pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = tokio::time::Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(
            tokio::time::Instant::now() < deadline,
            "timeout while waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}
