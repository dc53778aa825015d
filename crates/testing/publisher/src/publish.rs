//! Runs the streams of one `livetier publish` command.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use tokio::task::JoinSet;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    IngestClient, PublishOptions, PublishReport, api::validate_name, clip::Clip, ladder::Ladder,
    source::MediaSource, stream::StreamPublisher, uploader::Uploader,
};

/// How long the requests that are still open at the end may take to get their reply.
const FINISH_TIMEOUT: Duration = Duration::from_secs(1);

/// Publishes until `options.duration` has passed or `stop` is cancelled.
///
/// `on_live` gets the name of each stream once its history is written and each of its tracks has an
/// acknowledged live part. `client` and its clones must not be used afterwards.
pub async fn publish_streams(
    client: IngestClient,
    options: PublishOptions,
    stop: CancellationToken,
    on_live: impl Fn(&str) + Clone + Send + 'static,
) -> Result<PublishReport> {
    let names = list_stream_names(&options)?;
    let source: Arc<dyn MediaSource> = match &options.cmaf[..] {
        _ if options.demo => Arc::new(Clip::load_demo()?),
        [] => Arc::new(Ladder::new(&options)),
        paths => Arc::new(Clip::load_files(paths)?),
    };
    let seed = options.seed.unwrap_or_else(rand::random);
    let uploader = Arc::new(Uploader::new(client, options.output_dir.as_deref())?);
    let (options, fault_tasks, mut tasks) = (Arc::new(options), TaskTracker::new(), JoinSet::new());
    let stop = stop.child_token();
    for (index, name) in (0..).zip(names) {
        let publisher = StreamPublisher {
            name,
            writer: format!("publish-{:016x}", rand::random::<u64>()),
            bound_client: Default::default(),
            seed: seed.wrapping_add(index),
            options: options.clone(),
            source: source.clone(),
            uploader: uploader.clone(),
            fault_tasks: fault_tasks.clone(),
        };
        tasks.spawn(run_stream(publisher, stop.clone(), on_live.clone()));
    }
    let results = tasks.join_all().await;
    fault_tasks.close();
    let _ = tokio::time::timeout(FINISH_TIMEOUT, fault_tasks.wait()).await;
    uploader.client.finish_attempts(FINISH_TIMEOUT).await;
    results.into_iter().collect::<Result<()>>()?;
    uploader.create_report(seed)
}

/// A failure cancels `stop`, so that the other streams stop too.
async fn run_stream(
    publisher: StreamPublisher,
    stop: CancellationToken,
    on_live: impl FnOnce(&str),
) -> Result<()> {
    let result = match stop
        .run_until_cancelled(publisher.publish_stream(on_live))
        .await
    {
        Some(Err(error)) => Err(error),
        _ if publisher.options.end => publisher.end_stream().await,
        _ => Ok(()),
    };
    result
        .inspect_err(|_| stop.cancel())
        .with_context(|| format!("stream {:?}", publisher.name))
}

fn list_stream_names(options: &PublishOptions) -> Result<Vec<String>> {
    let names = match options.stream_count {
        Some(count) => (1..=count)
            .map(|number| format!("{}-{number}", options.stream))
            .collect(),
        None => vec![options.stream.clone()],
    };
    names
        .iter()
        .try_for_each(|name| validate_name("--stream", name))?;
    Ok(names)
}
