//! Serves uploads in virtual time, with the faults of a gateway's process and disk.

use std::{collections::BTreeMap, ops::Range};

use livetier_cmaf::InitSection;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    MILLISECOND_US, SECOND_US,
    encoder::{Item, Upload},
    output::{Output, Reply},
};
use crate::{
    checkpoint::Checkpoints,
    clock::Time,
    health::FailureReason,
    receipt::Receipt,
    segmenter::{Environment, Part, PartInfo, RequestKey, SegmentDurations, Segmenter},
};

const STEP_US: i64 = 20 * MILLISECOND_US;
/// The gateway's clock at time 0.
const EPOCH_US: i64 = 1_700_000_000 * SECOND_US;
/// A part is only in memory for this long.
const COMMIT_DELAY_US: i64 = 60 * MILLISECOND_US;
/// After a pause, the connections are read in a random order within this time.
const BACKLOG_READ_US: i64 = 200 * MILLISECOND_US;
const MAX_WAIT_US: i64 = 15 * SECOND_US;

#[derive(Clone, Debug, Default)]
pub struct Gateway {
    pub seed: u64,
    pub durations: Option<SegmentDurations>,
    pub pauses_us: Vec<Range<i64>>,
    /// The process is killed at the start, and started again at the end.
    pub downtime_us: Range<i64>,
    pub full_spool_us: Range<i64>,
    /// The encoder repeats a request that failed because of the downtime or the full spool.
    pub has_retrying_encoder: bool,
    /// Accepted media gets `unknown_definition` until this time. The encoder then repeats the
    /// track's section after 1 s, and the request `retry_delay_us` later.
    pub undefined_until_us: i64,
    pub retry_delay_us: i64,
}

struct Connection {
    upload: Upload,
    readable_at_us: i64,
    key: Option<RequestKey>,
    next_index: usize,
    waiting_since_us: Option<i64>,
    receipts: Vec<Receipt>,
    failure: Option<FailureReason>,
}

#[derive(Default)]
struct Process {
    segmenter: Segmenter,
    checkpoints: Checkpoints,
    running_us: i64,
    /// Each part with the time at which it becomes durable.
    volatile_parts: Vec<(i64, Part)>,
}

#[derive(Default)]
struct Driver {
    time_us: i64,
    process: Process,
    disk: BTreeMap<String, ((InitSection, i64), Vec<PartInfo>)>,
    output: Output,
}

impl Gateway {
    /// For a stream with segments of 2 s and a part target of 342 ms.
    pub fn with_definition() -> Self {
        let durations = SegmentDurations {
            nominal_us: 2 * SECOND_US,
            target_us: 2 * SECOND_US,
            part_target_us: Some(342_000),
        };
        Self {
            durations: Some(durations),
            ..Self::default()
        }
    }

    pub fn serve_uploads(&self, mut uploads: Vec<Upload>) -> Output {
        let (mut driver, mut connections) = (Driver::default(), Vec::<Connection>::new());
        let mut random = StdRng::seed_from_u64(self.seed);
        driver.start_process(self.durations, 0);
        let mut listened_until_us = 0;
        let inits = uploads.iter().filter(|upload| upload.number.is_none());
        let inits = BTreeMap::from_iter(inits.map(|upload| (upload.track, upload.clone())));
        uploads.sort_by_key(|upload| (-upload.get_start_us(), upload.number.is_none()));
        while !uploads.is_empty() || !connections.is_empty() {
            let time_us = driver.time_us;
            while let Some(upload) = uploads.pop_if(|upload| upload.get_start_us() <= time_us) {
                connections.push(Connection::new(upload));
            }
            let (is_down, is_full) = (
                self.downtime_us.contains(&time_us),
                self.full_spool_us.contains(&time_us),
            );
            let pause_us = self
                .pauses_us
                .iter()
                .find(|pause_us| pause_us.contains(&time_us));
            let has_ended = |connection: &mut Connection| {
                if is_down {
                    connection.failure = Some(FailureReason::Interrupted);
                } else if let Some(pause_us) = pause_us {
                    connection.readable_at_us =
                        pause_us.end + random.random_range(0..BACKLOG_READ_US);
                }
                is_down
                    || (connection.readable_at_us <= time_us
                        && driver.serve_connection(connection, is_full))
            };
            for Connection {
                upload,
                failure,
                receipts,
                ..
            } in Vec::from_iter(connections.extract_if(.., has_ended))
            {
                let awaits_retry = time_us < self.undefined_until_us && !receipts.is_empty();
                for receipt in &receipts {
                    receipt.set_retry_request_time(awaits_retry.then_some(EPOCH_US + time_us));
                }
                if awaits_retry && failure.is_none() {
                    uploads.push(inits[upload.track].postpone_until(time_us + SECOND_US));
                    uploads.push(upload.postpone_until(time_us + SECOND_US + self.retry_delay_us));
                    uploads.sort_by_key(|upload| -upload.get_start_us());
                    continue;
                }
                if self.has_retrying_encoder
                    && matches!(
                        failure,
                        Some(FailureReason::Interrupted | FailureReason::Storage)
                    )
                {
                    let recovery_us = if is_down {
                        self.downtime_us.end
                    } else {
                        self.full_spool_us.end
                    };
                    let mut retry = upload.clone();
                    // A long request is resumed with its section and its latest fragments.
                    retry.items.retain(|item| {
                        retry.number.is_some()
                            || item.samples.is_empty()
                            || item.sent_at_us > time_us - 3 * SECOND_US
                    });
                    uploads.push(retry.postpone_until(recovery_us.max(time_us)));
                    uploads.sort_by_key(|upload| -upload.get_start_us());
                }
                driver.output.replies.push(Reply { upload, failure });
            }
            driver.time_us += STEP_US;
            if is_down {
                driver.start_process(self.durations, listened_until_us);
            } else if pause_us.is_none() {
                driver.commit_parts();
                driver.process.running_us += STEP_US;
                listened_until_us = time_us - SECOND_US;
            }
        }
        driver.output
    }
}

