//! Assigns a source's tracks to the stream's, and keeps their descriptions true.

use std::collections::BTreeMap;

use livetier_timeline::{
    MAX_INBAND_EVENT_STREAMS, MAX_NAME_LENGTH, MAX_TRACKS, Role, Stream, TrackDefinition, TrackId,
    TrackKind,
};

use super::{Decision, Planner};
use crate::{
    definitions::{MAX_SUPERSEDED_TRACKS, differs_only_in_measurements},
    gaps::GAP_BUDGET,
    sources::{
        Action, Recording, Source,
        publication::{Grid, Publication},
        recording::is_same_codec,
    },
};

/// Bit rates and frame rates of a shorter recording do not replace the stream's.
const MIN_MEASUREMENT_US: i64 = 3_000_000;
/// An encoder's MPD follows its first media within this time.
const MAX_MANIFEST_DELAY_US: i64 = 500_000;

/// Where a source's track is published.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::sources) enum Target {
    Existing(TrackId),
    /// In a track with this name, which must be added first.
    New(String),
    /// Nowhere, for this reason.
    Refused(String),
}

/// A reason for a source's track to continue one of the stream's.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    AttachedCursor,
    DetachedCursor,
    /// The name, if neither it nor a lower number has another kind, language or role now.
    StableName,
    /// The same position, and roles that no track has had. Only the first track without a role is
    /// identified by that, so another one can gain a role.
    GainedRole,
    /// The same roles and channels, if each of the source's tracks has such a counterpart.
    RolesAndChannels,
    /// The same roles, if as many tracks have them as before.
    RolesAndCount,
    RolesAndPosition,
    Roles,
    Position,
    /// The name, if only roles have changed.
    Name,
    Alias,
    /// One of the two audio tracks states no language.
    MissingLanguage,
}

/// The strongest first. Tracks with equal evidence are paired in their order.
const EVIDENCE_ORDER: [Evidence; 12] = [
    Evidence::AttachedCursor,
    Evidence::DetachedCursor,
    Evidence::StableName,
    Evidence::GainedRole,
    Evidence::RolesAndChannels,
    Evidence::RolesAndCount,
    Evidence::RolesAndPosition,
    Evidence::Roles,
    Evidence::Position,
    Evidence::Name,
    Evidence::Alias,
    Evidence::MissingLanguage,
];

/// The stream's tracks, and a source's in the order of their numbers.
struct Ladders<'a> {
    old: &'a [TrackDefinition],
    new: Vec<(&'a str, &'a TrackDefinition)>,
}

