//! Queues the fragments of one track until a gateway has confirmed them.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, bail};
use bytes::Bytes;
use livetier_cmaf::{Item, Splitter};
use tokio::{io::AsyncReadExt, net::UnixStream, sync::mpsc};

use crate::gateway::GatewayClient;

/// Over 4 minutes of a track at 8 Mbit/s.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// A request takes further queued fragments while it is smaller.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// Uploads the CMAF track that `socket` supplies to `path`. Each request begins with the
/// initialization section, so any gateway can take it.
pub(crate) async fn upload_track(
    socket: UnixStream,
    mut client: GatewayClient,
    path: &str,
) -> Result<()> {
    let (sender, mut items) = mpsc::unbounded_channel();
    let queued_bytes = AtomicUsize::new(0);
    let upload_items = async {
        let mut init = Bytes::new();
        while let Some(first) = items.recv().await {
            let (mut body, mut next) = (init.to_vec(), Some(first));
            while let Some(item) = next {
                let (Item::Init(bytes) | Item::Fragment(bytes)) = &item;
                body.extend_from_slice(bytes);
                queued_bytes.fetch_sub(bytes.len(), Ordering::Relaxed);
                if let Item::Init(bytes) = item {
                    init = bytes;
                }
                next = (body.len() < MAX_BATCH_BYTES)
                    .then(|| items.try_recv().ok())
                    .flatten();
            }
            client.upload_body(path, body.into()).await?;
        }
        Ok(())
    };
    // What is queued is uploaded even if reading fails.
    let read_items = async { anyhow::Ok(queue_items(socket, sender, &queued_bytes).await) };
    tokio::try_join!(read_items, upload_items)?.0
}

async fn queue_items(
    mut socket: UnixStream,
    items: mpsc::UnboundedSender<Item>,
    queued_bytes: &AtomicUsize,
) -> Result<()> {
    let (mut splitter, mut buffer) = (Splitter::default(), vec![0; 64 << 10]);
    loop {
        let length = socket.read(&mut buffer).await?;
        if length == 0 {
            return Ok(splitter.check_end()?);
        }
        if queued_bytes.fetch_add(length, Ordering::Relaxed) > MAX_QUEUED_BYTES {
            tracing::error!(
                "{MAX_QUEUED_BYTES} bytes wait for a gateway, so the sender is disconnected"
            );
            bail!("the media after the first {MAX_QUEUED_BYTES} unconfirmed bytes is lost");
        }
        splitter.push_bytes(&buffer[..length]);
        while let Some(item) = splitter.poll_item()? {
            items.send(item)?;
        }
    }
}
