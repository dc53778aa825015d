//! Arranges audio tracks into the rendition groups of HLS.

use livetier_timeline::{Role, StreamDefinition, TrackDefinition, TrackId, TrackKind};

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
    let get_rank = |track: &TrackDefinition| {
        let is_special = |role: &Role| !matches!(role, Role::Main | Role::Alternate | Role::Dub);
        (
            !track.default,
            track.roles.iter().any(is_special),
            !track.roles.contains(&Role::Main),
            !track.roles.is_empty(),
        )
    };
    candidates
        .min_by_key(|(_, track)| get_rank(track))
        .map(|(id, _)| id)
}

/// Returns the groups, the default track's first.
pub(crate) fn find_groups(definition: &StreamDefinition) -> Vec<Group<'_>> {
    let default = find_default_track(iter_tracks(definition, TrackKind::Audio));
    let mut tracks: Vec<_> = iter_tracks(definition, TrackKind::Audio).collect();
    tracks.sort_by_key(|&(id, _)| Some(id) != default);
    let mut groups: Vec<Group> = Vec::new();
    for (id, track) in tracks {
        let has_codec = |group: &Group| group.renditions[0].track.codecs == track.codecs;
        let index = groups.iter().position(has_codec).unwrap_or(groups.len());
        let rendition = create_rendition(&groups, index, id, track, Some(id) == default);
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

/// Creates the rendition with which `track` joins the group with `index`, which may not exist yet.
fn create_rendition<'a>(
    groups: &[Group],
    index: usize,
    id: TrackId,
    track: &'a TrackDefinition,
    is_default: bool,
) -> Rendition<'a> {
    let members = groups.get(index).map_or(&[][..], |group| &group.renditions);
    let all_renditions = || groups.iter().flat_map(|group| &group.renditions);
    let is_counterpart = |other: &&Rendition| {
        has_same_content(other.track, track)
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
    let is_autoselected = is_default || (is_distinct && !track.roles.contains(&Role::Commentary));
    Rendition {
        id,
        track,
        name: track.name.clone(),
        is_default,
        is_autoselected,
    }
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
