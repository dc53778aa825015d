//! Finds the first request without a run name that a gateway has taken for another run's, and proves
//! that the gateway's input up to then equals a valid sequence. `docs/encoders.md` lists these sequences.

use std::{collections::BTreeMap, ops::RangeBounds};

use livetier_cmaf::{Fragment, InitSection};
use livetier_gateway::core::FailureReason;

use super::input::{Input, MAX_WAIT_US, Receipt};
use crate::{
    encoder::{Content, Run},
    history::{History, RecordedPart},
    media::{SECOND_US, SampleId},
    scenario::Scenario,
};

/// A request that is due waits this long for a rival.
const JITTER_US: i64 = 300_000;

/// One upload without which the gateway would not have had to confuse two runs.
#[derive(Debug)]
pub struct Proof {
    pub upload: usize,
    pub sequence: &'static str,
}

/// The first fragment of an upload.
#[derive(Clone, Copy, Debug)]
struct Request {
    upload: usize,
    segment_number: i64,
    first: SampleId,
    time_us: i64,
}

/// One track of a run, as one gateway has received it.
#[derive(Clone, Copy)]
struct Sender<'a> {
    scenario: &'a Scenario,
    history: &'a History,
    input: &'a Input<'a>,
    run: &'a Run,
    track: usize,
    gateway: usize,
}

/// Returns the proof for the earliest confusion. Fails with its description if it has none.
pub fn prove_first_confusion(
    scenario: &Scenario,
    history: &History,
) -> Result<Option<Proof>, String> {
    let input = &Input::new(scenario, history);
    let create_sender = |run: usize, track, gateway| Sender {
        scenario,
        history,
        input,
        run: &scenario.runs[run],
        track,
        gateway,
    };
    let mut parts = Vec::from_iter(history.appends.iter().chain(&history.lost_appends));
    parts.sort_by_key(|part| part.time_us);
    let (mut owners, mut sources) = (BTreeMap::new(), BTreeMap::new());
    let mut confusions = Vec::new();
    for part in parts {
        let gateway = (part.gateway.trim_start_matches("gateway-").parse()).unwrap();
        for id in list_samples(part) {
            let sender = create_sender(id.run, id.track, gateway);
            let source = part.source.split('.').next().unwrap_or_default();
            let first_id = *owners.entry((source, None)).or_insert(id);
            let track_id = *owners.entry((source, Some(id.track))).or_insert(id);
            let first_source =
                *(sources.entry((gateway, id.run, id.track, id.index))).or_insert(source);
            let rivals = scenario.runs.iter().filter(|run| {
                let is_owner = run.settings.id == track_id.run || run.settings.id == first_id.run;
                match scenario.get_track(id).section == part.section {
                    true if run.settings.is_locked => {
                        run.settings.id != id.run
                            && run.tracks[id.track].section == part.section
                            && !sender.has_section(part.time_us)
                    }
                    true => is_owner && run.settings.id != id.run,
                    false => run.tracks[id.track].section == part.section,
                }
            });
            let rivals = Vec::from_iter(rivals.map(|run| run.settings.id));
            if !rivals.is_empty() || first_source != source {
                let request = sender.find_request(id, part.time_us);
                let owner = [track_id, first_id]
                    .into_iter()
                    .find(|owner| owner.run != id.run);
                confusions.push((
                    request,
                    sender,
                    rivals,
                    owner.map(|owner| (owner, part.time_us)),
                ));
            }
        }
    }
    confusions.sort_by_key(|(request, ..)| (request.time_us, request.upload));
    confusions.dedup_by_key(|(request, ..)| request.upload);
    let Some((first, _, first_rivals, _)) = confusions.first() else {
        return Ok(None);
    };
    // A request waits, so one that arrives a little later can be the cause of its confusion.
    let mut earliest =
        (confusions.iter()).filter(|(request, ..)| request.time_us <= first.time_us + MAX_WAIT_US);
    let proof = earliest.find_map(|&(request, sender, ref rivals, owner)| {
        let mut proofs = rivals.iter().filter_map(|&run| {
            sender.prove_confusion(request, create_sender(run, sender.track, sender.gateway))
        });
        // The request that began the source can be the one that is not its run's.
        let prove_for_owner = || {
            let (id, time_us) = owner?;
            let [owner, rival] =
                [id.run, request.first.run].map(|run| create_sender(run, id.track, sender.gateway));
            owner.prove_confusion(owner.find_request(id, time_us), rival)
        };
        (proofs.next().or_else(prove_for_owner)).or_else(|| {
            sender
                .prove_repeated_start(request)
                .filter(|_| rivals.is_empty())
        })
    });
    proof
        .map(Some)
        .ok_or_else(|| format!("{first:?} is taken for one of the runs {first_rivals:?}"))
}