impl Ladders<'_> {
    /// Whether the track `name`, or for audio one with a lower number, differs from the stream's of that name.
    fn is_renumbered(
        &self,
        (name, new): (&str, &TrackDefinition),
        is_equal: impl Fn(&TrackDefinition, &TrackDefinition) -> bool,
    ) -> bool {
        let prefix = find_numbered_prefix(name).filter(|_| new.kind == TrackKind::Audio);
        self.new.iter().any(|&(other, new)| {
            let precedes = prefix.is_some()
                && find_numbered_prefix(other) == prefix
                && (other.len(), other) < (name.len(), name);
            (other == name || precedes)
                && (self.old.iter()).any(|old| old.name == other && !is_equal(old, new))
        })
    }

    fn has_stable_name(&self, track: (&str, &TrackDefinition)) -> bool {
        !self.is_renumbered(track, |old, new| {
            is_same_content(old, new)
                && (find_numbered_prefix(&old.name).is_none() || self.has_same_roles(old, new))
        })
    }

    /// Whether the source uses the name of `old`, or the name of which that is an alias, for something else.
    fn is_displaced(&self, old: &TrackDefinition) -> bool {
        self.new.iter().any(|&(name, new)| {
            (old.name == name || is_alias(&old.name, name, old)) && !is_same_content(old, new)
        })
    }

    /// The role `main` is optional, so it counts only if both ladders state it.
    fn has_same_roles(&self, old: &TrackDefinition, new: &TrackDefinition) -> bool {
        let is_main = |track: &TrackDefinition| track.roles.contains(&Role::Main);
        has_same_special_roles(old, new)
            && (is_main(old) == is_main(new) || {
                let (old_tracks, new_tracks) = self.list_peers(new);
                !(old_tracks.into_iter().any(is_main) && new_tracks.into_iter().any(is_main))
            })
    }

    /// Lists the tracks of each ladder that have the format of `track`.
    fn list_peers(
        &self,
        track: &TrackDefinition,
    ) -> (Vec<&TrackDefinition>, Vec<&TrackDefinition>) {
        let is_peer = |other: &&TrackDefinition| has_same_format(other, track);
        let new_tracks = self.new.iter().map(|(_, new)| *new);
        (
            self.old.iter().filter(is_peer).collect(),
            new_tracks.filter(is_peer).collect(),
        )
    }

    /// Whether `evidence` shows that the source's `track` continues `old`. The caller judges cursors.
    fn has_evidence(
        &self,
        evidence: Evidence,
        track @ (name, new): (&str, &TrackDefinition),
        old: &TrackDefinition,
    ) -> bool {
        let has_moved = || !self.has_stable_name(track) || self.is_displaced(old);
        is_same_content(old, new)
            && match evidence {
                Evidence::StableName => old.name == name && self.has_stable_name(track),
                Evidence::Name => old.name == name && !self.is_renumbered(track, is_same_content),
                Evidence::Alias => is_alias(&old.name, name, new),
                Evidence::MissingLanguage => {
                    new.kind == TrackKind::Audio && old.language != new.language && has_moved()
                }
                _ => {
                    has_same_format(old, new)
                        && has_moved()
                        && self.is_moved_to(evidence, track, old)
                }
            }
    }

    /// The same for two tracks of one format, if the names do not identify them.
    fn is_moved_to(
        &self,
        evidence: Evidence,
        track @ (name, new): (&str, &TrackDefinition),
        old: &TrackDefinition,
    ) -> bool {
        let (mut old_tracks, new_tracks) = self.list_peers(new);
        let find_index = |tracks: &[&TrackDefinition], track| {
            tracks.iter().position(|other| std::ptr::eq(*other, track))
        };
        let has_same_position = match self.is_renumbered(track, is_same_content) {
            true => find_index(&old_tracks, old) == find_index(&new_tracks, new),
            false => old.name == name,
        };
        let count_roles = |tracks: &[&TrackDefinition]| {
            let tracks = tracks.iter();
            tracks
                .filter(|other| self.has_same_roles(other, new))
                .count()
        };
        let is_equal = |old: &TrackDefinition, new: &TrackDefinition| {
            self.has_same_roles(old, new) && old.channels == new.channels
        };
        let has_same_roles = self.has_same_roles(old, new);
        match evidence {
            Evidence::GainedRole => {
                old_tracks.retain(|other| list_special_roles(other).next().is_none());
                has_same_position
                    && find_index(&old_tracks, old) > Some(0)
                    && count_roles(&self.list_peers(new).0) == 0
            }
            Evidence::RolesAndChannels => {
                is_equal(old, new)
                    && new_tracks.iter().all(|new| {
                        let index = old_tracks.iter().position(|old| is_equal(old, new));
                        index.map(|index| old_tracks.swap_remove(index)).is_some()
                    })
            }
            Evidence::RolesAndCount => {
                has_same_roles && count_roles(&old_tracks) == count_roles(&new_tracks)
            }
            Evidence::RolesAndPosition => has_same_roles && has_same_position,
            Evidence::Roles => has_same_roles,
            _ => has_same_position,
        }
    }
}

