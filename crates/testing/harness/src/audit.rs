//! Reads acknowledged media back through an edge, by part URL and by segment URL (P4a).

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};

use futures::{StreamExt, stream};
use livetier_checker::{
    observation::{Audit, AuditFailure},
    publication::{Part, Publication, Track, list_object_bodies},
    time::SECOND,
};
use livetier_history::{Fingerprint, MediaKind, Predicate, TrackId};
use livetier_synthetic::get_unix_time_us;
use reqwest::{Client, Url};
use tokio::time::{Instant, error::Elapsed, sleep, timeout_at};

/// P4a allows retries for this long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The last retry has this long to start its body (P3a).
const START_TIMEOUT: Duration = Duration::from_secs(1);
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

/// A segment of the rewind playlist.
struct ListedSegment {
    url: Url,
    init_url: Option<Url>,
}

/// A part, a segment or an initialization section.
struct Object {
    name: String,
    /// `None` for a segment that the rewind playlist does not list.
    url: Option<Url>,
    /// The valid bodies. Empty if the record has none.
    expected: Vec<Fingerprint>,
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
        let listed = match fetch_segment_urls(client, &options.edge_url, id).await {
            Ok(listed) => listed,
            Err(error) => {
                audit.failures.push(describe_read_failure(
                    &format!("the rewind playlist of {}", track.name),
                    &error,
                ));
                if audit.failures.len() == MAX_FAILURES {
                    return Ok(audit);
                }
                continue;
            }
        };
        objects.extend(list_init_objects(track, &segments, &listed));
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
                let msn = parts[0].position.msn;
                objects.push(Object {
                    name: format!("{} segment {msn}", track.name),
                    url: listed.get(&msn).map(|segment| segment.url.clone()),
                    expected: list_object_bodies(track.find_segment(msn)),
                    expiry_us: parts[0].expiry_us,
                });
                audit.audited_segments += 1;
            }
        }
    }
    audit.failures.extend(verify_objects(client, objects).await);
    Ok(audit)
}

/// Returns the initialization sections that the rewind playlist gives for `segments`.
fn list_init_objects(
    track: &Track,
    segments: &[&[&Part]],
    listed: &BTreeMap<u64, ListedSegment>,
) -> Vec<Object> {
    let expiries: BTreeMap<_, _> = segments
        .iter()
        .filter_map(|parts| {
            Some((
                listed.get(&parts[0].position.msn)?.init_url.as_ref()?,
                parts[0].expiry_us,
            ))
        })
        .collect();
    let create_object = |(url, expiry_us): (&Url, u64)| Object {
        name: format!("{} initialization section {}", track.name, url.path()),
        url: Some(url.clone()),
        expected: track.init_sections.clone(),
        expiry_us,
    };
    expiries.into_iter().map(create_object).collect()
}

fn describe_read_failure(name: &str, error: &anyhow::Error) -> AuditFailure {
    let is_unavailable =
        |error: &reqwest::Error| error.status().is_none_or(|status| status.is_server_error());
    AuditFailure {
        is_timeout: error.is::<Elapsed>() || error.downcast_ref().is_some_and(is_unavailable),
        predicate: Predicate::P4a,
        time_us: get_unix_time_us(),
        message: format!("audit of {name}: {error:#}"),
    }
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
    fn from_part(track: &Track, part: &Part, edge_url: &Url) -> Result<Self> {
        let location = part
            .locations
            .first()
            .context("an acknowledgement has no Location")?;
        Ok(Self {
            name: format!("{} part {}", track.name, part.position),
            url: Some(edge_url.join(location)?),
            expected: part.list_valid_bodies().to_vec(),
            expiry_us: part.expiry_us,
        })
    }

    async fn verify(self, client: &Client) -> Option<AuditFailure> {
        let body = match &self.url {
            Some(url) => fetch_body(client, url)
                .await
                .map(|bytes| Fingerprint::from_bytes(&bytes)),
            None => Err(anyhow!("the rewind playlist omits it or declares it a gap")),
        };
        let time_us = get_unix_time_us();
        match body {
            Ok(body) if self.expected.contains(&body) => None,
            Ok(body) => Some(AuditFailure {
                is_timeout: false,
                predicate: Predicate::P1a,
                time_us,
                message: format!(
                    "audit of {}: got {body}, expected {}",
                    self.name,
                    self.expected.first()?
                ),
            }),
            Err(_) if time_us + EXPIRY_MARGIN_US > self.expiry_us => None,
            Err(error) => Some(describe_read_failure(&self.name, &error)),
        }
    }
}

