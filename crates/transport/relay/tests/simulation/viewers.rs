//! Viewers of the real edges. They see only HTTP responses, and judge them by the publisher's record.

use livetier_edge::testing::{ManualResponse, RequestId};
use livetier_timeline::PartKey;
use rand::prelude::*;

use crate::{
    checker::{Checker, Rule, is_excused},
    network::{Message, Network},
    schedule::{Audience, EDGES, END_MS, FaultKind, ORIGINS, PART_INTERVAL_MS, SURGE_MS},
};

const PARTS_PER_SEGMENT: u64 = 6;
const MAX_TRAIL_PARTS: u64 = 3;
/// The constant term of `d` in P3b.
const DELAY_ALLOWANCE_MS: u64 = 50;
const RETRY_DELAY_MS: u64 = 100;
/// An edge without a path refuses reloads in time for its viewers to resume elsewhere.
const MAX_RELOAD_HOLD_MS: u64 = 2000;
/// Three target durations and the tolerance.
const MAX_PART_HOLD_MS: u64 = 6500;
const MAX_NAMED_PART_DELAY_MS: u64 = 1000;
/// In a surge, an edge must admit this share of its capacity. Players stall beyond the upper bound.
const ADMITTED_LOAD: std::ops::Range<f64> = 0.75..2.0;

#[derive(Default)]
pub struct Viewers {
    viewers: Vec<Viewer>,
    /// The viewers that keep an edge's thread busy.
    edge_capacity: usize,
    admitted_counts: [usize; EDGES.end],
}

#[derive(Debug)]
struct Viewer {
    behaviour: Behaviour,
    edge: usize,
    is_admitted: bool,
    /// The newest part that a playlist named. The index is 0 before the first playlist.
    known: PartKey,
    request: Request,
    request_count: u32,
    /// `None` while no request is open.
    sent_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behaviour {
    /// Keeps a blocking reload open, and loads the last part of each playlist.
    Follow,
    /// Requests the part after the last one of each playlist.
    Hint,
    /// Changes edge after each playlist, and reloads without directives.
    Move,
    /// Requests the last part of each playlist from the other edge, and leaves an edge that refuses.
    Resume,
    /// Keeps asking for a part that is already listed, which an edge answers without a barrier.
    Poll,
    /// Arrives in the surge, and requests one old part for every publication.
    Surge,
}

/// The numbers are part indexes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Request {
    PlainReload,
    BlockingReload(u64),
    Part(u64),
}

impl Viewers {
    pub fn new(network: &mut Network, checker: &Checker) -> Self {
        use Behaviour::*;
        let (mut viewers, audience) = (Self::default(), network.schedule.audience);
        if audience == Audience::None {
            return viewers;
        }
        viewers.edge_capacity = network.random.random_range(110..150);
        let surge_count = usize::from(audience == Audience::Surge) * 5 * viewers.edge_capacity / 2;
        let residents = EDGES
            .flat_map(|edge| [Follow, Hint, Move, Resume, Poll].map(|behaviour| (edge, behaviour)));
        let surge_edge = network.random.random_range(EDGES);
        for (edge, behaviour) in
            residents.chain(std::iter::repeat_n((surge_edge, Surge), surge_count))
        {
            let start_ms = network.random.random_range(if behaviour == Surge {
                SURGE_MS
            } else {
                0..1000
            });
            network.schedule_message(
                start_ms,
                edge,
                Message::ViewerRequest(viewers.viewers.len()),
            );
            let key = *checker.parts.keys().choose(&mut network.random).unwrap();
            viewers.viewers.push(Viewer {
                behaviour,
                edge,
                is_admitted: false,
                known: PartKey { index: 0, ..key },
                request: Request::PlainReload,
                request_count: 0,
                sent_ms: None,
            });
        }
        viewers
    }

    /// Returns the admitted viewers of `edge` as a share of its capacity.
    pub fn compute_load(&self, edge: usize) -> f64 {
        self.admitted_counts[edge] as f64 / self.edge_capacity as f64
    }

