//! Prints the lag, the stalls and each edge's traffic for each period of a saved run.
//!
//! The arguments after the directory are the periods' boundaries, in seconds since the start.

use std::error::Error;
use std::io::Write;

use livetier_history::{CohortSecond, EdgeSecond, History, Merge};

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = arguments
        .next()
        .ok_or("usage: print_timeline DIRECTORY BOUNDARY_S...")?;
    let boundaries_s: Vec<u64> = arguments.map(|s| s.parse()).collect::<Result<_, _>>()?;
    let history = History::read_directory(directory.as_ref())?;
    let start_s = history.workers.first().ok_or("no history")?.start_us / 1_000_000;
    let mut output = std::io::stdout().lock();
    for period in boundaries_s.windows(2) {
        let seconds = start_s + period[0]..start_s + period[1];
        let (mut total, mut stalls) = (CohortSecond::default(), String::new());
        for (key, cohort) in &history.cohorts {
            let parts = merge_all(cohort.seconds.range(seconds.clone()));
            if parts.stalls > 0 {
                let edge = key.failed_edge.as_deref().unwrap_or("-");
                stalls += &format!(" {}/{edge}={}", key.group, parts.stalls);
            }
            total.merge_from(parts);
        }
        let [median_ms, p99_ms] = [0.5, 0.99].map(|q| total.lag_us.get_quantile(q) / 1000);
        writeln!(
            output,
            "{} to {} s: lag p50 {median_ms} ms p99 {p99_ms} ms, {} stalls{stalls}",
            period[0], period[1], total.stalls
        )?;
        for (edge, traffic) in &history.edges {
            let traffic: EdgeSecond = merge_all(traffic.range(seconds.clone()));
            writeln!(
                output,
                "  {edge}: {} viewers, {} refusals, {} errors, {} connections",
                traffic.viewers / (period[1] - period[0]),
                traffic.refusals,
                traffic.errors,
                traffic.connections
            )?;
        }
    }
    for worker in &history.workers {
        let lag_ms = worker.scheduling_lag_us.get_quantile(0.99) / 1000;
        writeln!(
            output,
            "shard {} thread {}: scheduling lag p99 {lag_ms} ms",
            worker.shard_index, worker.thread_index
        )?;
    }
    Ok(())
}

fn merge_all<'a, T>(seconds: impl Iterator<Item = (&'a u64, &'a T)>) -> T
where
    T: Merge + Clone + Default + 'a,
{
    seconds.fold(T::default(), |mut total, (_, second)| {
        total.merge_from(second.clone());
        total
    })
}
