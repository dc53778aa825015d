//! The handlers of one caller's requests.

use std::{
    fmt::Write,
    future::poll_fn,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::{Buf, Bytes};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use h2::{Reason, RecvStream, SendStream, server::SendResponse};
use http::{Request, Response, StatusCode, header};
use livetier_encoding::protocol::{PROTOCOL_HEADER, SUPPORTED_VERSIONS, VERSION_3};
use livetier_timeline::Segment;
use tokio::{
    sync::{Semaphore, watch},
    time::Instant,
};

use crate::{
    Caller, CallerRole, Cursor, Feed, FeedRequest, FetchError, FetchRequest, HistoryRequest,
    LOSS_HEADER, LoadReplica, LoadReport, OVERLOAD_HEADER, PARTS_HEADER, PartBody, Priority, Probe,
    ProbeAnswer, Server, Source, Tier, WireError,
    feed::FeedStep,
    framing::{
        MAX_FEED_REQUEST_BYTES, MAX_REQUEST_BYTES, MessageReader, encode_message, run_until_reset,
        send_bytes,
    },
    load::{CompatibleAnswer, CompatibleProbe, LoadSubscriber},
};

const CLUSTER_MISMATCH_DELAY: Duration = Duration::from_secs(1);
/// About 290 kB for the reference stream.
const HISTORY_PAGE_SEGMENTS: usize = 1024;
/// Responses take turns by frame. With a short first one, a burst of rewinds starts within a few
/// round trips even while TCP is in slow start.
const FIRST_FRAME_BYTES: usize = 512;
const MAX_PENDING_PROBES: usize = 1024;

type Responder = SendResponse<Bytes>;

pub(crate) struct Session<S> {
    pub(crate) server: Arc<Server<S>>,
    pub(crate) caller: Caller,
    pub(crate) request_permits: Arc<Semaphore>,
    /// The highest in an answer to a probe. The caller's feed is on the same connection.
    pub(crate) answered_cursor: watch::Sender<Option<Cursor>>,
}

impl<S: Source> Session<S> {
    /// `fetch` is the parsed URI of `request`, if that names a part.
    pub(crate) async fn handle_request(
        &self,
        request: Request<RecvStream>,
        fetch: Option<FetchRequest>,
        mut responder: Responder,
    ) -> Result<(), WireError> {
        let (head, body) = request.into_parts();
        let version = match SUPPORTED_VERSIONS.select_version(head.headers.get(PROTOCOL_HEADER)) {
            Ok(version) => version,
            Err(error) => {
                self.server
                    .log_refusal(&format!("{}: {error}", self.caller.name));
                return send_refusal(
                    &mut responder,
                    StatusCode::UPGRADE_REQUIRED,
                    error.to_string(),
                );
            }
        };
        if S::TIER == Tier::Origin && self.caller.role != CallerRole::Shield {
            let message = format!(
                "{} is not a shield, so it may not read from an origin",
                self.caller.name
            );
            return send_refusal(&mut responder, StatusCode::FORBIDDEN, message);
        }
        let Ok(_permit) = self.request_permits.try_acquire() else {
            return send_fetch_error(&mut responder, FetchError::UNAVAILABLE);
        };
        let shutdown = &self.server.shutdown;
        match head.uri.path() {
            "/v1/feed" => shutdown
                .run_until_cancelled(self.serve_feed(body, responder, version))
                .await
                .unwrap_or(Ok(())),
            "/v1/probes" => shutdown
                .run_until_cancelled(self.serve_probes(body, responder, version))
                .await
                .unwrap_or(Ok(())),
            "/v1/history" => self.serve_history(body, responder, version).await,
            "/v1/rewind-turn" => self.serve_rewind_turn(responder, version).await,
            _ => match fetch {
                Some(request) => self.serve_fetch(request, responder, version).await,
                None => send_refusal(
                    &mut responder,
                    StatusCode::BAD_REQUEST,
                    format!("invalid request URI {}", head.uri),
                ),
            },
        }
    }

    async fn serve_feed(
        &self,
        body: RecvStream,
        mut responder: Responder,
        version: u16,
    ) -> Result<(), WireError> {
        let mut messages = MessageReader::new(body, MAX_FEED_REQUEST_BYTES);
        let request = FeedRequest {
            cursor: messages.read_message().await?,
            subscription: match version {
                VERSION_3 => None,
                _ => messages.read_message_as().await?,
            },
        };
        drop(messages);
        let mut stream = responder.send_response(begin_response(version).body(())?, false)?;
        let (source, backlog) = (&self.server.source, self.server.source.backlog());
        let mut feed = Feed::new(request, backlog);
        let (mut records, mut answers) =
            (backlog.watch_records(), self.answered_cursor.subscribe());
        loop {
            let answered = *answers.borrow_and_update();
            let step = source.read_timeline(|cluster, timeline| {
                feed.poll_step(backlog, cluster, timeline, answered)
            });
            match step.flatten() {
                Some(FeedStep::Send(message)) => {
                    send_bytes(&mut stream, encode_message(&message)?, false).await?;
                    continue;
                }
                Some(FeedStep::SendTail(scope)) => {
                    let tail = self.server.tails.create_tail(source, scope);
                    if let Some(tail) = run_until_reset(&mut stream, tail).await? {
                        feed.continue_after_tail(tail.cursor);
                        tail.send_to(&mut stream).await?;
                        continue;
                    }
                }
                None => {}
            }
            let change = async {
                tokio::select! {
                    result = records.changed() => result,
                    result = answers.changed() => result,
                }
            };
            (run_until_reset(&mut stream, change).await?).map_err(|_| WireError::Closed)?;
        }
    }

    async fn serve_probes(
        &self,
        body: RecvStream,
        mut responder: Responder,
        version: u16,
    ) -> Result<(), WireError> {
        let mut probes = MessageReader::new(body, MAX_REQUEST_BYTES);
        let mut stream = responder.send_response(begin_response(version).body(())?, false)?;
        let (mut answers, mut subscriber) = (FuturesUnordered::new(), LoadSubscriber::default());
        let mut whole_table = (version == VERSION_3).then(LoadReplica::default);
        loop {
            let read_probe = async {
                match version {
                    VERSION_3 => {
                        (probes.read_message_as::<CompatibleProbe>().await).map(Probe::from)
                    }
                    _ => probes.read_message().await,
                }
            };
            tokio::select! {
                probe = read_probe, if answers.len() < MAX_PENDING_PROBES => {
                    let mut probe: Probe = probe?;
                    self.caller.rewind_pause.apply_probe(probe.pauses_rewinds);
                    let requests_table = probe.load.take().is_some_and(|report| self.record_report(report));
                    answers.push(self.answer_probe(probe).map(move |answer| (answer, requests_table)));
                }
                Some((mut answer, requests_table)) = answers.next() => {
                    // Answers change their order, and updates must not.
                    if requests_table {
                        let (loads, now) = (self.server.loads.lock(), Instant::now().into());
                        answer.load_update = loads.create_update(&self.caller.name, &mut subscriber, now);
                    }
                    let message = match &mut whole_table {
                        Some(replica) => {
                            let table = answer.load_update.take().map(|update| replica.apply_update(update));
                            encode_message(&CompatibleAnswer::new(answer, table.as_deref()))
                        }
                        None => encode_message(&answer),
                    };
                    send_bytes(&mut stream, message?, false).await?;
                }
            }
        }
    }

    /// Returns whether `report` requests an update of the table.
    fn record_report(&self, report: LoadReport) -> bool {
        let (mut loads, requests_table) = (self.server.loads.lock(), report.requests_table);
        loads.record_report(&self.caller.name, report, Instant::now().into());
        requests_table
    }

    async fn answer_probe(&self, probe: Probe) -> ProbeAnswer {
        let arrived_at = Instant::now();
        let mut commit = self
            .server
            .source
            .probe_commit(&self.caller, probe.urgent)
            .await;
        if let (Ok(committed), Some(applied)) = (commit, probe.applied)
            && self.server.source.read_timeline(|cluster, timeline| {
                cluster == committed.cluster && applied.has_lost_records(committed, timeline)
            }) == Some(true)
        {
            commit = self
                .server
                .source
                .report_lost_records(committed.cluster, applied)
                .and(commit);
        } else {
            commit = self.server.source.review_answer(commit, probe.applied);
        }
        if let Ok(cursor) = commit {
            self.answered_cursor.send_if_modified(|answered| {
                let is_higher = answered.is_none_or(|previous| {
                    previous.cluster != cursor.cluster || previous.sequence < cursor.sequence
                });
                *answered = is_higher.then_some(cursor).or(*answered);
                is_higher
            });
        }
        let held_us = arrived_at
            .elapsed()
            .as_micros()
            .try_into()
            .unwrap_or(u32::MAX);
        ProbeAnswer {
            id: probe.id,
            commit,
            held_us,
            load_update: None,
        }
    }

    /// Answers after the waits that a connection for rewinds has: for a pause, and for the CPU.
    async fn serve_rewind_turn(
        &self,
        mut responder: Responder,
        version: u16,
    ) -> Result<(), WireError> {
        if self.caller.rewind_pause.is_active() {
            self.caller.rewind_pause.wait_for_turn().await;
        }
        if let Some(runtime) = self.server.source.get_rewind_runtime() {
            let _ = runtime.spawn(async {}).await;
        }
        responder.send_response(begin_response(version).body(())?, true)?;
        Ok(())
    }

    async fn serve_history(
        &self,
        body: RecvStream,
        mut responder: Responder,
        version: u16,
    ) -> Result<(), WireError> {
        let request: HistoryRequest = MessageReader::new(body, MAX_REQUEST_BYTES)
            .read_message()
            .await?;
        let source = self.server.source.clone();
        let page = self.server.main_runtime.spawn(async move {
            source.load_history(request).await;
            source.read_timeline(|cluster, timeline| {
                let track = timeline.get_track(request.epoch, request.track);
                let track = track.filter(|_| cluster == request.cluster)?;
                Some(track.get_history(request.before_msn, HISTORY_PAGE_SEGMENTS))
            })?
        });
        let page: Vec<Segment> = page
            .await
            .map_err(|_| WireError::Closed)?
            .unwrap_or_default();
        let mut stream = responder.send_response(begin_response(version).body(())?, false)?;
        send_bytes(&mut stream, encode_message(&page)?, true).await
    }

    /// In another cluster, the key can name other bytes. The requester is about to change its cluster,
    /// or this source is, so the refusal is delayed.
    async fn fetch_part(&self, request: FetchRequest) -> Result<PartBody, FetchError> {
        let source = &self.server.source;
        let body = source.fetch_part(&self.caller, request).await?;
        if request.cluster.is_none()
            || request.cluster == source.read_timeline(|cluster, _| cluster)
        {
            return Ok(body);
        }
        drop(body);
        tokio::time::sleep(CLUSTER_MISMATCH_DELAY).await;
        Err(FetchError::UNAVAILABLE)
    }

    async fn serve_fetch(
        &self,
        request: FetchRequest,
        mut responder: Responder,
        version: u16,
    ) -> Result<(), WireError> {
        let result = tokio::select! {
            biased;
            _ = poll_fn(|context| responder.poll_reset(context)) => return Ok(()),
            result = self.fetch_part(request) => result,
            () = self.server.shutdown.cancelled() => Err(FetchError::UNAVAILABLE),
        };
        let mut body = match result {
            Ok(body) => body,
            Err(error) => return send_fetch_error(&mut responder, error),
        };
        let (offset, length) = (request.offset, body.header.length);
        if offset >= length {
            let message = format!("offset {offset} is not below the part's length {length}");
            return send_refusal(&mut responder, StatusCode::RANGE_NOT_SATISFIABLE, message);
        }
        let mut parts = String::with_capacity(44 * (body.following_headers.len() + 1));
        let mut length = length as usize;
        let _ = write!(parts, "{}", body.header);
        for header in &body.following_headers {
            length += header.length as usize;
            let _ = write!(parts, ",{header}");
        }
        let mut response = begin_response(version);
        if self.caller.reports_loss.load(Ordering::Relaxed) {
            response = response.header(LOSS_HEADER, "1");
        }
        let response = response
            .header(header::CONTENT_LENGTH, length - offset as usize)
            .header(PARTS_HEADER, parts)
            .body(())?;
        let mut stream = responder.send_response(response, false)?;
        let result = send_body(&mut stream, &mut body, length, request).await;
        result.inspect_err(|_| stream.send_reset(Reason::INTERNAL_ERROR))
    }
}

fn begin_response(version: u16) -> http::response::Builder {
    Response::builder().header(PROTOCOL_HEADER, version)
}

async fn send_body(
    stream: &mut SendStream<Bytes>,
    body: &mut PartBody,
    length: usize,
    request: FetchRequest,
) -> Result<(), WireError> {
    let offset = request.offset as usize;
    let mut position = 0;
    while position < length {
        let Some(Ok(mut chunk)) = run_until_reset(stream, body.chunks.next()).await? else {
            return Err(WireError::Closed);
        };
        let skipped_count = offset.saturating_sub(position).min(chunk.len());
        let is_first = position <= offset;
        position += chunk.len();
        chunk.advance(skipped_count);
        if is_first && request.priority != Priority::Live && chunk.len() >= 2 * FIRST_FRAME_BYTES {
            send_bytes(stream, chunk.split_to(FIRST_FRAME_BYTES), false).await?;
        }
        send_bytes(stream, chunk, position == length).await?;
    }
    Ok(())
}

fn send_fetch_error(responder: &mut Responder, error: FetchError) -> Result<(), WireError> {
    let mut response = Response::builder();
    if matches!(error, FetchError::Overloaded { .. }) {
        response = response.header(OVERLOAD_HEADER, "1");
    }
    let response = match error {
        FetchError::Gone => response.status(StatusCode::GONE),
        FetchError::Unavailable { retry_after } | FetchError::Overloaded { retry_after } => {
            response
                .status(StatusCode::SERVICE_UNAVAILABLE)
                .header(header::RETRY_AFTER, retry_after.as_secs().max(1))
        }
    };
    responder.send_response(response.body(())?, true)?;
    Ok(())
}

fn send_refusal(
    responder: &mut Responder,
    status: StatusCode,
    message: String,
) -> Result<(), WireError> {
    let response = Response::builder().status(status).body(())?;
    Ok(responder
        .send_response(response, false)?
        .send_data(message.into(), true)?)
}
