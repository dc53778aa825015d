//! Reads acknowledged media back through an edge, by part URL and by segment URL (P4a).

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use livetier_checker::{
    observation::{Audit, AuditFailure},
    publication::{Part, Publication, Track},
    time::SECOND,
};
use livetier_history::{Fingerprint, MediaKind, Predicate, TrackId};
use livetier_synthetic::get_unix_time_us;
use reqwest::{Client, Url};
use tokio::time::{Instant, sleep};

/// P4a allows retries for this long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_REQUESTS: usize = 16;
/// The audit stops after this many failures, since each can take [`RETRY_TIMEOUT`].
const MAX_FAILURES: usize = 50;
/// Media this close to the end of its window is left out, because clocks may differ.
const EXPIRY_MARGIN_US: u64 = SECOND;

/// What to audit, and where.
#[derive(Clone, Debug)]
pub struct AuditOptions {
    /// The base URL of an edge.
    pub edge_url: Url,
    /// With more parts in the window, about this many are read: the oldest, the newest, and an even
    /// sample of the others.
    pub max_parts: usize,
}

/// A part or a segment with the body that it must have.
struct Object {
    name: String,
    /// `None` for a segment that the rewind playlist does not list.
    url: Option<Url>,
    expected: Fingerprint,
    expiry_us: u64,
}

/// Requests the acknowledged media of `publication` that is still inside its window.
pub async fn audit_publication(
    client: &Client,
    publication: &Publication,
    options: &AuditOptions,
) -> Result<Audit> {
    let cutoff_us = get_unix_time_us() + EXPIRY_MARGIN_US;
    let is_due = |part: &Part| part.ack_us.is_some() && part.expiry_us > cutoff_us;
    let window_parts = publication
        .list_parts()
        .filter(|(_, part)| is_due(part))
        .count();
    ensure!(
        window_parts > 0,
        "the publisher's record has no acknowledged part inside its window"
    );
    let mut audit = Audit {
        window_parts: window_parts as u64,
        ..Audit::default()
    };
    let mut objects = Vec::new();
    for (id, track) in &publication.tracks {
        let parts: Vec<_> = track.parts.iter().filter(|part| is_due(part)).collect();
        let segments: Vec<_> = parts
            .chunk_by(|left, right| left.position.msn == right.position.msn)
            .collect();
        if segments.is_empty() {
            continue;
        }
        let mut segment_urls = fetch_segment_urls(client, &options.edge_url, id).await?;
        let sample_size =
            (segments.len() * options.max_parts.min(window_parts)).div_ceil(window_parts);
        for index in
            (0..segments.len()).filter(|&index| is_sampled(index, segments.len(), sample_size))
        {
            let parts = segments[index];
            for part in parts {
                objects.push(Object::from_part(track, part, &options.edge_url)?);
            }
            audit.audited_parts += parts.len() as u64;
            // The oldest segment may have begun to expire, and the newest may still be open.
            if parts[0].position.part == 0 && index + 1 < segments.len() {
                objects.push(Object::new(
                    track,
                    parts,
                    segment_urls.remove(&parts[0].position.msn),
                ));
                audit.audited_segments += 1;
            }
        }
    }
    audit.failures = verify_objects(client, objects).await;
    Ok(audit)
}

/// Reads `objects` in the order of their expiry, and returns at most [`MAX_FAILURES`] failures.
async fn verify_objects(client: &Client, mut objects: Vec<Object>) -> Vec<AuditFailure> {
    objects.sort_by_key(|object| object.expiry_us);
    stream::iter(objects)
        .map(|object| object.verify(client))
        .buffer_unordered(CONCURRENT_REQUESTS)
        .filter_map(std::future::ready)
        .take(MAX_FAILURES)
        .collect()
        .await
}