    /// Returns the identifier and the target of the next request of viewer `index`.
    pub fn start_request(&mut self, index: usize, now_ms: u64) -> (RequestId, String) {
        let viewer = &mut self.viewers[index];
        viewer.request_count += 1;
        viewer.sent_ms = Some(now_ms);
        let file = match viewer.request {
            Request::PlainReload => "live.m3u8".into(),
            Request::BlockingReload(index) => format!(
                "live.m3u8?_HLS_msn={}&_HLS_part={}",
                index / PARTS_PER_SEGMENT,
                index % PARTS_PER_SEGMENT
            ),
            Request::Part(index) => format!("p{index}.m4s"),
        };
        let PartKey { epoch, track, .. } = viewer.known;
        let id = RequestId {
            connection: index as u64,
            stream: viewer.request_count,
        };
        (id, format!("/live/final/{epoch}/v{}/{file}", track.0))
    }

    /// Judges `response`, and schedules its viewer's next request.
    pub fn handle_response(
        &mut self,
        id: RequestId,
        response: &ManualResponse,
        network: &mut Network,
        checker: &mut Checker,
    ) {
        let index = id.connection as usize;
        let viewer = &mut self.viewers[index];
        let last_index = find_last_part(response);
        viewer.judge_response(response, last_index, network, checker);
        if response.status == Some(200) && !std::mem::replace(&mut viewer.is_admitted, true) {
            self.admitted_counts[viewer.edge] += 1;
        }
        viewer.known.index = viewer.known.index.max(last_index.unwrap_or(0));
        let delay_ms = viewer.choose_request(response.status == Some(200));
        network.schedule_message(
            network.now_ms + delay_ms,
            viewer.edge,
            Message::ViewerRequest(index),
        );
    }

    /// Forgets the admissions of an edge that was killed.
    pub fn reset_edge(&mut self, edge: usize) {
        self.admitted_counts[edge] = 0;
        for viewer in &mut self.viewers {
            viewer.is_admitted &= viewer.edge != edge;
        }
    }

    pub fn finish_run(&self, network: &Network, checker: &mut Checker) {
        for viewer in &self.viewers {
            viewer.check_hold(network, checker);
        }
        if let Some(viewer) = self
            .viewers
            .last()
            .filter(|viewer| viewer.behaviour == Behaviour::Surge)
        {
            let load = self.compute_load(viewer.edge);
            // The viewers that waited for a faulty edge all arrive before it can measure its load.
            let is_kept = ADMITTED_LOAD.contains(&load)
                || network.schedule.is_disturbed(viewer.edge, 0..END_MS);
            checker.check_rule(Rule::EdgeAdmitsItsCapacity, is_kept, || {
                format!("edge {} has a load of {load:.2}", viewer.edge)
            });
        }
    }
}

impl Viewer {
    fn judge_response(
        &self,
        response: &ManualResponse,
        last_index: Option<u64>,
        network: &Network,
        checker: &mut Checker,
    ) {
        self.check_hold(network, checker);
        let (sent_ms, now_ms) = (self.sent_ms.unwrap(), network.now_ms);
        let may_fail = is_excused(&network.schedule, self.edge, sent_ms)
            || is_excused(&network.schedule, self.edge, now_ms + 1);
        let is_fresh = |index: u64, time_ms: u64| {
            let delay_ms = network.get_delay_ms(ORIGINS.start, self.edge) + DELAY_ALLOWANCE_MS;
            let later = checker.parts.get(&PartKey {
                index: index + MAX_TRAIL_PARTS + 1,
                ..self.known
            });
            later.is_none_or(|(committed_ms, _)| committed_ms + delay_ms > time_ms)
        };
        let results = match (response.status, self.request, last_index.unwrap_or(0)) {
            (Some(200), Request::Part(index), _) => {
                let part = checker.parts.get(&PartKey {
                    index,
                    ..self.known
                });
                let is_in_time =
                    index > self.known.index || now_ms <= sent_ms + MAX_NAMED_PART_DELAY_MS;
                vec![
                    (
                        Rule::BytesAreIdentical,
                        part.is_some_and(|part| part.1 == response.body),
                    ),
                    (Rule::RequestSucceeds, is_in_time || may_fail),
                ]
            }
            (Some(200), request, last_index) => {
                let requested_index = if let Request::BlockingReload(index) = request {
                    index
                } else {
                    0
                };
                let has_waited = requested_index > self.known.index
                    && !is_excused(&network.schedule, self.edge, now_ms);
                vec![
                    (
                        Rule::NoStepBack,
                        last_index >= self.known.index.max(requested_index),
                    ),
                    (Rule::ServedPlaylistIsFresh, is_fresh(last_index, sent_ms)),
                    (
                        Rule::WaitingViewerIsFresh,
                        !has_waited || is_fresh(self.known.index, now_ms),
                    ),
                ]
            }
            // A fill is verified at its end, so it can fail before this edge has named the part.
            (Some(503) | None, Request::Part(index), _)
                if (index > self.known.index || self.behaviour == Behaviour::Resume)
                    && network
                        .schedule
                        .faults
                        .iter()
                        .any(|fault| fault.kind == FaultKind::Corrupt) =>
            {
                Vec::new()
            }
            (Some(503) | None, ..) => vec![(
                Rule::RequestSucceeds,
                may_fail || (self.behaviour == Behaviour::Surge && !self.is_admitted),
            )],
            _ => vec![(Rule::RefusalIs503, false)],
        };
        for (rule, is_kept) in results {
            checker.check_rule(rule, is_kept, || {
                let body = String::from_utf8_lossy(&response.body[..response.body.len().min(60)]);
                format!(
                    "{self:?} gets {:?} {body:?} up to {last_index:?} at {now_ms}",
                    response.status
                )
            });
        }
    }