/// Returns the target of each track of `source`. `publication` is that of `source`, if selected.
///
/// A track normally has its own name. An encoder that names tracks by index shifts them when its
/// ladder changes, so a name that now means another kind, language or role yields to other [`Evidence`].
/// Other channels alone show no shift, because a track can change them.
pub(in crate::sources) fn map_tracks<'a>(
    stream: &Stream,
    source: &'a Source,
    publication: Option<&Publication>,
) -> BTreeMap<&'a str, Target> {
    let tracks = &stream.definition.tracks;
    // A detached cursor can come from an earlier source on the same timeline, with another ladder.
    let is_assigned = |name: &str, id, is_attached| {
        let cursor = publication.and_then(|publication| publication.cursors.get(&id));
        cursor.is_some_and(|cursor| {
            let published_us = source.tracks[name].published_until_us;
            (cursor.source_track.as_str(), cursor.is_attached) == (name, is_attached)
                && (cursor.is_attached || published_us == Some(cursor.last.last_sample.time_us))
        })
    };
    let descriptions = (source.tracks.iter()).map(|(name, track)| (&**name, &track.description));
    let mut descriptions = Vec::from_iter(descriptions);
    descriptions.sort_by_key(|(name, _)| name.len());
    let ladders = Ladders {
        old: tracks,
        new: descriptions.clone(),
    };
    let (mut targets, mut unused) = (
        BTreeMap::new(),
        Vec::from_iter(stream.definition.track_ids()),
    );
    for evidence in EVIDENCE_ORDER {
        descriptions.retain(|&(name, new)| {
            let index = unused.iter().position(|&id| {
                let old = &tracks[usize::from(id)];
                match evidence {
                    Evidence::AttachedCursor | Evidence::DetachedCursor => {
                        is_assigned(name, id, evidence == Evidence::AttachedCursor)
                            && is_same_codec(old, new)
                    }
                    _ => ladders.has_evidence(evidence, (name, new), old),
                }
            });
            targets.extend(index.map(|index| (name, Target::Existing(unused.remove(index)))));
            index.is_none()
        });
    }
    let mut track_count = tracks.len();
    for (name, recording) in &source.tracks {
        targets.entry(name.as_str()).or_insert_with(|| {
            track_count += 1;
            name_new_track(stream, name, &recording.description, track_count)
        });
    }
    targets
}

fn name_new_track(
    stream: &Stream,
    name: &str,
    new: &TrackDefinition,
    track_count: usize,
) -> Target {
    let find_track = |name: &str| stream.definition.tracks.iter().find(|old| old.name == name);
    let mut aliases = list_aliases(name, new);
    let cause = match find_track(name) {
        _ if track_count > MAX_TRACKS => {
            format!("track {name:?} exceeds the limit of {MAX_TRACKS} tracks")
        }
        None => return Target::New(name.into()),
        Some(old) if old.kind == new.kind && !is_same_codec(old, new) => format!(
            "track {name:?} has codec {}, but the stream has {}",
            new.codecs, old.codecs
        ),
        Some(_) => match aliases.find(|alias| find_track(alias).is_none()) {
            Some(alias) => return Target::New(alias),
            None => format!("the stream uses the name of track {name:?} for other formats"),
        },
    };
    Target::Refused(format!("{cause}; delete the stream or use another name"))
}

/// Lists the names for a track whose own name the stream uses for something else.
fn list_aliases(name: &str, description: &TrackDefinition) -> impl Iterator<Item = String> {
    let kind = match description.kind {
        TrackKind::Video => "video",
        TrackKind::Audio => "audio",
        TrackKind::Text => "text",
    };
    let suffixes = [kind].into_iter().chain(description.language.as_deref());
    let numbered = (2..=MAX_TRACKS).map(move |number| format!("{kind}{number}"));
    suffixes
        .map(String::from)
        .chain(numbered)
        .map(move |suffix| {
            let length = MAX_NAME_LENGTH - suffix.len() - 1;
            format!("{name:.length$}-{suffix}")
        })
}

fn is_alias(candidate: &str, name: &str, description: &TrackDefinition) -> bool {
    candidate.contains('-') && list_aliases(name, description).any(|alias| alias == candidate)
}

/// Returns what precedes the number in a name such as `stream2`.
fn find_numbered_prefix(name: &str) -> Option<&str> {
    Some(name.trim_end_matches(|character: char| character.is_ascii_digit()))
        .filter(|prefix| prefix.len() < name.len())
}

fn list_special_roles(description: &TrackDefinition) -> impl Iterator<Item = &Role> {
    (description.roles.iter()).filter(|role| **role != Role::Main)
}

pub(super) fn has_same_special_roles(old: &TrackDefinition, new: &TrackDefinition) -> bool {
    list_special_roles(old).eq(list_special_roles(new))
}

pub(super) fn has_same_format(old: &TrackDefinition, new: &TrackDefinition) -> bool {
    is_same_codec(old, new) && (&old.resolution, &old.language) == (&new.resolution, &new.language)
}

pub(super) fn is_same_content(old: &TrackDefinition, new: &TrackDefinition) -> bool {
    let languages = old.language.as_ref().zip(new.language.as_ref());
    is_same_codec(old, new) && languages.is_none_or(|(old, new)| old == new)
}

