//! Delays the requests that would discard media which a gateway has confirmed and not yet published.

use anyhow::anyhow;
use livetier_control::ControlClient;
use livetier_node::Role;
use livetier_timeline::Epoch;

use super::{error::IngestError, request::IngestResult};
use crate::Origin;

/// A writer has stopped once it has sent no part for this many target durations.
const MAX_IDLE_TARGET_DURATIONS: u64 = 3;

#[derive(PartialEq)]
enum WriterKind {
    Gateway,
    /// Another program is publishing, so the gateways have no media that it has not covered.
    OtherProgram,
    /// A gateway may have media for which it has not begun a period yet.
    Absent,
}

/// Waits for the backlog of the stream `name`. Unless `is_forced`, fails if a gateway that may have
/// one does not answer.
pub(super) async fn prepare_end(
    origin: &Origin,
    name: &str,
    epoch: Option<Epoch>,
    is_forced: bool,
) -> IngestResult<()> {
    if origin
        .context
        .config()
        .nodes_with_role(Role::Gateway)
        .next()
        .is_none()
    {
        return Ok(());
    }
    origin.require_current_state().await?;
    let Some((writer, track_count, _)) = find_writer(origin, name, epoch) else {
        return Ok(());
    };
    let requires_all = writer != WriterKind::OtherProgram && !is_forced;
    let result = wait_for_spools(origin, name, track_count, requires_all).await;
    result.map_err(|error| {
        IngestError::PendingSpool(anyhow!(
            "stream {name:?} has not ended, because {error:#}; \
             once that gateway is stopped, add ?force=true to end the stream without them"
        ))
    })
}

/// Waits for the backlog of the stream `name`, if a gateway writes it. Fails if its encoder may be
/// running, because the gateway can confirm the rest of a segment before it learns of the request.
pub(super) async fn prepare_discontinuity(
    origin: &Origin,
    name: &str,
    epoch: Option<Epoch>,
) -> IngestResult<()> {
    let Some((WriterKind::Gateway, track_count, max_idle_ms)) = find_writer(origin, name, epoch)
    else {
        return Ok(());
    };
    origin.require_current_state().await?;
    let result = async {
        let client = ControlClient::new(origin.context.config())?;
        client.wait_for_spools(name, track_count, true).await?;
        client.require_idle_encoders(name, max_idle_ms).await
    };
    result.await.map_err(|error| {
        IngestError::PendingSpool(anyhow!(
            "stream {name:?} has no new discontinuity, because {error:#}; \
             add ?writer=NAME to replace that gateway"
        ))
    })
}

/// Returns the stream's writer, its track count and the time in ms after which a writer has stopped.
/// Returns `None` if the stream is absent or has ended.
fn find_writer(
    origin: &Origin,
    name: &str,
    epoch: Option<Epoch>,
) -> Option<(WriterKind, usize, u64)> {
    let config = origin.context.config();
    let sequencer = &origin.log.read_state().sequencer;
    let stream = match sequencer.find_incarnation(name, epoch) {
        Ok(stream) if !stream.ended => stream,
        _ => return None,
    };
    let max_idle_ms = MAX_IDLE_TARGET_DURATIONS * stream.definition.target_duration_us() / 1000;
    let (lease, progress) = (
        sequencer.get_writer_lease(stream.epoch),
        sequencer.get_progress(stream.epoch),
    );
    // A gateway's period has explicit gaps. One that release 0.1.0 began has only the node's name.
    let is_node_name = |writer: &str| {
        (config.nodes_with_role(Role::Gateway))
            .any(|node| writer.starts_with(&format!("{:.32}.", node.name)))
    };
    let writer = if lease.is_some_and(|lease| {
        lease.explicit_gaps || lease.writer.as_deref().is_some_and(is_node_name)
    }) {
        WriterKind::Gateway
    } else if progress
        .is_some_and(|progress| progress.end_date_us.is_some() && progress.idle_ms < max_idle_ms)
    {
        WriterKind::OtherProgram
    } else {
        WriterKind::Absent
    };
    Some((writer, stream.tracks.len(), max_idle_ms))
}

async fn wait_for_spools(
    origin: &Origin,
    name: &str,
    track_count: usize,
    requires_all: bool,
) -> anyhow::Result<()> {
    let client = ControlClient::new(origin.context.config())?;
    client
        .wait_for_spools(name, track_count, requires_all)
        .await
}
