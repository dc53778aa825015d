//! Compares what players were sent and told with what was published: P1, P2a to P2c, and P3a.

use std::collections::BTreeMap;

use livetier_history::{
    Delivery, Fingerprint, Listing, MediaKind, ObjectEvidence, ObjectKey, Position, Predicate,
    TrackId,
};

use super::{Context, Findings};
use crate::{
    Evidence,
    publication::{Part, Track, list_object_bodies},
    time::MILLISECOND,
};

/// Playlists round durations.
const DURATION_TOLERANCE_US: u64 = MILLISECOND;

pub fn check_content(context: &Context, findings: &mut Findings) {
    check_acknowledgements(context, findings);
    check_rendition_dates(context, findings);
    check_rendition_media_times(context, findings);
    // Only synthetic media states its scheduled time, and players verify every byte of it.
    let mut cohorts = context.evidence.history.cohorts.values();
    let is_self_verifying =
        cohorts.any(|cohort| cohort.lag_us.get_count() > cohort.unscheduled_parts);
    for (id, evidence) in &context.evidence.history.tracks {
        for (key, object) in &evidence.objects {
            check_agreement(id, *key, object, findings);
            if is_self_verifying && !context.evidence.publication.tracks.contains_key(id) {
                findings.count_checks(Predicate::P1a, count_deliveries(object));
            }
        }
        let Some(track) = context.evidence.publication.tracks.get(id) else {
            continue;
        };
        for (&key, object) in evidence
            .objects
            .iter()
            .filter(|(key, _)| is_recorded(track, **key))
        {
            for delivery in &object.deliveries {
                check_delivery(track, key, delivery, findings);
            }
            for listing in &object.listings {
                check_listing(context, track, key, listing, findings);
            }
        }
        for (&position, &time_us) in &evidence.first_ended_us {
            check_stream_end(track, position, time_us, findings);
        }
        for (&position, &time_us) in &evidence.first_reported_us {
            check_rendition_report(context, id, track, position, time_us, findings);
        }
    }
}

/// Returns the number of complete responses for `object`.
pub fn count_deliveries(object: &ObjectEvidence) -> u64 {
    object
        .deliveries
        .iter()
        .map(|delivery| delivery.count)
        .sum()
}

fn check_acknowledgements(context: &Context, findings: &mut Findings) {
    for (track, part) in context.evidence.publication.list_parts() {
        let Some(ack_us) = part.ack_us else { continue };
        findings.count_checks(Predicate::P1c, 1);
        let subject = || format!("{} part {} was acknowledged", track.name, part.position);
        if let [first, second, ..] = &part.acknowledged_bodies[..] {
            let message = format!("{} as {first} and as {second}", subject());
            findings.add_violation(Predicate::P1c, ack_us, message);
        }
        if let [first, second, ..] = &part.locations[..] {
            let message = format!("{} at {first} and at {second}", subject());
            findings.add_violation(Predicate::P2b, ack_us, message);
        }
    }
}

/// Compares the players of all threads and machines with each other.
fn check_agreement(id: &TrackId, key: ObjectKey, object: &ObjectEvidence, findings: &mut Findings) {
    let delivery_count = count_deliveries(object);
    findings.count_checks(Predicate::P1b, delivery_count);
    findings.count_checks(Predicate::P1c, delivery_count);
    findings.count_checks(Predicate::P2a, delivery_count);
    findings.count_checks(Predicate::P2b, object.listings.len() as u64);
    if let [first, second, ..] = &object.deliveries[..] {
        let message = format!(
            "{id} {key} was {} at {} and {} at {}",
            first.body, first.edge, second.body, second.edge
        );
        findings.add_violation(Predicate::P1c, second.first_end_us, message);
    }
    if let [first, second, ..] = &object.listings[..] {
        let message = format!("{id} {key} was listed in two ways:\n  {first:?}\n  {second:?}");
        findings.add_violation(Predicate::P2b, second.first_named_us, message);
    }
}

