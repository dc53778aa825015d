//! The adaptation sets and representations of a period.

use std::sync::Arc;

use livetier_timeline::{Role, TrackDefinition, TrackKind, VideoRange};

use super::{
    events::write_inband_event_streams,
    forecast::Recovery,
    latency::write_latency_signalling,
    periods::{Period, TrackRun},
    template::write_segment_template,
    text::list_text_runs,
};
use crate::{StreamListing, document::Fragment, format::XmlText, renditions::find_default_track};

/// The result is `fragments`, followed by `text`.
pub(super) fn write_adaptation_sets(
    fragments: &mut Vec<Arc<Fragment>>,
    text: &mut String,
    stream: &StreamListing,
    period: &Period,
    recovery: Recovery,
) {
    let mut sets: Vec<Vec<&TrackRun>> = Vec::new();
    let text_runs = list_text_runs(stream, period);
    for run in period.tracks.iter().chain(&text_runs) {
        match sets
            .iter_mut()
            .find(|set| can_switch(set[0].definition, run.definition) && has_same_key(set[0], run))
        {
            Some(set) => set.push(run),
            None => sets.push(vec![run]),
        }
    }
    let default_id = find_default_track(period.tracks.iter().map(|run| (run.id, run.definition)));
    for set in &sets {
        write_set_start(
            text,
            (stream, period),
            set[0],
            set.iter()
                .any(|run| Some(run.id) == default_id || is_default_text(run.definition)),
            &sets,
        );
        for run in set {
            write_representation_start(text, run.definition);
            // Shaka alone does not ignore a representation with an unknown essential property.
            if run.is_placeholder {
                text.push_str(
                    "    <EssentialProperty schemeIdUri=\"urn:livetier:placeholder\"/>\n",
                );
            }
            write_inband_event_streams(text, &stream.definition.tracks[usize::from(run.id)]);
            write_segment_template(fragments, text, stream, period, run, recovery);
            text.push_str("   </Representation>\n");
        }
        text.push_str("  </AdaptationSet>\n");
    }
}

/// The schema fixes the order of the elements.
fn write_set_start(
    text: &mut String,
    (stream, period): (&StreamListing, &Period),
    run: &TrackRun,
    is_default: bool,
    sets: &[Vec<&TrackRun>],
) {
    let (kind, media_type) = match run.definition.kind {
        TrackKind::Video => ("video", "video"),
        TrackKind::Audio => ("audio", "audio"),
        TrackKind::Text => ("text", "application"),
    };
    // Type 3 allows leading pictures that depend on the previous segment.
    let has_open_gop = run.definition.kind == TrackKind::Video
        && stream.definition.tracks.iter().any(|track| track.open_gop);
    let access_point_type = if has_open_gop { 3 } else { 1 };
    append!(
        text,
        "  <AdaptationSet id=\"{}\" contentType=\"{kind}\" mimeType=\"{media_type}/mp4\" \
         segmentAlignment=\"true\" startWithSAP=\"{access_point_type}\"",
        run.id.0
    );
    if let Some(language) = &run.definition.language {
        append!(text, " lang=\"{language}\"");
    }
    if is_default {
        text.push_str(" selectionPriority=\"2\"");
    }
    text.push_str(">\n");
    (run.listing.keys).write_content_protection(text, run.init, run.msns.clone());
    write_set_switching(text, run, sets);
    write_video_range(text, run.definition);
    if let Some(label) = &run.definition.label {
        append!(text, "   <Label>{}</Label>\n", XmlText(label));
    }
    if run.definition.kind != TrackKind::Text {
        write_latency_signalling(text, stream, period);
    }
    write_accessibility(text, run.definition);
    let roles = &run.definition.roles;
    let implied_role = (is_default && roles.is_empty()).then_some(Role::Main);
    let text_role =
        (run.definition.kind == TrackKind::Text && roles.is_empty()).then_some(Role::Subtitle);
    for role in roles.iter().chain(&implied_role).chain(&text_role) {
        let name = serde_json::json!(role);
        write_descriptor(
            text,
            "Role",
            "urn:mpeg:dash:role:2011",
            name.as_str().unwrap_or_default(),
        );
    }
}

