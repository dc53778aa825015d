//! Selects the tracks of a multivariant playlist, and arranges its audio into rendition groups.

use livetier_timeline::{Role, StreamDefinition, TrackDefinition, TrackId, TrackKind};

use crate::{Span, StreamListing};

/// A track of a multivariant playlist.
#[derive(Clone, Copy)]
pub(crate) struct OfferedTrack<'a> {
    pub id: TrackId,
    pub track: &'a TrackDefinition,
    pub is_dead: bool,
}

/// The audio tracks that have one codec. A player skips a variant that names a codec which it lacks.
pub(crate) struct Group<'a> {
    pub id: String,
    pub renditions: Vec<Rendition<'a>>,
}

/// The encodings of one content in several groups have the same name and flags.
pub(crate) struct Rendition<'a> {
    pub id: TrackId,
    pub track: &'a TrackDefinition,
    pub name: String,
    pub is_default: bool,
    pub is_autoselected: bool,
}

/// Returns the one of `tracks` that plays unless the viewer prefers another audio track.
pub(crate) fn find_default_track<'a>(
    tracks: impl Iterator<Item = (TrackId, &'a TrackDefinition)>,
) -> Option<TrackId> {
    let candidates = tracks.filter(|(_, track)| track.kind == TrackKind::Audio);
    candidates
        .min_by_key(|(_, track)| track.get_default_rank())
        .map(|(id, _)| id)
}

/// Returns the audio and video that a multivariant playlist with `span` offers, in the order of the definition.
///
/// A viewer who rewinds or replays needs the earlier media of a dead track, and a live viewer cannot
/// play it. Variants keep their video even if it is all dead, because a player never adds it later.
pub(crate) fn list_offered_tracks(stream: &StreamListing, span: Span) -> Vec<OfferedTrack<'_>> {
    let definition = &*stream.definition;
    let is_dead = |id: TrackId| match span {
        Span::Clip(clip) => stream.is_dead_in_clip(id, clip),
        _ => stream.tracks[usize::from(id)].is_dead(),
    };
    let is_playable = |id| match span {
        Span::Clip(clip) => stream.has_media_in_clip(id, clip) && !stream.is_superseded(id, clip),
        _ => !is_dead(id) || span == Span::Dvr || stream.ended,
    };
    let has_video = iter_tracks(definition, TrackKind::Video).next().is_some();
    let variant_kind = if has_video {
        TrackKind::Video
    } else {
        TrackKind::Audio
    };
    let has_variant = iter_tracks(definition, variant_kind).any(|(id, _)| is_playable(id));
    let tracks = definition.track_ids().zip(&definition.tracks);
    tracks
        .filter(|(_, track)| track.kind != TrackKind::Text)
        .map(|(id, track)| OfferedTrack {
            id,
            track,
            is_dead: is_dead(id),
        })
        .filter(|offered| {
            is_playable(offered.id) || (offered.track.kind == variant_kind && !has_variant)
        })
        .collect()
}

/// Returns the groups, the default track's first. A dead track is the default only if all are dead.
pub(crate) fn find_groups<'a>(offered_tracks: &[OfferedTrack<'a>]) -> Vec<Group<'a>> {
    let mut tracks = offered_tracks.to_vec();
    tracks.retain(|offered| offered.track.kind == TrackKind::Audio);
    let default = (tracks.iter())
        .min_by_key(|offered| (offered.is_dead, offered.track.get_default_rank()))
        .map(|offered| offered.id);
    tracks.sort_by_key(|offered| (Some(offered.id) != default, offered.is_dead));
    let mut groups: Vec<Group> = Vec::new();
    for offered in tracks {
        let OfferedTrack { id, track, .. } = offered;
        let has_codec = |group: &Group| group.renditions[0].track.codecs == track.codecs;
        let index = groups.iter().position(has_codec).unwrap_or(groups.len());
        let rendition = create_rendition(&groups, index, offered, Some(id) == default);
        match groups.get_mut(index) {
            Some(group) => group.renditions.push(rendition),
            None => groups.push(Group {
                id: if index == 0 {
                    "audio".into()
                } else {
                    format!("audio{}", index + 1)
                },
                renditions: vec![rendition],
            }),
        }
    }
    groups
}

/// Returns the `CHARACTERISTICS` attribute that the roles of `track` imply.
pub(crate) fn get_characteristics(track: &TrackDefinition) -> Option<&'static str> {
    (track.roles.contains(&Role::Description)).then_some("public.accessibility.describes-video")
}

pub(crate) fn iter_tracks(
    definition: &StreamDefinition,
    kind: TrackKind,
) -> impl Iterator<Item = (TrackId, &TrackDefinition)> {
    definition
        .track_ids()
        .zip(&definition.tracks)
        .filter(move |(_, track)| track.kind == kind)
}

/// Creates the rendition with which a track joins the group with `index`, which may not exist yet.
fn create_rendition<'a>(
    groups: &[Group],
    index: usize,
    OfferedTrack { id, track, is_dead }: OfferedTrack<'a>,
    is_default: bool,
) -> Rendition<'a> {
    let members = groups.get(index).map_or(&[][..], |group| &group.renditions);
    let all_renditions = || groups.iter().flat_map(|group| &group.renditions);
    let is_counterpart = |other: &&Rendition| {
        has_same_content(other.track, track)
            && (track.label.is_none() || track.label == other.track.label)
            && members.iter().all(|member| member.name != other.name)
    };
    if let Some(other) = all_renditions().find(is_counterpart) {
        return Rendition {
            id,
            track,
            name: other.name.clone(),
            is_default: other.is_default,
            is_autoselected: other.is_autoselected,
        };
    }
    // Renditions that are selected automatically must differ in what they are selected by.
    let get_criteria =
        |track: &TrackDefinition| (track.language.clone(), get_characteristics(track));
    let is_distinct = members
        .iter()
        .all(|member| !member.is_autoselected || get_criteria(member.track) != get_criteria(track));
    let is_autoselected =
        is_default || (is_distinct && !is_dead && !track.roles.contains(&Role::Commentary));
    Rendition {
        id,
        track,
        name: format_rendition_name(track, |name| {
            all_renditions().any(|other| other.name == name)
        }),
        is_default,
        is_autoselected,
    }
}

/// Returns the `NAME` of a rendition: the track's label, or else its name.
///
/// A quoted string has no escapes, so a quotation mark becomes a typographic one. A word joiner keeps
/// players from reading `{$` as a variable, which hls.js would refuse as undefined.
pub(crate) fn format_rendition_name(
    track: &TrackDefinition,
    is_taken: impl Fn(&str) -> bool,
) -> String {
    let label = track.label.as_ref().unwrap_or(&track.name);
    let mut name = label.replace('"', "\u{201d}").replace("{$", "{\u{2060}$");
    while is_taken(&name) {
        name = format!("{name} ({})", track.name);
    }
    name
}

pub(crate) fn has_same_content(first: &TrackDefinition, second: &TrackDefinition) -> bool {
    fn iter_special_roles(track: &TrackDefinition) -> impl Iterator<Item = &Role> {
        track
            .roles
            .iter()
            .filter(|role| !matches!(role, Role::Main))
    }
    first.language == second.language && iter_special_roles(first).eq(iter_special_roles(second))
}
