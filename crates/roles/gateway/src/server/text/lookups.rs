//! Asks the origins for the sections of a named run, which may have begun on another gateway or disk.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use livetier_cmaf::InitSection;
use livetier_ingest_client::IngestError;
use livetier_sequencer::text::TextSection;
use tokio::time::Instant;

use super::TextRegistry;
use crate::server::services::Services;

/// The oldest lookup is forgotten beyond this count.
const MAX_LOOKUPS: usize = 4096;
/// A segment whose path does not show its kind waits until this long after its run's first request.
const WAIT_TIMEOUT: Duration = Duration::from_millis(500);

/// Yields `None` if no origin has answered.
type Reply = Shared<BoxFuture<'static, Option<Arc<[TextSection]>>>>;

/// Oldest first.
#[derive(Default)]
pub(super) struct Lookups(VecDeque<Lookup>);

struct Lookup {
    stream: String,
    run: String,
    deadline: Instant,
    /// `None` once its sections are stored.
    reply: Option<Reply>,
}

impl TextRegistry {
    /// Starts or continues the lookup of `run`, and stores the sections that the gateway lacks.
    pub(super) async fn restore_sections(&self, stream: &str, run: &str, should_wait: bool) {
        let Some((reply, deadline)) =
            (self.lookups.lock()).start_lookup(stream, run, &self.services)
        else {
            return;
        };
        let sections = match should_wait {
            true => tokio::time::timeout_at(deadline, reply).await.ok(),
            false => reply.now_or_never(),
        };
        let Some(sections) = sections.flatten() else {
            return;
        };
        for TextSection { file, bytes } in sections.iter() {
            if let (Ok(outbox), Ok(init)) =
                (self.open_outbox(stream), InitSection::parse_text(bytes))
            {
                outbox.restore_section(run, file, init.into());
            }
        }
        if let Some(lookup) = self.lookups.lock().find_lookup(stream, run) {
            lookup.reply = None;
        }
    }
}

impl Lookups {
    /// Returns the reply and the end of the wait for it, unless the lookup is complete.
    fn start_lookup(
        &mut self,
        stream: &str,
        run: &str,
        services: &Arc<Services>,
    ) -> Option<(Reply, Instant)> {
        let call_origins = || {
            let (stream, run, services) = (stream.to_owned(), run.to_owned(), services.clone());
            let task = tokio::spawn(async move {
                match services.client.get_run_sections(&stream, &run).await {
                    Err(IngestError::Unavailable(_)) => None,
                    result => Some(result.unwrap_or_default().into()),
                }
            });
            task.map(|result| result.ok().flatten()).boxed().shared()
        };
        if self.find_lookup(stream, run).is_none() {
            self.0.push_back(Lookup {
                stream: stream.into(),
                run: run.into(),
                deadline: Instant::now() + WAIT_TIMEOUT,
                reply: Some(call_origins()),
            });
            self.0.drain(..self.0.len().saturating_sub(MAX_LOOKUPS));
        }
        let lookup = self.find_lookup(stream, run)?;
        let reply = lookup.reply.as_mut()?;
        if reply.peek().is_some_and(Option::is_none) {
            *reply = call_origins();
        }
        Some((reply.clone(), lookup.deadline))
    }

    fn find_lookup(&mut self, stream: &str, run: &str) -> Option<&mut Lookup> {
        (self.0.iter_mut()).rfind(|lookup| lookup.stream == stream && lookup.run == run)
    }

    /// The gateway has seen `run` begin, so no request need wait for its lookup.
    pub fn end_wait(&mut self, stream: &str, run: &str) {
        if let Some(lookup) = self.find_lookup(stream, run) {
            lookup.deadline = Instant::now();
        }
    }
}