impl Connection {
    fn new(upload: Upload) -> Self {
        Self {
            upload,
            readable_at_us: 0,
            key: None,
            next_index: 0,
            waiting_since_us: None,
            receipts: Vec::new(),
            failure: None,
        }
    }
}

impl Driver {
    fn get_environment(&self) -> Environment<'static> {
        Environment {
            now: Time {
                wall_us: EPOCH_US + self.time_us,
                running_us: self.process.running_us,
            },
            reorder_timeout_us: 300 * MILLISECOND_US,
            check_media: &|_, init, _| match init.format {
                livetier_cmaf::MediaFormat::Video { width: 0, .. } => {
                    Err(FailureReason::Incompatible.with_message("the width is 0"))
                }
                _ => Ok(()),
            },
        }
    }

    fn start_process(&mut self, durations: Option<SegmentDurations>, listened_until_us: i64) {
        self.process = Process {
            segmenter: Segmenter::new(self.time_us as u64),
            ..Process::default()
        };
        self.process.segmenter.set_durations(durations);
        let now = self.get_environment().now;
        for (track, (init, parts)) in &self.disk {
            parts
                .iter()
                .for_each(|part| _ = self.process.checkpoints.record_part(part));
            self.process.segmenter.restore_track(
                track,
                init.clone(),
                parts,
                EPOCH_US + listened_until_us,
                now,
            );
        }
    }

    /// Returns whether the request has its reply.
    fn serve_connection(&mut self, connection: &mut Connection, is_spool_full: bool) -> bool {
        let (environment, track) = (self.get_environment(), connection.upload.track);
        loop {
            let segmenter = &mut self.process.segmenter;
            if let Some((since_us, key)) = connection.waiting_since_us.zip(connection.key.as_ref())
            {
                assert!(
                    environment.now.running_us - since_us < MAX_WAIT_US,
                    "a fragment has no verdict"
                );
                match segmenter.poll_verdict(key, environment) {
                    Some(Ok(receipt)) => connection.receipts.push(receipt),
                    Some(Err(failure)) => _ = connection.failure.get_or_insert(failure.reason),
                    None => return false,
                }
                connection.waiting_since_us = None;
            }
            let Some(item) = connection.upload.items.get(connection.next_index) else {
                return self.finish_request(connection);
            };
            if item.sent_at_us > self.time_us {
                return false;
            }
            if item.samples.is_empty() {
                let init = InitSection::parse(&item.bytes).unwrap();
                match &connection.key {
                    Some(key) => segmenter.handle_init(key, init, environment),
                    None => {
                        connection.key = Some(segmenter.open_init_request(track, init, environment))
                    }
                }
                self.write_checkpoint(track);
                connection.next_index += 1;
                continue;
            }
            connection.key = connection
                .key
                .take()
                .or_else(|| segmenter.open_request(track, connection.upload.number));
            match &connection.key {
                None if self.time_us
                    < item.sent_at_us.max(connection.readable_at_us) + 2 * SECOND_US =>
                {
                    return false;
                }
                None => {
                    connection.failure = Some(FailureReason::MissingInit);
                    return true;
                }
                Some(key) if is_spool_full => {
                    segmenter.skip_fragment(key);
                    connection.failure.get_or_insert(FailureReason::Storage);
                }
                Some(key) if let Some(pieces) = segmenter.split_at_holes(key, &item.bytes) => {
                    let (item, index) = (item.clone(), connection.next_index);
                    let items = pieces.into_iter().map(|piece| Item {
                        bytes: piece.bytes,
                        ..item.clone()
                    });
                    connection.upload.items.splice(index..=index, items);
                    continue;
                }
                Some(key) => {
                    segmenter.submit_fragment(
                        key,
                        item.bytes.clone(),
                        Receipt::default(),
                        environment,
                    );
                    connection.waiting_since_us = Some(environment.now.running_us);
                }
            }
            connection.next_index += 1;
        }
    }

    fn finish_request(&mut self, connection: &mut Connection) -> bool {
        if let Some(key) = connection.key.take() {
            self.process.segmenter.close_request(&key);
        }
        self.commit_parts();
        let mut volatile_receipts = self
            .process
            .volatile_parts
            .iter()
            .flat_map(|(_, part)| &part.receipts);
        let is_durable = !volatile_receipts.any(|receipt| connection.receipts.contains(receipt));
        if is_durable {
            self.write_checkpoint(connection.upload.track);
        }
        is_durable
    }

    fn commit_parts(&mut self) {
        let Process {
            segmenter,
            volatile_parts,
            ..
        } = &mut self.process;
        volatile_parts.extend(
            segmenter
                .take_parts()
                .into_iter()
                .map(|part| (self.time_us + COMMIT_DELAY_US, part)),
        );
        for (_, part) in
            Vec::from_iter(volatile_parts.extract_if(.., |(time_us, _)| *time_us <= self.time_us))
        {
            if self.process.checkpoints.record_part(&part.info) {
                self.write_checkpoint(&part.info.track);
            }
            self.output.publish_part(part.info, part.bytes);
        }
    }

    fn write_checkpoint(&mut self, track: &str) {
        let (init, announced_at_us) = self.process.segmenter.get_stored_init(track).unwrap();
        self.disk.insert(
            track.into(),
            (
                (init.clone(), announced_at_us),
                self.process.checkpoints.list_parts(track),
            ),
        );
    }
}
