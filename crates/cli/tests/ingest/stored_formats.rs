//! Data directories that releases 0.1.0 and 0.2.0 wrote. `stored_formats/generate.sh` describes their content.

use std::{fs, mem::replace, path::Path, time::Duration};

use jiff::Timestamp;
use livetier_cluster::testing::TEST_TIMEOUT;
use livetier_harness::disk::copy_directory;

use crate::{
    fixture::{Fixture, GATEWAY},
    playback::{Rendition, fetch_playlist, list_rendition_urls},
};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored_formats");
const ORIGINS: [&str; 3] = ["origin-1", "origin-2", "origin-3"];

/// Gives the origins and the nodes `names` their saved data. The other nodes have none.
fn create_with_saved_data(release: &str, names: &[&str]) -> Fixture {
    let fixture = Fixture::create(|_| {});
    for name in ORIGINS.iter().chain(names) {
        let source = Path::new(DIRECTORY).join(release).join(name);
        copy_directory(&source, &fixture.node(name).data_dir).unwrap();
    }
    fixture
}

/// Returns the lines of `playlist` that the timeline determines. A date that follows from the
/// previous one is optional, and is left out.
fn list_timeline_lines(playlist: &str) -> Vec<&str> {
    let mut date = Timestamp::UNIX_EPOCH;
    let is_required = |line: &&str| match line.split_once(':').unwrap_or((line, "")) {
        ("#EXT-X-PROGRAM-DATE-TIME", text) => replace(&mut date, text.parse().unwrap()) != date,
        ("#EXTINF", text) => {
            date += Duration::from_secs_f64(text.trim_end_matches(',').parse().unwrap());
            true
        }
        (tag, _) => {
            !tag.starts_with('#')
                || ["SEQUENCE", "DISCONTINUITY", "MAP", "GAP"]
                    .iter()
                    .any(|word| tag.contains(word))
        }
    };
    playlist.lines().filter(is_required).collect()
}

fn assert_media(renditions: &[Rendition]) {
    let counts = renditions.iter().map(|rendition| rendition.segments.len());
    assert_eq!(Vec::from_iter(counts), [29, 29]);
    for (track, rendition) in renditions.iter().enumerate() {
        for segment in rendition.segments.iter().filter(|segment| !segment.is_gap) {
            let (msn, first_msn) = (segment.msn, if segment.msn < 14 { 0 } else { 14 });
            assert_eq!(segment.init, format!("v{track}/init/{first_msn};"));
            assert_eq!(segment.bytes, format!("v{track}/{msn}/0;v{track}/{msn}/1;"));
        }
    }
}

#[tokio::test]
async fn origins_replay_the_timeline_of_0_1_0() {
    assert_replayed_timeline("0.1.0", &ORIGINS).await;
}

/// The three logs end at different entries, and the longest has entries that were not committed.
#[tokio::test]
async fn origins_replay_the_timeline_of_0_2_0() {
    assert_replayed_timeline("0.2.0", &ORIGINS[..2]).await;
}

/// `complete_origins` have stored every part.
async fn assert_replayed_timeline(release: &str, complete_origins: &[&str]) {
    let fixture = create_with_saved_data(release, &[]);
    fixture.start_all(TEST_TIMEOUT).await.unwrap();
    assert_media(&fixture.download_stream("final").await);
    let urls = list_rendition_urls(fixture.client(), fixture.build_dvr_url("final")).await;
    for (track, url) in urls.into_iter().enumerate() {
        let expected = fs::read_to_string(format!("{DIRECTORY}/{release}/v{track}.m3u8")).unwrap();
        let playlist = fetch_playlist(fixture.client(), &url, "#EXT-X-ENDLIST").await;
        assert_eq!(
            list_timeline_lines(&playlist),
            list_timeline_lines(&expected)
        );
    }
    for name in complete_origins {
        let series = "livetier_origin_repaired_parts_total";
        assert_eq!(fixture.sum_metric(name, series).await, 0.0, "{name}");
        // No older release starts beside a part file of another version, whatever its log.
        let entries = fs::read_dir(fixture.node(name).data_dir.join("parts")).unwrap();
        let mut names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        assert!(names.any(|name| name.ends_with(".v3.parts")));
    }
}

#[tokio::test]
async fn shield_serves_stored_parts_that_no_origin_has() {
    let fixture = create_with_saved_data("0.2.0", &["shield-1"]);
    for name in ORIGINS {
        fs::remove_dir_all(fixture.node(name).data_dir.join("parts")).unwrap();
    }
    fixture.start_all(TEST_TIMEOUT).await.unwrap();
    assert_media(&fixture.download_stream("final").await);
}

#[tokio::test]
async fn gateway_publishes_its_spool_of_0_1_0() {
    assert_published_spool("0.1.0").await;
}

#[tokio::test]
async fn gateway_publishes_its_spool_of_0_2_0() {
    assert_published_spool("0.2.0").await;
}

async fn assert_published_spool(release: &str) {
    let fixture = create_with_saved_data(release, &[GATEWAY]);
    fixture.start_all(TEST_TIMEOUT).await.unwrap();
    let rendition = fixture.finish_stream("spooled").await.remove(0);
    assert!(rendition.list_discontinuities().is_empty());
    let mut file = rendition.segments[0].init.to_vec();
    file.extend(rendition.segments.iter().flat_map(|segment| &segment.bytes));
    assert!(file == include_bytes!("../../../media/cmaf/demo/audio.mp4"));
}
