//! Sends an operator's request to whichever origin answers.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use livetier_node::{NodeConfig, Role};
use reqwest::{Response, StatusCode};
use tokio::time::{Instant, sleep};

use crate::{
    ControlClient,
    replies::{REQUEST_TIMEOUT, describe_refusal},
};

/// How long a request is retried, which covers an election.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl ControlClient {
    /// Reads `path` from all origins, and passes each reply to `send_request` as it arrives, until
    /// that returns a reply with a definite outcome.
    pub(crate) async fn call_any_origin<F: Future<Output = reqwest::Result<Response>>>(
        &self,
        path: &str,
        token: &str,
        send_request: impl Fn(Response) -> F,
    ) -> Result<Response> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let mut reads: FuturesUnordered<_> = (self.config.nodes_with_role(Role::Origin))
                .filter_map(NodeConfig::https_url)
                .map(|url| self.http.get(url + path).bearer_auth(token))
                .map(|request| request.timeout(REQUEST_TIMEOUT).send())
                .collect();
            let (mut errors, mut has_answer) = (Vec::new(), false);
            // An origin may have missed a change of tokens, so only a majority's 401 is final.
            let mut tolerated_refusals = reads.len() / 2;
            while let Some(read) = reads.next().await {
                has_answer |= read.is_ok();
                match async { send_request(read?).await }.await {
                    Ok(reply)
                        if reply.status() == StatusCode::UNAUTHORIZED && tolerated_refusals > 0 =>
                    {
                        tolerated_refusals -= 1;
                        errors.push(describe_refusal(reply).await);
                    }
                    Ok(reply) if reply.status().is_server_error() => {
                        errors.push(describe_refusal(reply).await)
                    }
                    Ok(reply) => return Ok(reply),
                    Err(error) => errors.push(anyhow!(error).root_cause().to_string()),
                }
                if Instant::now() >= deadline {
                    break;
                }
            }
            ensure!(
                has_answer && Instant::now() < deadline,
                "no origin confirmed the request: {}",
                errors.join("; ")
            );
            sleep(RETRY_DELAY).await;
        }
    }
}