/// Makes the main audio track the default, or else the first without a special role.
pub(super) fn choose_default_audio(tracks: &mut [TrackDefinition]) {
    let audio = tracks
        .iter_mut()
        .filter(|track| track.kind == TrackKind::Audio);
    if let Some(track) =
        audio.min_by_key(|track| (!track.roles.contains(&Role::Main), !track.roles.is_empty()))
    {
        track.default = true;
    }
}

impl Planner<'_> {
    /// Lists the existing tracks to which `source` is mapped, with their recordings.
    pub(super) fn list_mapped_tracks<'s>(
        &self,
        source: &'s Source,
        publication: Option<&Publication>,
    ) -> BTreeMap<TrackId, (&'s str, &'s Recording)> {
        let targets = map_tracks(self.stream, source, publication).into_iter();
        let tracks = targets.filter_map(|(name, target)| match target {
            Target::Existing(track) => Some((track, (name, &source.tracks[name]))),
            Target::New(_) | Target::Refused(_) => None,
        });
        tracks.collect()
    }

    pub(super) fn plan_new_tracks(&self, grid: Grid, source: &Source) -> Option<Decision> {
        let actions = self.add_tracks(source, Some(grid.publication), |recording| {
            self.find_first_msn(grid, recording)
        });
        Some(actions.into())
    }

    /// Whether each attached track has the same meaning in `source`, or is absent from it.
    pub(super) fn keeps_attached_tracks(&self, grid: Grid, source: &Source) -> bool {
        let targets = map_tracks(self.stream, source, None);
        let mut cursors = grid.publication.cursors.iter();
        cursors.all(|(&track, cursor)| {
            let target = targets.get(cursor.source_track.as_str());
            let own = Target::Existing(track);
            !cursor.is_attached
                || target.map_or(!targets.values().any(|other| *other == own), |target| {
                    *target == own
                })
        })
    }

    /// Whether an audio track of the new `source` may yet state a language or a role that belongs in another
    /// track. ffmpeg states them only in its MPD, which can follow the first segment.
    pub(super) fn awaits_language(&self, source: &Source) -> bool {
        let tracks = &self.stream.definition.tracks;
        let audio_tracks = || tracks.iter().filter(|old| old.kind == TrackKind::Audio);
        let lacks_role = audio_tracks().count() > 1
            && audio_tracks().any(|old| {
                !old.roles.is_empty()
                    && (source.tracks.values()).all(|track| track.description.roles != old.roles)
            });
        let is_undecided = |(name, target): (&str, Target)| {
            let recording = &source.tracks[name];
            let new = &recording.description;
            let expects_language = match target {
                Target::Existing(track) => tracks[usize::from(track)].language.is_some(),
                Target::New(_) | Target::Refused(_) => {
                    audio_tracks().any(|old| old.language.is_some())
                }
            };
            let ends = recording.parts.front().zip(recording.parts.back());
            let timeout_us = self.inputs.get_timeout_us(source, source);
            new.kind == TrackKind::Audio
                && ((new.language.is_none() && expects_language)
                    || (lacks_role && new.roles.is_empty()))
                && ends.is_some_and(|(first, last)| {
                    last.arrived_at_us - first.arrived_at_us < MAX_MANIFEST_DELAY_US
                        && !(self.inputs).has_waited(source, last.arrived_at_us, timeout_us)
                })
        };
        source.is_unpublished()
            && (map_tracks(self.stream, source, None).into_iter()).any(is_undecided)
    }

    /// Corrects the descriptions of the attached tracks.
    pub(super) fn plan_descriptions(&self, grid: Grid, source: &Source) -> Option<Decision> {
        let mut actions = Vec::new();
        for (&track, cursor) in &grid.publication.cursors {
            let recording = source.tracks.get(&cursor.source_track);
            let recording = recording.filter(|recording| {
                let newest = recording.parts.back();
                cursor.is_attached && newest.is_some_and(|part| part.section == cursor.last.section)
            });
            actions
                .extend(recording.and_then(|recording| self.correct_description(track, recording)));
        }
        // A DASH period cannot gain captions, so a new one begins, with the same dates.
        if actions.iter().any(|action| self.adds_captions(action)) {
            actions.push(Action::ShiftDates { offset_us: 0 });
        }
        Some(actions.into())
    }

    fn adds_captions(&self, action: &Action) -> bool {
        let tracks = &self.stream.definition.tracks;
        matches!(action, Action::PutTrack { description: new, .. }
            if (tracks.iter()).any(|old| old.name == new.name && old.captions != new.captions))
    }

    /// `get_msn` returns the segment up to which a new track has gaps, or `None` to leave it out.
    pub(super) fn add_tracks(
        &self,
        source: &Source,
        publication: Option<&Publication>,
        get_msn: impl Fn(&Recording) -> Option<u64>,
    ) -> Vec<Action> {
        let mut has_default = self
            .stream
            .definition
            .tracks
            .iter()
            .any(|track| track.default && track.kind == TrackKind::Audio);
        let targets = map_tracks(self.stream, source, publication).into_iter();
        let actions = targets.filter_map(|(source_track, target)| {
            let (Target::New(name), recording) = (target, &source.tracks[source_track]) else {
                return None;
            };
            let from_msn = Some(get_msn(recording)?);
            let is_audio = recording.description.kind == TrackKind::Audio;
            let description = TrackDefinition {
                name,
                default: is_audio && !std::mem::replace(&mut has_default, true),
                ..recording.description.clone()
            };
            Some(Action::PutTrack {
                description,
                from_msn,
            })
        });
        // Each new track gets a gap for every segment, which bounds their number in one command.
        let segment_counts = self
            .stream
            .tracks
            .iter()
            .map(|track| track.segments().len());
        let track_count = GAP_BUDGET as usize / segment_counts.max().unwrap_or(0).max(1);
        let actions = actions.filter(|action| !self.is_suspended(action));
        actions.take(track_count.max(1)).collect()
    }

    /// Keeps what the encoder no longer states, and measurements that are still nearly true.
    pub(super) fn correct_description(
        &self,
        track: TrackId,
        recording: &Recording,
    ) -> Option<Action> {
        let old = &self.stream.definition.tracks[usize::from(track)];
        if !is_same_codec(old, &recording.description) {
            return None;
        }
        let mut new = TrackDefinition {
            name: old.name.clone(),
            default: old.default,
            ..recording.description.clone()
        };
        new.language = new.language.or(old.language.clone());
        new.label = new.label.or(old.label.clone());
        new.open_gop |= old.open_gop;
        let duration_us = recording.parts.back()?.end_us - recording.parts.front()?.start_us;
        // Roles identify numbered tracks, so one that the run's MPD has not stated by now is dropped.
        let is_numbered = find_numbered_prefix(&recording.description.name).is_some();
        if new.roles.is_empty() && !(is_numbered && duration_us >= MIN_MEASUREMENT_US) {
            new.roles.clone_from(&old.roles);
        }
        let captions = std::mem::replace(&mut new.captions, old.captions.clone());
        new.captions.extend(captions.into_iter().filter(|service| {
            (old.captions.iter()).all(|other| other.instream_id != service.instream_id)
        }));
        let streams = std::mem::replace(&mut new.inband_events, old.inband_events.clone());
        (new.inband_events).extend(
            streams
                .into_iter()
                .filter(|stream| !old.inband_events.contains(stream)),
        );
        new.inband_events.truncate(MAX_INBAND_EVENT_STREAMS);
        let is_replaced = match differs_only_in_measurements(old, &new) {
            true => {
                (&old.label, &old.inband_events, old.open_gop)
                    != (&new.label, &new.inband_events, new.open_gop)
                    || (duration_us >= MIN_MEASUREMENT_US && has_other_rates(old, &new))
            }
            false => (self.stream.superseded_tracks.len() as u64) < MAX_SUPERSEDED_TRACKS,
        };
        is_replaced.then_some(Action::PutTrack {
            description: new,
            from_msn: None,
        })
    }
}

/// Apple's rules for live streams allow an average bit rate that is off by 10%.
fn has_other_rates(old: &TrackDefinition, new: &TrackDefinition) -> bool {
    let is_off = |old: Option<f64>, new: Option<f64>, share: f64| {
        new.is_some_and(|new| old.is_none_or(|old| (new - old).abs() > new * share))
    };
    let get_average = |track: &TrackDefinition| track.average_bandwidth.map(|rate| rate as f64);
    is_off(Some(old.bandwidth as f64), Some(new.bandwidth as f64), 0.1)
        || is_off(get_average(old), get_average(new), 0.1)
        || is_off(old.frame_rate, new.frame_rate, 0.02)
}
