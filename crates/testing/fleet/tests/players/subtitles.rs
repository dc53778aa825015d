//! Subtitle renditions, which the scripted server has as track 3.

use std::time::Duration;

use livetier_fleet::Group;
use livetier_history::{MediaKind, Predicate};

use crate::predicates::assert_proof;
use crate::server::{AlterReply, Call, Kind, Reply, Server};
use crate::stream::Stream;
use crate::{create_config, create_group, play_until, play_without_violations};

const TRACK: u8 = 3;

fn start_server(
    name: &str,
    stream: Stream,
    label: &'static str,
    alter_reply: impl AlterReply,
) -> Server {
    Server::start(name, stream, move |call: &Call, reply: &mut Reply| {
        if call.kind == Kind::Multivariant {
            reply.replace_text(",AUDIO=", ",SUBTITLES=\"text\",AUDIO=");
            let tag = format!(
                "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"text\",NAME=\"{label}\",URI=\"{TRACK}/media.m3u8\"\n"
            );
            reply.body.extend(tag.bytes());
        }
        alter_reply(call, reply);
    })
}

fn create_subtitled_group() -> Group {
    Group {
        subtitle_share: 1.0,
        ramp_s: 2.0,
        ..create_group(10)
    }
}

#[test]
fn subtitles_are_verified_but_playback_does_not_wait_for_them() {
    let server = start_server("edge", Stream::new(), "English", |call, reply| {
        if call.track == TRACK && (call.is_part() || call.is_segment()) {
            reply.delay = Duration::from_millis(400);
        }
    });
    let config = create_config(&[&server], create_subtitled_group());
    let (history, audience) = play_without_violations(&config, |_| {
        server.count_calls(|call| call.track == TRACK && call.is_part()) > 50
    });
    let (id, evidence) = history
        .tracks
        .iter()
        .find(|(id, _)| id.kind == MediaKind::Subtitles)
        .unwrap();
    assert!(
        evidence
            .objects
            .values()
            .any(|object| !object.deliveries.is_empty())
    );
    assert!(!audience.late_parts.contains_key(id));
}

#[test]
fn edges_that_declare_a_rendition_differently_are_reported() {
    let stream = Stream::new();
    let servers = [("first", "English"), ("second", "Deutsch")]
        .map(|(name, label)| start_server(name, stream, label, |_, _| {}));
    let group = Group {
        churn_per_s: 0.5,
        ..create_subtitled_group()
    };
    let history = play_until(&create_config(&servers.each_ref(), group), |progress| {
        progress.violations > 0
    });
    assert_proof(&history, Predicate::P2b, "Subtitles 0 is declared as");
}

#[test]
fn edges_that_list_subtitles_differently_are_reported() {
    let stream = Stream::new();
    let first = start_server("first", stream, "English", |_, _| {});
    let second = start_server("second", stream, "English", |call, reply| {
        if call.track == TRACK {
            reply.replace_text("#EXTINF:1.0,\nsegment", "#EXTINF:1.0,\n../0/segment");
        }
    });
    let config = create_config(&[&first, &second], create_subtitled_group());
    let history = play_until(&config, |progress| progress.violations > 0);
    assert_proof(&history, Predicate::P2b, "Subtitles 0: ");
}

#[test]
fn reload_of_idle_subtitles_that_lacks_the_requested_part_is_reported() {
    let stream = Stream::new();
    let part_count = stream.count_parts();
    let server = start_server("edge", stream, "English", move |call, reply| {
        if let (TRACK, Kind::Playlist(index)) = (call.track, call.kind) {
            reply.body = stream.render_playlist(TRACK, part_count, false).into();
            reply.delay = Duration::from_millis(index.map_or(0, |_| 700));
        }
    });
    let config = create_config(&[&server], create_subtitled_group());
    let history = play_until(&config, |progress| progress.violations > 0);
    assert_proof(&history, Predicate::P2c, "the reload asked for part");
}

#[test]
fn held_reload_that_lacks_a_published_subtitle_part_is_reported() {
    let stream = Stream::new();
    let server = start_server("edge", stream, "English", move |call, reply| {
        if let (TRACK, Kind::Playlist(Some(index))) = (call.track, call.kind) {
            reply.body = stream.render_playlist(TRACK, index, false).into();
            reply.delay = Duration::from_millis(700);
        }
    });
    let config = create_config(&[&server], create_subtitled_group());
    let history = play_until(&config, |progress| progress.violations > 0);
    assert_proof(&history, Predicate::P2c, "the reload asked for part");
}
