//! Moves the fragments of one track from ffmpeg through the backlog to a gateway.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering},
};

use anyhow::{Context, Result, bail, ensure};
use livetier_cmaf::{Item, Splitter, convert_hev1_to_hvc1};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    sync::watch,
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{
    backlog::{Backlog, TrackId},
    gateway::{Gateways, Refusal, Uploader},
};

/// Over 4 minutes of a track at 8 Mbit/s.
pub(crate) const MAX_QUEUED_BYTES: usize = 256 << 20;

pub(crate) struct TrackUpload<'a> {
    pub backlog: &'a watch::Sender<Backlog>,
    pub track_id: TrackId,
    pub path: String,
    /// How many tracks of the run the stream is not known to refuse.
    pub usable_track_count: &'a AtomicUsize,
    /// Set at each output of ffmpeg.
    pub has_output: &'a AtomicBool,
}

/// The reasons for which a gateway has refused uploads of a track.
pub(crate) type Reasons = BTreeSet<String>;

impl TrackUpload<'_> {
    /// Uploads the CMAF track that `socket` supplies. Fails if the run's other uploads are useless too.
    /// The inner result fails if only the output of ffmpeg has.
    pub async fn upload_track(
        &self,
        socket: impl AsyncRead + Unpin,
        gateways: impl Gateways,
    ) -> Result<Result<Reasons>> {
        let ended = CancellationToken::new();
        // What is queued is uploaded even if reading fails.
        let read_items = async {
            let result = self.queue_items(socket).await;
            ended.cancel();
            Ok(result)
        };
        let (read_result, reasons) =
            tokio::try_join!(read_items, self.send_batches(gateways, &ended))?;
        Ok(read_result.map(|()| reasons))
    }

    async fn queue_items(&self, mut socket: impl AsyncRead + Unpin) -> Result<()> {
        let (mut splitter, mut buffer) = (Splitter::default(), vec![0; 64 << 10]);
        let mut has_fragment = false;
        loop {
            let length = socket.read(&mut buffer).await?;
            if length == 0 {
                ensure!(has_fragment, "ffmpeg has written no media");
                return Ok(splitter.check_end()?);
            }
            if self.backlog.borrow().count_track_bytes(self.track_id) > MAX_QUEUED_BYTES {
                tracing::error!(
                    "{MAX_QUEUED_BYTES} bytes wait for a gateway, so the sender is disconnected"
                );
                bail!("the media after the first {MAX_QUEUED_BYTES} unconfirmed bytes is lost");
            }
            splitter.push_bytes(&buffer[..length]);
            while let Some(mut item) = splitter.poll_item()? {
                // Apple's players need `hvc1`.
                if let Item::Init(section) = &mut item
                    && let Ok(converted) = convert_hev1_to_hvc1(section)
                {
                    *section = converted;
                }
                has_fragment |= matches!(item, Item::Fragment(_));
                self.has_output.store(true, Ordering::Relaxed);
                (self.backlog)
                    .send_modify(|backlog| backlog.push_item(self.track_id, item, Instant::now()));
            }
        }
    }

    async fn send_batches(
        &self,
        gateways: impl Gateways,
        ended: &CancellationToken,
    ) -> Result<Reasons> {
        let (mut uploader, mut changes) = (Uploader::new(gateways), self.backlog.subscribe());
        let (mut reasons, mut previous_reason) = (Reasons::new(), None);
        loop {
            let batch = changes.borrow_and_update().build_batch(self.track_id);
            let Some(batch) = batch else {
                let is_empty = self.backlog.borrow().count_track_bytes(self.track_id) == 0;
                tokio::select! {
                    result = changes.changed() => result?,
                    () = ended.cancelled(), if is_empty => {
                        if self.backlog.borrow().count_track_bytes(self.track_id) == 0 {
                            return Ok(reasons);
                        }
                    }
                }
                continue;
            };
            let refusal = uploader.upload_body(&self.path, &batch.body).await;
            self.backlog.send_modify(|backlog| {
                backlog.confirm_batch(self.track_id, &batch, Instant::now());
            });
            let reason = refusal.as_ref().map(|refusal| refusal.reason.clone());
            if reason != previous_reason {
                if previous_reason.as_deref() == Some(Refusal::INCOMPATIBLE) {
                    self.usable_track_count.fetch_add(1, Ordering::Relaxed);
                }
                if let Some(refusal) = &refusal {
                    self.handle_refusal(refusal)
                        .with_context(|| format!("the gateway refuses it: {}", refusal.error))?;
                }
                reasons.extend(reason.clone());
                previous_reason = reason;
            }
        }
    }

    /// A refused track is still uploaded, because the origins may only be at one of their limits.
    fn handle_refusal(&self, refusal: &Refusal) -> Result<()> {
        let Refusal { reason, error } = refusal;
        ensure!(!refusal.ends_run(), "{reason}");
        if reason == Refusal::INCOMPATIBLE {
            let track_count = self.usable_track_count.fetch_sub(1, Ordering::Relaxed);
            ensure!(track_count > 1, "the stream takes no track of the run");
        }
        tracing::error!("the gateway refuses media of {}: {error}", self.path);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::future::try_join_all;
    use reqwest::StatusCode;

    use super::*;
    use crate::input::InputPeriod;

    const TRACK: &[u8] = b"\0\0\0\x08ftyp\0\0\0\x08moov\0\0\0\x08moof\0\0\0\x08mdat";

    /// Refuses each request whose path is not "ok", with that path as the reason.
    struct RefusingGateway;

    impl Gateways for RefusingGateway {
        async fn send_request(&self, path: &str, _: Bytes) -> Result<(StatusCode, String)> {
            let status = match path {
                "ok" => StatusCode::OK,
                "too_large" => StatusCode::PAYLOAD_TOO_LARGE,
                _ => StatusCode::CONFLICT,
            };
            Ok((status, format!(r#"{{"reason":"{path}","error":"text"}}"#)))
        }

        fn select_next(&mut self) -> usize {
            unreachable!("a refused request is not repeated")
        }
    }

    async fn upload_run(paths: &[&str]) -> Result<Vec<String>> {
        let mut backlog = Backlog::default();
        let run_id = backlog.add_run(InputPeriod::start(Instant::now()));
        let (backlog, track_count) = (watch::Sender::new(backlog), paths.len().into());
        let uploads = paths.iter().enumerate().map(async |(index, &path)| {
            let upload = TrackUpload {
                backlog: &backlog,
                track_id: TrackId { run_id, index },
                path: path.into(),
                usable_track_count: &track_count,
                has_output: &AtomicBool::default(),
            };
            upload.upload_track(TRACK, RefusingGateway).await?
        });
        Ok(try_join_all(uploads).await?.into_iter().flatten().collect())
    }

    #[tokio::test]
    async fn refusal_of_a_track_or_a_fragment_is_returned_and_keeps_the_run() {
        for reason in ["incompatible", "time_passed", "too_large"] {
            assert_eq!(upload_run(&[reason, "ok"]).await.unwrap(), [reason]);
        }
    }

    #[tokio::test]
    async fn refusal_of_the_stream_or_of_all_tracks_ends_the_run() {
        for paths in [
            ["ok", "stream_ended"],
            ["ok", "stream_deleted"],
            ["incompatible", "incompatible"],
        ] {
            let error = upload_run(&paths).await.unwrap_err().to_string();
            assert_eq!(error, "the gateway refuses it: text");
        }
    }
}