/// P1a ties each number to the published bytes, so their decode times are what viewers get.
fn check_rendition_media_times(context: &Context, findings: &mut Findings) {
    let mut starts = BTreeMap::new();
    let tracks = context.evidence.publication.tracks.iter();
    for (id, track) in tracks.filter(|(id, _)| id.kind == MediaKind::Video) {
        for part in track.parts.iter().filter(|part| part.position.part == 0) {
            let Some((start_us, ack_us)) = part.decode_time_us.zip(part.ack_us) else {
                continue;
            };
            findings.count_checks(Predicate::P2b, 1);
            let msn = part.position.msn;
            let (other_id, other_us) = *starts.entry((&id.stream, msn)).or_insert((id, start_us));
            let difference_us = start_us.abs_diff(other_us);
            if difference_us > Listing::DATE_TOLERANCE_US {
                let message = format!(
                    "the media times of segment {msn} in {other_id} and {id} differ by {difference_us} µs"
                );
                findings.add_violation(Predicate::P2b, ack_us, message);
            }
        }
    }
}

fn check_rendition_dates(context: &Context, findings: &mut Findings) {
    let mut dates = BTreeMap::new();
    let tracks = context.evidence.history.tracks.iter();
    for (id, evidence) in tracks.filter(|(id, _)| id.kind == MediaKind::Video) {
        for (key, object) in &evidence.objects {
            let (ObjectKey::Segment(msn), Some(listing)) = (key, object.listings.first()) else {
                continue;
            };
            let Some(date_us) = listing.date_us else {
                continue;
            };
            let (other_id, other_us) = *dates.entry((&id.stream, msn)).or_insert((id, date_us));
            let difference_us = date_us.abs_diff(other_us);
            if difference_us > Listing::DATE_TOLERANCE_US {
                let message = format!(
                    "the dates of {key} in {other_id} and {id} differ by {difference_us} µs"
                );
                findings.add_violation(Predicate::P2b, listing.first_named_us, message);
            }
        }
    }
}

fn check_delivery(track: &Track, key: ObjectKey, delivery: &Delivery, findings: &mut Findings) {
    findings.count_checks(Predicate::P1a, delivery.count);
    let expected = list_valid_bodies(track, key);
    if expected.contains(&delivery.body) {
        return;
    }
    let message = format!(
        "{} completed {} {key} as {}, {} times; published: {}",
        delivery.edge,
        track.name,
        delivery.body,
        delivery.count,
        expected
            .first()
            .map_or("nothing".into(), Fingerprint::to_string),
    );
    if expected.iter().map(|body| body.length).min() > Some(delivery.body.length) {
        findings.add_violation(Predicate::P1b, delivery.first_end_us, message.clone());
    }
    findings.add_violation(Predicate::P1a, delivery.first_end_us, message);
}

fn check_listing(
    context: &Context,
    track: &Track,
    key: ObjectKey,
    listing: &Listing,
    findings: &mut Findings,
) {
    if matches!(key, ObjectKey::Init(_)) {
        return;
    }
    findings.count_checks(Predicate::P3a, 1);
    let parts = find_parts(track, key);
    let mut report = |predicate, problem: String| {
        let message = format!("{} listed {} {key} {problem}", listing.edge, track.name);
        findings.add_violation(predicate, listing.first_named_us, message);
    };
    if listing.gap {
        if parts.iter().any(|part| part.ack_us.is_some()) {
            report(
                Predicate::P2a,
                "as a gap, although it was acknowledged".into(),
            );
        }
        return;
    }
    // An uncertain upload at the end of a segment may never have committed.
    let newest = parts
        .iter()
        .rfind(|part| part.ack_us.is_some())
        .or(parts.first());
    if !newest.is_some_and(|part| was_sent_by(context, part, listing.first_named_us)) {
        return report(Predicate::P3a, "before it was published".into());
    }
    let duration_us: u64 = parts.iter().map(|part| part.duration_us).sum();
    let is_certain = parts.iter().all(|part| part.ack_us.is_some());
    if is_certain && listing.duration_us.abs_diff(duration_us) > DURATION_TOLERANCE_US {
        report(
            Predicate::P2b,
            format!("with {} µs, not {duration_us} µs", listing.duration_us),
        );
    }
    if let (ObjectKey::Part(_), Some(location)) = (key, parts[0].locations.first())
        && *location != listing.path
    {
        report(
            Predicate::P2b,
            format!("as {}, not {location}", listing.path),
        );
    }
}