    fn check_hold(&self, network: &Network, checker: &mut Checker) {
        let (Some(sent_ms), now_ms) = (self.sent_ms, network.now_ms) else {
            return;
        };
        let limit_ms = match self.request {
            Request::Part(_) => MAX_PART_HOLD_MS,
            _ => MAX_RELOAD_HOLD_MS,
        };
        let faults = network.schedule.faults.iter();
        let pauses = faults.filter(|fault| {
            fault.kind == FaultKind::Pause
                && fault.nodes.contains(&self.edge)
                && fault.interval_ms.start <= now_ms
        });
        let running_ms = pauses
            .map(|fault| fault.interval_ms.end)
            .fold(sent_ms, u64::max);
        checker.check_rule(
            Rule::RequestIsAnswered,
            now_ms <= running_ms + limit_ms,
            || format!("{self:?} waits until {now_ms}"),
        );
    }

    /// Returns the delay before the new request.
    fn choose_request(&mut self, has_succeeded: bool) -> u64 {
        use {Behaviour::*, Request::*};
        let index = self.known.index;
        let (request, delay_ms) = match (self.behaviour, self.request) {
            (Surge, request) if !has_succeeded => (request, 1000),
            (Resume, _) if !has_succeeded => (PlainReload, RETRY_DELAY_MS),
            (_, request) if !has_succeeded => (request, RETRY_DELAY_MS),
            (Follow, Part(_)) => (BlockingReload(index + 1), 1),
            (Follow, _) => (Part(index), 1),
            (Hint, Part(index)) => (BlockingReload(index), 1),
            (Hint, _) => (Part(index + 1), 1),
            (Move, _) => (PlainReload, if self.edge == EDGES.start { 1 } else { 40 }),
            (Resume, Part(_)) => (PlainReload, RETRY_DELAY_MS),
            (Resume, _) => (Part(index), 1),
            (Poll, _) => (BlockingReload(index), 70),
            (Surge, _) => (Part(index), PART_INTERVAL_MS),
        };
        if self.behaviour == Move
            || (self.behaviour == Resume && (request != PlainReload || !has_succeeded))
        {
            self.edge = EDGES.start + EDGES.end - 1 - self.edge;
        }
        (self.request, self.sent_ms) = (request, None);
        delay_ms
    }
}

/// Returns the index of the last part that a playlist names.
fn find_last_part(response: &ManualResponse) -> Option<u64> {
    let (_, rest) = str::from_utf8(&response.body)
        .ok()?
        .rsplit_once("#EXT-X-PART:")?;
    rest.split_once("URI=\"p")?
        .1
        .split_once('.')?
        .0
        .parse()
        .ok()
}
