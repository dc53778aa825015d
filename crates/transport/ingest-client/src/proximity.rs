//! Finds the origin that answers soonest, for a cluster whose origins are in several sites.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

/// Another origin must be this much faster than the preferred one, so that equals do not take turns.
const MIN_GAIN: Duration = Duration::from_millis(30);

/// Runs `probe` for all origins at once. Returns the first for which it succeeds, if that is clearly
/// faster than `preferred`.
pub(crate) async fn find_faster_origin<F: Future<Output = bool>>(
    origin_count: usize,
    preferred: usize,
    probe: impl Fn(usize) -> F,
) -> Option<usize> {
    let run_probe = |origin| {
        let result = probe(origin);
        async move { result.await.then_some(origin) }
    };
    let probes = FuturesUnordered::from_iter((0..origin_count).map(run_probe));
    let mut successes = probes.filter_map(std::future::ready);
    let first = successes.next().await.filter(|&first| first != preferred)?;
    let is_preferred = |origin| std::future::ready(origin == preferred);
    let is_close = timeout(MIN_GAIN, successes.any(is_preferred)).await == Ok(true);
    (!is_close).then_some(first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_clearly_faster_origin_with_a_quorum_replaces_the_preferred_one() {
        for (results, expected) in [
            ([(240, true), (160, true), (80, true)], Some(2)),
            ([(100, true), (160, true), (80, true)], None),
            ([(80, true), (160, true), (240, true)], None),
            ([(160, true), (240, true), (1, false)], None),
            ([(1, false), (240, true), (160, true)], Some(2)),
            ([(1, false); 3], None),
        ] {
            let probe = async |origin: usize| {
                tokio::time::sleep(Duration::from_millis(results[origin].0)).await;
                results[origin].1
            };
            assert_eq!(
                find_faster_origin(3, 0, probe).await,
                expected,
                "{results:?}"
            );
        }
    }
}
