//! Shares one run of an operation between the callers that arrived before it started.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot};

/// Further callers wait for a later run.
const MAX_BATCH_SIZE: usize = 16_384;

/// Batches calls of an operation whose result is valid only for callers that precede its start,
/// such as a linearizable read.
pub struct Batcher<T> {
    callers: mpsc::Sender<oneshot::Sender<T>>,
}

impl<T: Clone + Send + 'static> Batcher<T> {
    /// Starts the batching task, which ends when the batcher is dropped. A run starts when callers
    /// wait and the previous run has either ended or lasted for `overlap_after`.
    pub fn new<F>(
        overlap_after: Duration,
        mut operation: impl FnMut() -> F + Send + 'static,
    ) -> Self
    where
        F: Future<Output = T> + Send + 'static,
    {
        let (callers, mut queue) = mpsc::channel::<oneshot::Sender<T>>(MAX_BATCH_SIZE);
        tokio::spawn(async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
                let (batch, run) = (std::mem::take(&mut batch), operation());
                let task = tokio::spawn(async move {
                    let result = run.await;
                    for caller in batch {
                        let _ = caller.send(result.clone());
                    }
                });
                let _ = tokio::time::timeout(overlap_after, task).await;
            }
        });
        Self { callers }
    }

    /// Returns the result of a run that starts after this call; `None` if the runtime shuts down.
    pub async fn join_next_run(&self) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.callers.send(sender).await.ok()?;
        receiver.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_that_arrive_during_a_run_share_the_next_one() {
        let mut run_count = 0;
        let batcher = Batcher::new(Duration::from_millis(50), move || {
            run_count += 1;
            async move {
                sleep(Duration::from_millis(10)).await;
                run_count
            }
        });
        let late_callers = async {
            sleep(Duration::from_millis(5)).await;
            join_all((0..100).map(|_| batcher.join_next_run())).await
        };
        let (first, late) = tokio::join!(batcher.join_next_run(), late_callers);
        assert_eq!((first, late), (Some(1), vec![Some(2); 100]));
    }
}