/// Takes a quarter of `sample_size` from each end of `0..count`, and spreads the rest evenly.
fn is_sampled(index: usize, count: usize, sample_size: usize) -> bool {
    let end_size = sample_size.div_ceil(4);
    let is_at_end = index < end_size || index + end_size >= count;
    sample_size >= count || is_at_end || index * (sample_size / 2) % count < sample_size / 2
}

/// Returns the segments in the rewind playlist of `track`, by media sequence number, without the gaps.
async fn fetch_segment_urls(
    client: &Client,
    edge_url: &Url,
    track: &TrackId,
) -> Result<BTreeMap<u64, ListedSegment>> {
    let is_uri = |line: &&str| !line.is_empty() && !line.starts_with('#');
    let url = edge_url.join(&format!("{}/dvr.m3u8", track.stream))?;
    let text = String::from_utf8(fetch_body(client, &url).await?)?;
    let renditions = text
        .lines()
        .filter(|line| track.kind == MediaKind::Audio && line.starts_with("#EXT-X-MEDIA:"));
    let renditions = renditions.filter_map(parse_uri_attribute);
    // In a stream without video, the audio tracks are the variants.
    let uri = renditions
        .chain(text.lines().filter(is_uri))
        .nth(track.index.into());
    let url = url.join(uri.with_context(|| format!("{url} does not list {track}"))?)?;
    let text = String::from_utf8(fetch_body(client, &url).await?)?;
    let first_msn = text
        .lines()
        .find_map(|line| line.strip_prefix("#EXT-X-MEDIA-SEQUENCE:"));
    let mut numbers = first_msn.map_or(Ok(0), str::parse)?..=u64::MAX;
    let (mut segments, mut init_url, mut is_gap) = (BTreeMap::new(), None, false);
    for line in text.lines() {
        if let Some(uri) = line
            .strip_prefix("#EXT-X-MAP:")
            .and_then(parse_uri_attribute)
        {
            init_url = Some(url.join(uri)?);
        } else if line == "#EXT-X-GAP" {
            is_gap = true;
        } else if is_uri(&line)
            && let Some(msn) = numbers.next()
            && !std::mem::take(&mut is_gap)
        {
            segments.insert(
                msn,
                ListedSegment {
                    url: url.join(line)?,
                    init_url: init_url.clone(),
                },
            );
        }
    }
    Ok(segments)
}

fn parse_uri_attribute(line: &str) -> Option<&str> {
    line.split_once("URI=\"")?.1.split('"').next()
}

async fn fetch_body(client: &Client, url: &Url) -> Result<Vec<u8>> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        let result =
            fetch_body_once(client, url, deadline.max(Instant::now() + START_TIMEOUT)).await;
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Fails if the body has not started at `deadline`, or pauses for [`RETRY_TIMEOUT`].
async fn fetch_body_once(client: &Client, url: &Url, mut deadline: Instant) -> Result<Vec<u8>> {
    let describe_timeout = || format!("{url} made no progress within {RETRY_TIMEOUT:?}");
    let request = client.get(url.clone()).timeout(REQUEST_TIMEOUT);
    let response = timeout_at(deadline, request.send())
        .await
        .with_context(describe_timeout)?;
    let (mut response, mut body) = (response?.error_for_status()?, Vec::new());
    while let Some(chunk) = timeout_at(deadline, response.chunk())
        .await
        .with_context(describe_timeout)??
    {
        body.extend_from_slice(&chunk);
        deadline = Instant::now() + RETRY_TIMEOUT;
    }
    Ok(body)
}
