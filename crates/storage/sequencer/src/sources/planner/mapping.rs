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

/// Returns the target of each track of `source`. `publication` is that of `source`, if selected.
///
/// A track normally has its own name. An encoder that names tracks by index shifts them when its
/// ladder changes, so a name that now means another kind or language yields to an equal format.
/// Shifted audio tracks of one language are told apart by their roles and channels, or else by their
/// order. Other channels alone show no shift, because a track can change them.
pub(in crate::sources) fn map_tracks<'a>(
    stream: &Stream,
    source: &'a Source,
    publication: Option<&Publication>,
) -> BTreeMap<&'a str, Target> {
    let tracks = &stream.definition.tracks;
    let is_identified_by = |is_equal, new: &TrackDefinition| {
        let is_similar = |other: &&TrackDefinition| is_same_content(other, new);
        let descriptions = source.tracks.values().map(|track| &track.description);
        can_pair_tracks(
            tracks.iter().filter(is_similar).collect(),
            descriptions.filter(is_similar).collect(),
            is_equal,
        )
    };
    let has_shifted = |name: &str| {
        let (old, new) = (
            tracks.iter().find(|old| old.name == name),
            source.tracks.get(name),
        );
        old.zip(new).is_some_and(|(old, new)| {
            !is_same_content(old, &new.description)
                || (find_numbered_prefix(name).is_some()
                    && states_other_roles(old, &new.description)
                    && is_identified_by(has_same_roles, &new.description))
        })
    };
    // One shifted number makes all later ones meaningless, although two audio tracks can look alike.
    let is_renumbered = |name: &str, new: &TrackDefinition| {
        let prefix = find_numbered_prefix(name).filter(|_| new.kind == TrackKind::Audio);
        prefix.is_some()
            && source.tracks.keys().any(|other| {
                find_numbered_prefix(other) == prefix
                    && (other.len(), other.as_str()) <= (name.len(), name)
                    && has_shifted(other)
            })
    };
    // The alias of a name that the source uses for something else again.
    let is_stale_alias = |old: &TrackDefinition| {
        source.tracks.iter().any(|(name, recording)| {
            is_alias(&old.name, name, old) && !is_same_content(old, &recording.description)
        })
    };
    // A detached cursor can come from an earlier source on the same timeline, with another ladder.
    let is_assigned = |name: &str, id, is_attached| {
        let cursor = publication.and_then(|publication| publication.cursors.get(&id));
        cursor.is_some_and(|cursor| {
            let published_us = source.tracks[name].published_until_us;
            (cursor.source_track.as_str(), cursor.is_attached) == (name, is_attached)
                && (cursor.is_attached || published_us == Some(cursor.last.last_sample.time_us))
        })
    };
    let is_match = |rank, name: &str, new: &TrackDefinition, id: TrackId| {
        let old = &tracks[usize::from(id)];
        let has_same_format = (&old.resolution, &old.language) == (&new.resolution, &new.language);
        let is_moved = || {
            is_same_content(old, new)
                && (has_shifted(name)
                    || has_shifted(&old.name)
                    || is_renumbered(name, new)
                    || is_stale_alias(old))
        };
        match rank {
            0 | 1 => is_assigned(name, id, rank == 0) && is_same_codec(old, new),
            2 => old.name == name && is_same_content(old, new) && !is_renumbered(name, new),
            3 => {
                is_moved()
                    && has_same_format
                    && [has_same_roles, has_same_channels]
                        .into_iter()
                        .all(|is_equal| is_equal(old, new) || !is_identified_by(is_equal, new))
            }
            4 => is_moved() && has_same_format,
            5 => old.name == name && is_same_content(old, new),
            6 => is_alias(&old.name, name, new) && is_same_content(old, new),
            // One of the two states no language.
            _ => new.kind == TrackKind::Audio && is_moved(),
        }
    };
    let mut recordings = Vec::from_iter(&source.tracks);
    recordings.sort_by_key(|(name, _)| name.len());
    let (mut targets, mut unused) = (
        BTreeMap::new(),
        Vec::from_iter(stream.definition.track_ids()),
    );
    for rank in 0..8 {
        for &(name, recording) in &recordings {
            if !targets.contains_key(name.as_str())
                && let Some(index) =
                    (unused.iter()).position(|&id| is_match(rank, name, &recording.description, id))
            {
                targets.insert(name.as_str(), Target::Existing(unused.remove(index)));
            }
        }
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

fn has_same_roles(old: &TrackDefinition, new: &TrackDefinition) -> bool {
    list_special_roles(old).eq(list_special_roles(new))
}

fn has_same_channels(old: &TrackDefinition, new: &TrackDefinition) -> bool {
    old.channels == new.channels
}

/// Whether the audio track `new` states other roles. Its MPD may not have arrived yet.
fn states_other_roles(old: &TrackDefinition, new: &TrackDefinition) -> bool {
    new.kind == TrackKind::Audio && !new.roles.is_empty() && !has_same_roles(old, new)
}

/// Whether `is_equal` gives each track of the shorter list its own counterpart in the other.
/// If not, a track has changed the compared property, which therefore identifies no track.
fn can_pair_tracks(
    mut old_tracks: Vec<&TrackDefinition>,
    mut new_tracks: Vec<&TrackDefinition>,
    is_equal: fn(&TrackDefinition, &TrackDefinition) -> bool,
) -> bool {
    new_tracks.retain(|new| {
        let index = old_tracks.iter().position(|old| is_equal(old, new));
        index.map(|index| old_tracks.swap_remove(index)).is_none()
    });
    old_tracks.is_empty() || new_tracks.is_empty()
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
        let has_roles = tracks
            .iter()
            .any(|old| old.kind == TrackKind::Audio && list_special_roles(old).next().is_some());
        let is_undecided = |(track, (name, recording)): (TrackId, (&str, &Recording))| {
            let (old, new) = (&tracks[usize::from(track)], &recording.description);
            let ends = recording.parts.front().zip(recording.parts.back());
            let timeout_us = self.inputs.get_timeout_us(source, source);
            new.kind == TrackKind::Audio
                && ((new.language.is_none() && old.language.is_some())
                    || (has_roles && new.roles.is_empty() && old.name != name))
                && ends.is_some_and(|(first, last)| {
                    last.arrived_at_us - first.arrived_at_us < MAX_MANIFEST_DELAY_US
                        && !(self.inputs).has_waited(source, last.arrived_at_us, timeout_us)
                })
        };
        source.is_unpublished()
            && (self.list_mapped_tracks(source, None).into_iter()).any(is_undecided)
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
        if new.roles.is_empty() {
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
        let duration_us = recording.parts.back()?.end_us - recording.parts.front()?.start_us;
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
