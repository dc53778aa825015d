//! Reads the body of one media request.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, future::try_join_all};
use livetier_cmaf::{CmafError, Item, Splitter};
use livetier_publisher::api::validate_name;
use tokio::{
    task::JoinHandle,
    time::{Instant, timeout},
};

use crate::{
    clock::get_time_us,
    health::{Failure, FailureReason},
    paths,
    receipt::Receipt,
    segmenter::RequestKey,
    stream::Stream,
};

/// How long a request waits for the stream's status. After that it uses the latest known one.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without data, the request's samples become a part even if that is short.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a reply waits for the track's checkpoint, which a slow disk must not delay further.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_PENDING_RECEIPTS: usize = 64;

pub(crate) struct MediaReader {
    stream: Arc<Stream>,
    path: String,
    /// Present once the request's track is known.
    key: Option<RequestKey>,
    has_item: bool,
    /// The body started with a section, and no fragment has been accepted since.
    is_new_upload: bool,
    receipts: VecDeque<Receipt>,
    init_write: Option<JoinHandle<Result<(), Failure>>>,
    status_refreshed_at: Option<Instant>,
    /// The first failure that did not end the request.
    failure: Option<Failure>,
}

impl MediaReader {
    pub fn new(stream: Arc<Stream>, path: &str) -> Self {
        Self {
            // The track's later requests wait for an open one.
            key: stream.open_segment_request(path),
            stream,
            path: path.into(),
            has_item: false,
            is_new_upload: false,
            receipts: VecDeque::new(),
            init_write: None,
            status_refreshed_at: None,
            failure: None,
        }
    }

    /// Succeeds once every fragment of the body is acknowledged by the origins or synced to the
    /// spool. `authorize` runs before each item, so a revoked token ends a long request.
    pub async fn receive_body(
        mut self,
        body: Body,
        authorize: impl Fn() -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let result = self.read_items(body, authorize).await;
        let result = self.finish_request(result).await;
        let awaits_retry = (result.as_ref()).is_err_and(|failure| {
            matches!(
                failure.reason,
                FailureReason::UnknownDefinition | FailureReason::Storage
            )
        });
        for receipt in &self.receipts {
            receipt.set_retry_request_time(awaits_retry.then(get_time_us));
        }
        result
    }

    /// Returns the reply to a request whose body has ended with `result`.
    async fn finish_request(&mut self, result: Result<(), Failure>) -> Result<(), Failure> {
        let track = self.close_request().filter(|_| !self.receipts.is_empty());
        let confirmation = try_join_all(
            self.receipts
                .iter()
                .map(|receipt| self.stream.confirm_fragment(receipt)),
        )
        .await;
        if let Some(track) = &track {
            timeout(
                CHECKPOINT_TIMEOUT,
                self.stream.spawn_checkpoint_write(track),
            )
            .await
            .ok();
        }
        result?;
        if let Some(write) = self.init_write.take()
            && let Ok(result) = write.await
        {
            result?;
        }
        self.failure.take().map_or(confirmation.map(drop), Err)?;
        track.map_or(Ok(()), |track| self.stream.check_accepted_run(&track))
    }

    async fn read_items(
        &mut self,
        body: Body,
        authorize: impl Fn() -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let (mut chunks, mut splitter) = (body.into_data_stream(), Splitter::default());
        let mut permit = self.stream.buffer.create_permit();
        loop {
            let chunk = match timeout(FLUSH_TIMEOUT, chunks.next()).await {
                Ok(Some(chunk)) => chunk.map_err(|error| {
                    FailureReason::Interrupted
                        .with_message(format!("the upload was interrupted: {error}"))
                })?,
                Ok(None) => return Ok(splitter.check_end()?),
                Err(_) => {
                    if let Some(key) = &self.key {
                        self.stream
                            .update_segmenter(|segmenter, _| segmenter.flush_request(key));
                    }
                    continue;
                }
            };
            permit.reserve_bytes(chunk.len()).await?;
            splitter.push_bytes(&chunk);
            while let Some(item) = splitter.poll_item()? {
                authorize()?;
                match item {
                    Item::Init(bytes) => {
                        self.handle_init(&bytes).await?;
                        drop(permit.split_off(bytes.len()));
                    }
                    Item::Fragment(bytes) => {
                        let receipt = Receipt::new(permit.split_off(bytes.len()));
                        self.handle_fragment(bytes, receipt).await?;
                    }
                }
                self.has_item = true;
            }
        }
    }

