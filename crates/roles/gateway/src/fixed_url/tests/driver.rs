//! Scripted encoders, and a virtual clock on which their requests reach [`FixedUrlRuns`].

use std::collections::VecDeque;

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection};

use crate::{
    failure::FailureReason,
    fixed_url::{Assignment, Context, FixedUrlRuns},
};

const SEGMENT_MS: i64 = 2000;
const TICK_MS: i64 = 20;

/// Sends 2 s segments of the tracks `video` and `audio`. All times are in milliseconds.
#[derive(Clone, Debug)]
pub struct Encoder {
    pub name: char,
    /// Encoders with the same value send the same samples.
    pub content: char,
    /// Makes the video's section differ.
    pub width: u16,
    pub tracks: Vec<&'static str>,
    pub start_ms: i64,
    pub segment_count: i64,
    pub fragments_per_segment: i64,
    pub first_time_ms: i64,
    /// This much media is sent at once at the start.
    pub burst_ms: i64,
    pub has_manifest: bool,
    /// Gives the `mfhd` number from the indices of the segment and of the fragment in it.
    pub compute_sequence_number: fn(i64, i64) -> i64,
    /// Each track is one request with its section.
    pub has_long_requests: bool,
}

#[derive(Clone, Debug)]
pub enum Item {
    Section(InitSection),
    Fragment(Bytes),
    Manifest(String),
}

#[derive(Clone, Debug)]
pub struct Upload {
    pub encoder: Encoder,
    pub track: &'static str,
    /// The index of the first segment in the body.
    pub segment: Option<i64>,
    pub file: String,
    pub items: VecDeque<(i64, Item)>,
}

/// What happened to one upload with media.
#[derive(Debug)]
pub struct Outcome {
    pub upload: Upload,
    pub result: Result<Accepted, FailureReason>,
    pub wait_ms: i64,
}

#[derive(Debug)]
pub struct Accepted {
    /// Counts the runs from 1, in the order of their first requests.
    pub run_number: usize,
    pub has_own_section: bool,
    pub shift_ms: i64,
}

impl Encoder {
    pub fn new(name: char, start_ms: i64, segment_count: i64) -> Self {
        Self {
            name,
            content: name,
            width: name as u16,
            tracks: vec!["video", "audio"],
            start_ms,
            segment_count,
            fragments_per_segment: 5,
            first_time_ms: 0,
            burst_ms: 0,
            has_manifest: false,
            compute_sequence_number: |_, _| 0,
            has_long_requests: false,
        }
    }

    pub fn list_uploads(&self) -> Vec<Upload> {
        let mut uploads = Vec::new();
        let create_upload = |track, segment, file: String, items| Upload {
            encoder: self.clone(),
            track,
            segment,
            file,
            items,
        };
        for &track in &self.tracks {
            let section = (self.start_ms, Item::Section(self.build_section(track)));
            uploads.push(create_upload(
                track,
                None,
                format!("{track}/init.mp4"),
                [section].into(),
            ));
            for segment in 0..self.segment_count {
                let items = self.list_fragments(segment);
                match uploads.last_mut().filter(|_| self.has_long_requests) {
                    Some(upload) => {
                        upload.segment.get_or_insert(segment);
                        upload.items.extend(items);
                    }
                    None => uploads.push(create_upload(
                        track,
                        Some(segment),
                        format!("{track}/{segment}.m4s"),
                        items,
                    )),
                }
            }
        }
        for segment in (0..self.segment_count).filter(|_| self.has_manifest) {
            let text = format!(
                r#"<MPD availabilityStartTime="2027-01-01T00:00:00.{}1Z"><Period><AdaptationSet lang="x{}"><Representation id="audio"><SegmentTemplate initialization="audio/init.mp4"/></Representation></AdaptationSet></Period></MPD>"#,
                self.start_ms, self.name
            );
            let item = (
                self.list_fragments(segment)[0].0 + TICK_MS,
                Item::Manifest(text),
            );
            uploads.push(create_upload("", None, "live.mpd".into(), [item].into()));
        }
        uploads
    }

