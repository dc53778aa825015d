//! The adaptation sets and representations of a period.

use livetier_timeline::{TrackDefinition, TrackKind};

use super::{
    forecast::Recovery,
    periods::{Period, TrackRun},
    template::write_segment_template,
};
use crate::StreamListing;

pub(super) fn write_adaptation_sets(
    text: &mut String,
    stream: &StreamListing,
    period: &Period,
    recovery: Recovery,
) {
    let mut sets: Vec<Vec<&TrackRun>> = Vec::new();
    for run in &period.tracks {
        match sets
            .iter_mut()
            .find(|set| can_switch(set[0].definition, run.definition))
        {
            Some(set) => set.push(run),
            None => sets.push(vec![run]),
        }
    }
    for set in sets {
        write_set_start(text, set[0]);
        for run in set {
            write_representation_start(text, run.definition);
            write_segment_template(text, stream, period, run, recovery);
            text.push_str("   </Representation>\n");
        }
        text.push_str("  </AdaptationSet>\n");
    }
}

fn write_set_start(text: &mut String, run: &TrackRun) {
    let kind = match run.definition.kind {
        TrackKind::Video => "video",
        TrackKind::Audio => "audio",
    };
    append!(
        text,
        "  <AdaptationSet id=\"{}\" contentType=\"{kind}\" mimeType=\"{kind}/mp4\" \
         segmentAlignment=\"true\" startWithSAP=\"1\"",
        run.id.0
    );
    if let Some(language) = &run.definition.language {
        append!(text, " lang=\"{language}\"");
    }
    text.push_str(">\n");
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

/// Whether two tracks belong in one adaptation set.
fn can_switch(first: &TrackDefinition, second: &TrackDefinition) -> bool {
    first.kind == second.kind
        && first.language == second.language
        && first.codecs.split('.').next() == second.codecs.split('.').next()
}