impl Sender<'_> {
    /// Proves that `request` equals one that `rival` could have sent in a valid sequence.
    fn prove_confusion(self, request: Request, rival: Self) -> Option<Proof> {
        let (time_us, target_us) = (request.time_us, self.get_target_duration_us());
        let wait_us = target_us + JITTER_US;
        let is_missing = |until_us| {
            let mut own = rival.list_kept_requests(..=until_us, time_us);
            !own.any(|own| own.segment_number == request.segment_number)
        };
        let create_proof = |sequence| {
            let upload = request.upload;
            Some(Proof { upload, sequence })
        };
        let sections = self.list_kept_sections(..=time_us, time_us);
        let earlier = self.list_kept_requests(..time_us, time_us);
        let section_us = sections.map(|(_, receipt)| receipt.time_us).min();
        let sent_us = earlier.map(|other| other.time_us).chain(section_us).max();
        let has_manifest = self.run.settings.has_manifest && !self.run.settings.is_locked;

        let mut sections = rival.list_kept_sections(..=time_us + wait_us, 0);
        let (upload, section) = sections.next_back()?;
        let decided_us = time_us.max(section.time_us) + wait_us;
        let media = rival
            .list_kept_requests(section.time_us - JITTER_US..=decided_us, time_us)
            .next();
        // Only a section that follows the sender's media can be taken for a change.
        let own_us = (self.list_kept_sections(..section.time_us, time_us))
            .map(|(_, own)| own.time_us)
            .max();
        let is_change = own_us.is_some_and(|own_us| {
            self.list_kept_requests(own_us..=section.time_us, 0)
                .next()
                .is_some()
        });
        if media.is_none() && (section_us.is_none() || (is_change && !has_manifest)) {
            let sequence = "a section without media";
            return Some(Proof { upload, sequence });
        }
        // The rival's section arrives just as a starting encoder's would, and none of its media before.
        let is_start = request.first.index == 0
            && (time_us - wait_us - target_us..time_us + JITTER_US).contains(&section.time_us)
            && !(rival.list_kept_requests(section.time_us..time_us, time_us))
                .any(|own| own.first.index == 0);
        if (sent_us.is_none() && is_missing(time_us)) || (section_us.is_none() && is_start) {
            return create_proof("media without its section");
        }
        if sent_us? + 3 * target_us < time_us + wait_us && is_missing(time_us + JITTER_US) {
            return create_proof("media of an expired run");
        }
        if has_manifest
            && !self.has_manifest_within(time_us - target_us..time_us + wait_us)
            && is_missing(time_us + wait_us)
        {
            return create_proof("media of a run whose MPD has stopped");
        }
        None
    }

    /// Proves that the section and then old media arrive again, as after a restart of an encoder with a
    /// file or a test pattern as its input.
    fn prove_repeated_start(self, request: Request) -> Option<Proof> {
        let own = &self.run.tracks[self.track].section;
        let runs = (self.scenario.runs.iter()).filter(|run| run.tracks[self.track].section == *own);
        let sections = runs.flat_map(|run| {
            Self { run, ..self }.list_kept_sections(..=request.time_us + JITTER_US, 0)
        });
        let mut copies = self.list_requests().filter(|copy| copy.first.index == 0);
        let first_us = copies.next()?.time_us;
        let mut sections = sections.filter(|(_, section)| section.time_us > first_us);
        (request.first.index == 0 && sections.next().is_some()).then_some(Proof {
            upload: request.upload,
            sequence: "a repeated start",
        })
    }

    /// Returns the latest request before `time_us` that has carried the sample `id`.
    fn find_request(self, id: SampleId, time_us: i64) -> Request {
        let fragment = self.run.tracks[self.track].find_fragment(id.index);
        let arrivals = self.history.arrivals.iter().filter(|arrival| {
            arrival.content == Content::Fragment(fragment) && arrival.time_us <= time_us
        });
        let uploads = Vec::from_iter(arrivals.map(|arrival| arrival.upload));
        let is_refused = |request: &Request| {
            (self.history.replies.get(&request.upload))
                .and_then(|reply| reply.result.as_ref().err())
                .is_some_and(|failure| {
                    matches!(
                        failure.reason,
                        FailureReason::AmbiguousRun | FailureReason::MissingInit
                    )
                })
        };
        (self
            .list_requests()
            .filter(|request| uploads.contains(&request.upload)))
        .max_by_key(|request| (!is_refused(request), request.time_us))
        .expect("a recorded sample has arrived")
    }

    fn has_section(self, time_us: i64) -> bool {
        self.list_kept_sections(..=time_us, 0).next().is_some()
    }

    fn list_requests(self) -> impl Iterator<Item = Request> {
        let track = &self.run.tracks[self.track];
        self.list_first_chunks()
            .filter_map(move |(upload, content, time_us)| {
                let Content::Fragment(index) = content else {
                    return None;
                };
                let fragment = &track.fragments[index];
                Some(Request {
                    upload,
                    segment_number: fragment.segment_number,
                    first: track.samples[fragment.samples.start],
                    time_us,
                })
            })
    }

    /// Lists the requests within `times_us` of which the gateway still knows at `time_us`.
    fn list_kept_requests(
        self,
        times_us: impl RangeBounds<i64>,
        time_us: i64,
    ) -> impl Iterator<Item = Request> {
        self.list_requests().filter(move |request| {
            times_us.contains(&request.time_us)
                && !self.input.has_crash(self.gateway, request.time_us..time_us)
        })
    }

    fn list_kept_sections(
        self,
        times_us: impl RangeBounds<i64>,
        time_us: i64,
    ) -> impl DoubleEndedIterator<Item = (usize, Receipt)> {
        let receipts = &self.input.tracks[self.run.settings.id][self.track].section;
        let chunks = self.list_first_chunks();
        let sections = chunks.filter_map(move |(upload, content, arrived_us)| {
            let receipt = (receipts.iter()).find(|receipt| receipt.time_us == arrived_us)?;
            let is_kept = self
                .input
                .find_loss(receipt)
                .is_none_or(|lost_us| lost_us > time_us);
            (content == Content::Section && is_kept && times_us.contains(&arrived_us))
                .then_some((upload, *receipt))
        });
        Vec::from_iter(sections).into_iter()
    }

    /// Lists the first section and the first fragment of each upload, in the order of time.
    fn list_first_chunks(self) -> impl Iterator<Item = (usize, Content, i64)> {
        let mut seen = Vec::new();
        self.history.arrivals.iter().filter_map(move |arrival| {
            let upload = &self.scenario.uploads[arrival.upload];
            let key = (arrival.upload, arrival.content == Content::Section);
            let is_first = (upload.run, upload.track, upload.gateway)
                == (self.run.settings.id, Some(self.track), self.gateway)
                && !seen.contains(&key);
            seen.extend(is_first.then_some(key));
            is_first.then_some((arrival.upload, arrival.content, arrival.time_us))
        })
    }

    fn has_manifest_within(self, times_us: impl RangeBounds<i64>) -> bool {
        self.history.arrivals.iter().any(|arrival| {
            let upload = &self.scenario.uploads[arrival.upload];
            (upload.run, upload.track, upload.gateway) == (self.run.settings.id, None, self.gateway)
                && times_us.contains(&arrival.time_us)
                && !upload.is_cut
        })
    }

    fn get_target_duration_us(self) -> i64 {
        self.scenario.segment_us.max(2 * SECOND_US)
    }
}

fn list_samples(part: &RecordedPart) -> Vec<SampleId> {
    let init = InitSection::parse(&part.section).ok();
    let fragments = init.and_then(|init| Fragment::parse_all(&part.bytes, &init).ok());
    let samples = fragments
        .iter()
        .flatten()
        .flat_map(|fragment| &fragment.samples);
    samples
        .filter_map(|sample| SampleId::decode(&sample.data))
        .collect()
}