    async fn handle_init(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        if !self.has_item {
            self.close_request();
            self.is_new_upload = true;
        }
        let track = self.key.as_ref().map_or_else(
            || paths::derive_init_track(&self.path),
            |key| key.track.clone(),
        );
        validate_name("track", &track)
            .map_err(|error| FailureReason::InvalidInput.with_message(error))?;
        let init = self.stream.parse_init(&track, &self.path, bytes)?;
        match &self.key {
            Some(key) => self.stream.update_segmenter(|segmenter, environment| {
                segmenter.handle_init(key, init.clone(), environment)
            }),
            None => self.key = Some(self.stream.open_init_request(&track, init.clone())?),
        }
        self.stream.state.lock().checkpoints.mark_dirty(&track);
        self.init_write = Some(self.stream.spawn_checkpoint_write(&track));
        self.refresh_status().await;
        self.stream.check_init(&track, &init)
    }

    async fn handle_fragment(&mut self, bytes: Bytes, receipt: Receipt) -> Result<(), Failure> {
        let key = match &self.key {
            Some(key) => key.clone(),
            None => self
                .key
                .insert(self.stream.wait_for_track(&self.path).await?)
                .clone(),
        };
        let pieces = self
            .stream
            .state
            .lock()
            .segmenter
            .split_at_holes(&key, &bytes);
        let Some((last, earlier)) = pieces.as_ref().and_then(|pieces| pieces.split_last()) else {
            return self.submit_fragment(&key, bytes, receipt).await;
        };
        for piece in earlier {
            self.submit_fragment(&key, piece.bytes.clone(), Receipt::default())
                .await?;
        }
        // `receipt` holds the buffer permit of all pieces.
        self.submit_fragment(&key, last.bytes.clone(), receipt)
            .await
    }

    async fn submit_fragment(
        &mut self,
        key: &RequestKey,
        bytes: Bytes,
        receipt: Receipt,
    ) -> Result<(), Failure> {
        if self.stream.check_track(&key.track).is_err() {
            self.refresh_status().await;
            timeout(STATUS_TIMEOUT, self.stream.add_track(&key.track, &bytes))
                .await
                .ok();
        }
        let admission = self
            .stream
            .check_track(&key.track)
            .and_then(|()| self.stream.check_admission(&self.stream.state.lock()));
        let verdict = match admission {
            Ok(()) => self.stream.submit_fragment(key, bytes, receipt).await,
            Err(failure) => {
                self.stream
                    .update_segmenter(|segmenter, _| segmenter.skip_fragment(key));
                Err(failure)
            }
        };
        match verdict {
            Ok(receipt) => self.add_receipt(receipt).await,
            Err(failure) => self.handle_refusal(failure).await?,
        }
        Ok(())
    }

    async fn add_receipt(&mut self, receipt: Receipt) {
        self.is_new_upload = false;
        self.receipts.push_back(receipt);
        while self.receipts.len() > MAX_PENDING_RECEIPTS
            && let Some(oldest) = self.receipts.pop_front_if(|receipt| receipt.is_queued())
        {
            self.failure =
                self.failure
                    .take()
                    .or(self.stream.confirm_fragment(&oldest).await.err());
        }
    }

    /// Ends a request that cannot succeed. Otherwise it reports the failure now and reads on:
    /// later fragments may be usable, and closing the request could end the encoder.
    async fn handle_refusal(&mut self, failure: Failure) -> Result<(), Failure> {
        match failure.reason {
            FailureReason::InvalidInput => return Err(failure),
            FailureReason::Incompatible | FailureReason::OtherEncoder if self.is_new_upload => {
                return Err(failure);
            }
            FailureReason::Incompatible => self.refresh_status().await,
            _ => {}
        }
        self.stream.report_failure(failure.reason, &failure);
        self.failure.get_or_insert(failure);
        Ok(())
    }

    /// A refusal by the latest known status may be out of date, since the stream can be deleted.
    async fn refresh_status(&mut self) {
        if self
            .status_refreshed_at
            .is_none_or(|time| time.elapsed() >= STATUS_TIMEOUT)
        {
            timeout(STATUS_TIMEOUT, self.stream.refresh_status())
                .await
                .ok();
            self.status_refreshed_at = Some(Instant::now());
        }
    }

    /// Queues all accepted samples, and returns the request's track.
    fn close_request(&mut self) -> Option<String> {
        let key = self.key.take()?;
        self.stream
            .update_segmenter(|segmenter, _| segmenter.close_request(&key));
        Some(key.track)
    }
}

impl Drop for MediaReader {
    fn drop(&mut self) {
        self.close_request();
    }
}

impl From<CmafError> for Failure {
    fn from(error: CmafError) -> Self {
        match error {
            CmafError::TooLarge { .. } => FailureReason::TooLarge.with_message(error),
            _ => FailureReason::InvalidInput.with_message(error),
        }
    }
}