impl Object {
    fn new(track: &Track, parts: &[&Part], url: Option<Url>) -> Self {
        let bodies = parts
            .iter()
            .flat_map(|part| part.list_valid_bodies())
            .copied();
        Self {
            name: match parts {
                [part] => format!("{} part {}", track.name, part.position),
                _ => format!("{} segment {}", track.name, parts[0].position.msn),
            },
            url,
            expected: bodies.reduce(Fingerprint::concatenate).unwrap_or_default(),
            expiry_us: parts[0].expiry_us,
        }
    }

    fn from_part(track: &Track, part: &Part, edge_url: &Url) -> Result<Self> {
        let location = part
            .locations
            .first()
            .context("an acknowledgement has no Location")?;
        Ok(Self::new(track, &[part], Some(edge_url.join(location)?)))
    }

    async fn verify(self, client: &Client) -> Option<AuditFailure> {
        let body = match &self.url {
            Some(url) => fetch_body(client, url)
                .await
                .map(|bytes| Fingerprint::from_bytes(&bytes)),
            None => Err(anyhow!("the rewind playlist does not list it")),
        };
        let time_us = get_unix_time_us();
        let request_error = body
            .as_ref()
            .err()
            .and_then(|error| error.downcast_ref::<reqwest::Error>());
        let is_timeout = request_error
            .is_some_and(|error| error.status().is_none_or(|status| status.is_server_error()));
        let (predicate, problem) = match body {
            Ok(body) if body == self.expected => return None,
            Ok(body) => (
                Predicate::P1a,
                format!("got {body}, expected {}", self.expected),
            ),
            Err(_) if time_us + EXPIRY_MARGIN_US > self.expiry_us => return None,
            Err(error) => (Predicate::P4a, format!("{error:#}")),
        };
        Some(AuditFailure {
            is_timeout,
            predicate,
            time_us,
            message: format!("audit of {}: {problem}", self.name),
        })
    }
}

/// Takes a quarter of `sample_size` from each end of `0..count`, and spreads the rest evenly.
fn is_sampled(index: usize, count: usize, sample_size: usize) -> bool {
    let end_size = sample_size.div_ceil(4);
    let is_at_end = index < end_size || index + end_size >= count;
    sample_size >= count || is_at_end || index * (sample_size / 2) % count < sample_size / 2
}

/// Returns the segments in the rewind playlist of `track`, by media sequence number.
async fn fetch_segment_urls(
    client: &Client,
    edge_url: &Url,
    track: &TrackId,
) -> Result<BTreeMap<u64, Url>> {
    let is_uri = |line: &&str| !line.is_empty() && !line.starts_with('#');
    let url = edge_url.join(&format!("{}/dvr.m3u8", track.stream))?;
    let text = String::from_utf8(fetch_body(client, &url).await?.into())?;
    let renditions = text
        .lines()
        .filter(|line| track.kind == MediaKind::Audio && line.starts_with("#EXT-X-MEDIA:"));
    let renditions = renditions.filter_map(|line| line.split_once("URI=\"")?.1.split('"').next());
    // In a stream without video, the audio tracks are the variants.
    let uri = renditions
        .chain(text.lines().filter(is_uri))
        .nth(track.index.into());
    let url = url.join(uri.with_context(|| format!("{url} does not list {track}"))?)?;
    let text = String::from_utf8(fetch_body(client, &url).await?.into())?;
    let first_msn = text
        .lines()
        .find_map(|line| line.strip_prefix("#EXT-X-MEDIA-SEQUENCE:"));
    let entries =
        (first_msn.map_or(Ok(0), str::parse)?..=u64::MAX).zip(text.lines().filter(is_uri));
    entries
        .map(|(msn, uri)| Ok((msn, url.join(uri)?)))
        .collect()
}

async fn fetch_body(client: &Client, url: &Url) -> Result<Bytes> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        let request = client.get(url.clone()).timeout(REQUEST_TIMEOUT);
        let result = async { request.send().await?.error_for_status()?.bytes().await }.await;
        if result.is_ok() || Instant::now() > deadline {
            return Ok(result?);
        }
        sleep(RETRY_INTERVAL).await;
    }
}