/// Checks a playlist with EXT-X-ENDLIST that names the parts before `next_position`.
fn check_stream_end(track: &Track, next_position: Position, time_us: u64, findings: &mut Findings) {
    let is_omitted = |part: &&Part| part.position >= next_position && part.ack_us.is_some();
    if let Some(part) = track.parts.iter().find(is_omitted) {
        let message = format!(
            "a playlist ended {} before part {}, which was acknowledged",
            track.name, part.position
        );
        findings.add_violation(Predicate::P2c, time_us, message);
    }
}

fn check_rendition_report(
    context: &Context,
    id: &TrackId,
    track: &Track,
    position: Position,
    time_us: u64,
    findings: &mut Findings,
) {
    findings.count_checks(Predicate::P3a, 1);
    let was_sent = |part: &Part| was_sent_by(context, part, time_us);
    let is_published = match track.find_segment(position.msn).last() {
        None => may_be_gap(context, id, position.msn, time_us),
        Some(last_part) if position.part == Position::LAST_PART => was_sent(last_part),
        Some(_) => track.find_part(position).is_some_and(was_sent),
    };
    if !is_published {
        let message = format!(
            "a rendition report named {} part {position} before it was published",
            track.name
        );
        findings.add_violation(Predicate::P3a, time_us, message);
    }
}

/// Whether segment `msn`, which has no upload, may be a declared gap at `time_us` or precede the record.
fn may_be_gap(context: &Context, id: &TrackId, msn: u64, time_us: u64) -> bool {
    let Evidence {
        publication,
        history,
        ..
    } = context.evidence;
    let mut tracks = publication
        .tracks
        .iter()
        .filter(|(other, _)| other.stream == id.stream);
    tracks.any(|(other, track)| {
        let object = history
            .tracks
            .get(other)
            .and_then(|evidence| evidence.objects.get(&ObjectKey::Segment(msn)));
        let later_parts =
            &track.parts[track.parts.partition_point(|part| part.position.msn < msn)..];
        // The origin declares a gap before the upload that follows it.
        later_parts
            .first()
            .is_some_and(|part| other == id || was_sent_by(context, part, time_us))
            || object.is_some_and(|object| object.listings.iter().any(|listing| listing.gap))
    })
}

/// A viewer may learn of a commit before the publisher does, so the bound is the upload's last byte.
fn was_sent_by(context: &Context, part: &Part, time_us: u64) -> bool {
    part.fully_sent_us
        .is_some_and(|sent_us| sent_us <= time_us + context.clock_error_us)
}

fn is_recorded(track: &Track, key: ObjectKey) -> bool {
    match key {
        ObjectKey::Init(_) => !track.init_sections.is_empty(),
        ObjectKey::Segment(msn) | ObjectKey::Part(Position { msn, .. }) => {
            track.covers_segment(msn)
        }
    }
}

/// Returns the parts that make up the object `key`.
pub fn find_parts(track: &Track, key: ObjectKey) -> &[Part] {
    match key {
        ObjectKey::Init(_) => &[],
        ObjectKey::Segment(msn) => track.find_segment(msn),
        ObjectKey::Part(position) => track.find_part(position).map_or(&[], std::slice::from_ref),
    }
}

fn list_valid_bodies(track: &Track, key: ObjectKey) -> Vec<Fingerprint> {
    if matches!(key, ObjectKey::Init(_)) {
        return track.init_sections.clone();
    }
    list_object_bodies(find_parts(track, key))
}
