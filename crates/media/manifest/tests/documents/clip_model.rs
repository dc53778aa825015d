//! Clips against a model, on seeded random timelines with gaps, dead and added tracks, and dates that step.

use std::{collections::BTreeSet, ops::Range};

use livetier_manifest::{
    ClipError, Delivery, Encoding, Span, StreamListing, TimeRange, render_multivariant_playlist,
};
use livetier_timeline::TrackId;
use proptest::{prelude::*, test_runner::RngSeed};

use crate::{
    dash_parser::parse_periods,
    fixture::{Fixture, START_DATE_US, create_request},
};

/// The last one is added later.
const TRACK_NAMES: [&str; 4] = ["v0", "a0", "a1", "v1"];
const FIRST_MSN: u64 = 100;
const SEGMENT_MS: i64 = 2000;

/// Consecutive segments in which the same tracks have media.
#[derive(Clone, Debug)]
struct Stretch {
    /// A discontinuity precedes it, at which the dates step by this much.
    date_step_ms: Option<i64>,
    has_media: [bool; 4],
    segment_count: usize,
}

struct ModelSegment {
    date_ms: i64,
    track_names: Vec<&'static str>,
}

impl ModelSegment {
    fn has_kind(&self, prefix: char) -> bool {
        self.track_names.iter().any(|name| name.starts_with(prefix))
    }
}

fn generate_stretch() -> impl Strategy<Value = Stretch> {
    let date_step_ms = prop::option::weighted(0.4, (-12..12i64).prop_map(|step| 1000 * step));
    let has_media = prop::array::uniform4(prop::bool::weighted(0.7));
    let has_media = has_media.prop_filter("no track", |flags| flags[..3].contains(&true));
    (date_step_ms, has_media, 1..6usize).prop_map(|(date_step_ms, has_media, segment_count)| {
        Stretch {
            date_step_ms,
            has_media,
            segment_count,
        }
    })
}

/// Returns the listing of the ended stream and its model. All other tracks have the first segment.
fn publish_stream(stretches: &[Stretch], added_index: usize) -> (StreamListing, Vec<ModelSegment>) {
    let mut fixture = Fixture::new(&TRACK_NAMES[..3], 7200);
    fixture.publish_segments(&TRACK_NAMES[..3], 1);
    let mut model = vec![ModelSegment {
        date_ms: 0,
        track_names: TRACK_NAMES[..3].into(),
    }];
    for (index, stretch) in stretches.iter().enumerate() {
        if index == added_index {
            fixture.add_track(TRACK_NAMES[3]);
        }
        let tracks = TRACK_NAMES.into_iter().zip(stretch.has_media);
        let tracks = tracks.take(3 + usize::from(index >= added_index));
        let list_names = |flag| {
            Vec::from_iter(
                tracks
                    .clone()
                    .filter(|track| track.1 == flag)
                    .map(|track| track.0),
            )
        };
        let mut date_ms = model.last().unwrap().date_ms + SEGMENT_MS;
        if let Some(step_ms) = stretch.date_step_ms {
            date_ms += step_ms;
            fixture.insert_discontinuity();
            fixture.next_date_us = Some(START_DATE_US + 1000 * date_ms);
        }
        for _ in 0..stretch.segment_count {
            let track_names = list_names(true);
            fixture.publish_segments(&track_names, 1);
            model.push(ModelSegment {
                date_ms,
                track_names,
            });
            date_ms += SEGMENT_MS;
            for name in list_names(false) {
                fixture.insert_gaps(name, FIRST_MSN + model.len() as u64);
            }
            fixture.extend_listing(0);
        }
    }
    fixture.end_stream();
    (fixture.extend_listing(0), model)
}

/// Returns the indices that docs/start-over.md promises for `range_ms`.
fn select_segments(model: &[ModelSegment], range_ms: &Range<i64>) -> Option<Range<usize>> {
    let first = (model.iter()).position(|segment| segment.date_ms + SEGMENT_MS > range_ms.start)?;
    let iter_begun =
        |index| (index..model.len()).take_while(|&index| model[index].date_ms < range_ms.end);
    let first = (iter_begun(first).find(|&index| model[index].has_kind('v')))
        .or(iter_begun(first).next())?;
    let last = iter_begun(first).find(|&index| model[index].date_ms + SEGMENT_MS >= range_ms.end);
    Some(first..last.or(iter_begun(first).last())? + 1)
}