    pub fn build_section(&self, track: &str) -> InitSection {
        let (handler, entry) = match track {
            "audio" => (
                b"soun",
                build_box(b"Opus", &[&[0; 28], &build_box(b"dOps", &[&[0, 2]])]),
            ),
            _ => (
                b"vide",
                build_box(
                    b"avc1",
                    &[
                        &[0; 24],
                        &self.width.to_be_bytes(),
                        &[0; 52],
                        &build_box(b"avcC", &[&[1, 100, 0, 30]]),
                    ],
                ),
            ),
        };
        let table = build_box(b"stbl", &[&build_box(b"stsd", &[&[0; 8], &entry])]);
        let media = build_box(
            b"mdia",
            &[
                &build_box(b"mdhd", &[&[0; 12], &1000_u32.to_be_bytes(), &[0; 8]]),
                &build_box(b"hdlr", &[&[0; 8], handler]),
                &build_box(b"minf", &[&table]),
            ],
        );
        let extends = build_box(b"mvex", &[&build_box(b"trex", &[&[0; 24]])]);
        InitSection::parse(&build_box(
            b"moov",
            &[&build_box(b"trak", &[&media]), &extends],
        ))
        .unwrap()
    }

    fn list_fragments(&self, segment: i64) -> VecDeque<(i64, Item)> {
        let duration_ms = SEGMENT_MS / self.fragments_per_segment;
        let fragments = (0..self.fragments_per_segment).map(|index| {
            let offset_ms = segment * SEGMENT_MS + index * duration_ms;
            let time_ms = self.first_time_ms + offset_ms;
            let traf = build_box(
                b"traf",
                &[
                    &build_box(
                        b"tfhd",
                        &[
                            &[0, 2, 0, 8, 0, 0, 0, 1],
                            &(duration_ms as u32).to_be_bytes(),
                        ],
                    ),
                    &build_box(b"tfdt", &[&[1, 0, 0, 0], &time_ms.to_be_bytes()]),
                    &build_box(b"trun", &[&1_u64.to_be_bytes()]),
                ],
            );
            let data = format!("content {} at {time_ms}", self.content);
            let bytes = [
                build_box(
                    b"moof",
                    &[
                        &build_box(
                            b"mfhd",
                            &[&(self.compute_sequence_number)(segment, index).to_be_bytes()],
                        ),
                        &traf,
                    ],
                ),
                build_box(b"mdat", &[data.as_bytes()]),
            ];
            let delay_ms = (offset_ms + duration_ms - self.burst_ms).max(TICK_MS * (1 + segment));
            (
                self.start_ms + delay_ms,
                Item::Fragment(bytes.concat().into()),
            )
        });
        fragments.collect()
    }
}

impl Upload {
    pub fn is_segment(&self, name: char, track: &str, segment: i64) -> bool {
        (self.encoder.name, self.track, self.segment) == (name, track, Some(segment))
    }

    pub fn get_start_ms(&self) -> i64 {
        self.items[0].0
    }

    /// Delivers nothing of the upload before `time_ms`.
    pub fn hold_until(&mut self, time_ms: i64) {
        self.items
            .iter_mut()
            .for_each(|(at_ms, _)| *at_ms = time_ms.max(*at_ms));
    }
}

pub fn list_uploads(encoders: &[Encoder]) -> Vec<Upload> {
    encoders.iter().flat_map(Encoder::list_uploads).collect()
}