/// Lets players switch between the set that begins with `run` and those that differ only in their key.
fn write_set_switching(text: &mut String, run: &TrackRun, sets: &[Vec<&TrackRun>]) {
    let others = (sets.iter().map(|set| set[0]))
        .filter(|other| other.id != run.id && can_switch(other.definition, run.definition));
    let ids = Vec::from_iter(others.map(|other| other.id.0.to_string()));
    if !ids.is_empty() {
        let scheme = "urn:mpeg:dash:adaptation-set-switching:2016";
        write_descriptor(text, "SupplementalProperty", scheme, &ids.join(","));
    }
}

fn is_default_text(track: &TrackDefinition) -> bool {
    track.kind == TrackKind::Text && track.default
}

/// The values are those of ITU-T H.273 for BT.2100.
fn write_video_range(text: &mut String, track: &TrackDefinition) {
    let transfer = match track.video_range.unwrap_or_default() {
        VideoRange::Sdr => return,
        VideoRange::Pq => "16",
        VideoRange::Hlg => "18",
    };
    write_descriptor(
        text,
        "SupplementalProperty",
        "urn:mpeg:mpegB:cicp:TransferCharacteristics",
        transfer,
    );
}

fn write_accessibility(text: &mut String, track: &TrackDefinition) {
    let (mut channels, mut services) = (Vec::new(), Vec::new());
    for caption in &track.captions {
        let language = caption.language.as_deref().unwrap_or("und");
        match caption.instream_id.strip_prefix("SERVICE") {
            Some(number) => services.push(format!("{number}=lang:{language}")),
            None => channels.push(format!("{}={language}", caption.instream_id)),
        }
    }
    for (scheme, values) in [
        ("urn:scte:dash:cc:cea-608:2015", channels),
        ("urn:scte:dash:cc:cea-708:2015", services),
    ] {
        if !values.is_empty() {
            write_descriptor(text, "Accessibility", scheme, &values.join(";"));
        }
    }
    if track.roles.contains(&Role::Description) {
        write_descriptor(
            text,
            "Accessibility",
            "urn:tva:metadata:cs:AudioPurposeCS:2007",
            "1",
        );
    }
}

fn write_descriptor(text: &mut String, element: &str, scheme: &str, value: &str) {
    append!(
        text,
        "   <{element} schemeIdUri=\"{scheme}\" value=\"{value}\"/>\n"
    );
}

fn write_representation_start(text: &mut String, track: &TrackDefinition) {
    append!(
        text,
        "   <Representation id=\"{}\" bandwidth=\"{}\" codecs=\"{}\"",
        track.name,
        track.bandwidth,
        track.codecs
    );
    if let Some((width, height)) = track.parse_resolution() {
        append!(text, " width=\"{width}\" height=\"{height}\"");
    }
    if let Some(frame_rate) = track.frame_rate {
        append!(text, " frameRate=\"{:.0}/1000\"", frame_rate * 1000.0);
    }
    text.push_str(">\n");
    if let Some(channels) = track.channels {
        append!(
            text,
            "    <AudioChannelConfiguration \
             schemeIdUri=\"urn:mpeg:dash:23003:3:audio_channel_configuration:2011\" value=\"{channels}\"/>\n"
        );
    }
}

/// An adaptation set has one `ContentProtection` description.
fn has_same_key(first: &TrackRun, second: &TrackRun) -> bool {
    let [first, second] = [first, second].map(|run| {
        let encryption = run.listing.keys.find_encryption(run.init)?;
        Some((
            encryption.scheme,
            encryption.default_key_id,
            &encryption.pssh,
        ))
    });
    first == second
}

/// Whether a player may switch between two tracks.
fn can_switch(first: &TrackDefinition, second: &TrackDefinition) -> bool {
    first.kind == second.kind
        && first.kind != TrackKind::Text
        && (first.kind == TrackKind::Video || first.label == second.label)
        && first.language == second.language
        && first.roles == second.roles
        && first.channels == second.channels
        && first.video_range.unwrap_or_default() == second.video_range.unwrap_or_default()
        && first.codecs.split('.').next() == second.codecs.split('.').next()
}