fn check_clip(listing: &StreamListing, model: &[ModelSegment], range_ms: Range<i64>) {
    let result = listing.resolve_clip(TimeRange {
        start_us: START_DATE_US + 1000 * range_ms.start,
        end_us: Some(START_DATE_US + 1000 * range_ms.end),
    });
    let Some(indices) = select_segments(model, &range_ms) else {
        return assert_eq!(result, Err(ClipError::NoMedia));
    };
    let (clip, segments) = (result.unwrap(), &model[indices.clone()]);
    let msns = FIRST_MSN + indices.start as u64..FIRST_MSN + indices.end as u64;
    assert_eq!(
        clip.to_string(),
        format!("clip-{}-{}", msns.start, msns.end)
    );
    let expected = BTreeSet::from_iter((msns.clone().zip(segments)).flat_map(|(msn, segment)| {
        (segment.track_names.iter()).map(move |name| (name.to_string(), msn))
    }));

    let delivery = Delivery::Direct {
        base_url: String::new(),
    };
    let multivariant = render_multivariant_playlist(listing, Span::Clip(clip), &delivery);
    let mut hls_segments = BTreeSet::new();
    for (index, name) in TRACK_NAMES.into_iter().enumerate() {
        let has_media = expected.iter().any(|(other, _)| other == name);
        // A playlist without any video keeps its variants.
        let is_optional =
            name.starts_with('v') && !segments.iter().any(|segment| segment.has_kind('v'));
        let is_offered = multivariant.contains(&format!("/{name}/"));
        assert!(
            is_offered == has_media || is_optional,
            "{name}: {multivariant}"
        );
        if !has_media {
            continue;
        }
        let request = create_request(Span::Clip(clip), false);
        let document =
            listing.get_playlist(listing.find_extent(TrackId(index as u8), request).unwrap());
        let text = String::from_utf8(document.to_chunks(Encoding::Identity).concat()).unwrap();
        assert!(text.ends_with("#EXT-X-ENDLIST\n"), "{text}");
        let entries = Vec::from_iter(
            text.split_terminator(".m4s\n")
                .filter(|entry| entry.contains("#EXTINF")),
        );
        assert_eq!(entries.len(), segments.len(), "{text}");
        for (msn, entry) in msns.clone().zip(entries) {
            let (directory, file) = entry.rsplit_once(['\n', '/']).unwrap();
            assert_eq!(file, format!("s{msn}"), "{text}");
            match directory.lines().last().unwrap().strip_prefix("../") {
                Some(other) => assert!(expected.contains(&(other.into(), msn)), "{text}"),
                None if entry.contains("#EXT-X-GAP") => {}
                None => drop(hls_segments.insert((name.to_owned(), msn))),
            }
        }
    }
    assert_eq!(hls_segments, expected);

    let periods = parse_periods(&listing.get_clip_listing(clip), false).unwrap();
    let representations = periods.iter().flat_map(|period| &period.representations);
    let mut dash_segments = BTreeSet::new();
    for representation in representations {
        for segment in &representation.segments {
            assert!(dash_segments.insert((representation.id.clone(), segment.msn)));
        }
    }
    assert!(dash_segments.is_subset(&expected), "{dash_segments:?}");
    // DASH may leave out a start at which browsers cannot play.
    let playable =
        (msns.zip(segments)).find(|(_, segment)| segment.has_kind('v') && segment.has_kind('a'));
    let has_kind = |prefix| segments.iter().any(|segment| segment.has_kind(prefix));
    let playable_msn = match has_kind('v') && has_kind('a') {
        true => playable.map_or(u64::MAX, |(msn, _)| msn),
        false => 0,
    };
    let missing = Vec::from_iter(expected.difference(&dash_segments));
    assert!(
        missing.iter().all(|(_, msn)| *msn < playable_msn),
        "{missing:?}"
    );
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 300, ..Default::default() })]

    #[test]
    fn clip_has_the_segments_of_the_model_in_both_formats(
        stretches in prop::collection::vec(generate_stretch(), 1..8),
        added_index in 0..8usize,
        ranges in prop::collection::vec((-8..90i64, 1..60i64), 12),
    ) {
        let (listing, model) = publish_stream(&stretches, added_index);
        for (start, length) in ranges {
            check_clip(&listing, &model, 500 * start..500 * (start + length));
        }
    }
}