/// Delivers `uploads`. During `downtime_ms` the gateway is down: it loses those that are open or start,
/// and then continues from its stored state.
pub fn deliver_uploads(
    uploads: Vec<Upload>,
    downtime_ms: std::ops::Range<i64>,
) -> (Vec<Outcome>, FixedUrlRuns) {
    let (mut runs, mut stored) = (FixedUrlRuns::default(), "{}".to_owned());
    let mut open = Vec::from_iter(
        (0..)
            .zip(uploads)
            .map(|(id, upload)| (id, upload.items.clone(), upload, None)),
    );
    let (mut outcomes, mut run_ids, mut now_ms) = (Vec::new(), Vec::new(), 0);
    while !open.is_empty() {
        now_ms += TICK_MS;
        assert!(now_ms < 600_000, "a request waits forever");
        if downtime_ms.contains(&now_ms) {
            runs = serde_json::from_str(&stored).unwrap();
            open.retain(|(_, _, upload, _)| upload.get_start_ms() > now_ms);
            continue;
        }
        let context = Context {
            now_us: now_ms * 1000,
            is_synchronized: true,
            running_us: now_ms * 1000,
            target_duration_us: SEGMENT_MS * 1000,
            process_id: 1,
        };
        open.retain_mut(|(id, items, upload, bound_init)| {
            while let Some((at_ms, item)) =
                items.front().cloned().filter(|(at_ms, _)| *at_ms <= now_ms)
            {
                match item {
                    Item::Section(init) => runs
                        .handle_section(*id, (&upload.file, true), (init, context.now_us), &context)
                        .unwrap(),
                    Item::Manifest(text) => {
                        runs.handle_manifest(&upload.file, text.as_bytes(), &context)
                    }
                    Item::Fragment(bytes) => {
                        if bound_init.is_none() {
                            let mut arrived = items.iter().filter(|(at_ms, _)| *at_ms <= now_ms);
                            let latest = match arrived.next_back() {
                                Some((at_ms, Item::Fragment(bytes))) => (bytes, at_ms * 1000),
                                _ => (&bytes, at_ms * 1000),
                            };
                            let result = match runs.assign_fragment(
                                *id,
                                &upload.file,
                                [(&bytes, at_ms * 1000), latest],
                                &context,
                            ) {
                                Assignment::Wait => return true,
                                Assignment::Unreadable(_) => Err(FailureReason::InvalidInput),
                                Assignment::Refuse(failure) => Err(failure.reason),
                                Assignment::Run {
                                    run,
                                    init,
                                    shift_us,
                                    ..
                                } => {
                                    if !run_ids.contains(&run) {
                                        run_ids.push(run.clone());
                                    }
                                    Ok(Accepted {
                                        run_number: 1 + run_ids
                                            .iter()
                                            .position(|id| *id == run)
                                            .unwrap(),
                                        has_own_section: *bound_init.insert(*init)
                                            == upload.encoder.build_section(upload.track),
                                        shift_ms: shift_us / 1000,
                                    })
                                }
                            };
                            outcomes.push(Outcome {
                                upload: upload.clone(),
                                result,
                                wait_ms: now_ms - at_ms,
                            });
                        }
                        let Some(init) = bound_init else {
                            items.clear();
                            break;
                        };
                        runs.record_fragment(
                            *id,
                            &Fragment::parse(bytes, init).unwrap(),
                            at_ms * 1000,
                            &context,
                        );
                    }
                }
                items.pop_front();
            }
            if items.is_empty() {
                runs.close_request(*id);
            }
            !items.is_empty()
        });
        if runs.take_change() {
            stored = serde_json::to_string(&runs).unwrap();
        }
    }
    outcomes.sort_by_key(|outcome| (outcome.upload.encoder.name, outcome.upload.segment));
    (outcomes, runs)
}

/// Returns a character for each segment of `track`, and a word for each encoder: the run's number, `?`
/// for `ambiguous_run`, `-` for `missing_init`, or `!` for another encoder's section.
pub fn format_outcomes(outcomes: &[Outcome], track: &str) -> String {
    let own = Vec::from_iter(
        outcomes
            .iter()
            .filter(|outcome| outcome.upload.track == track),
    );
    let format_outcome = |outcome: &&Outcome| match &outcome.result {
        Ok(accepted) if accepted.has_own_section => accepted.run_number.to_string(),
        Ok(_) => "!".into(),
        Err(FailureReason::AmbiguousRun) => "?".into(),
        Err(FailureReason::MissingInit) => "-".into(),
        Err(reason) => format!("{reason:?}"),
    };
    let groups =
        own.chunk_by(|first, second| first.upload.encoder.name == second.upload.encoder.name);
    Vec::from_iter(groups.map(|group| String::from_iter(group.iter().map(format_outcome))))
        .join(" ")
}

fn build_box(kind: &[u8; 4], contents: &[&[u8]]) -> Vec<u8> {
    let content = contents.concat();
    [
        &(content.len() as u32 + 8).to_be_bytes(),
        kind,
        &content[..],
    ]
    .concat()
}
