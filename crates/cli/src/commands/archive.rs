//! `livetier archive`.

use anyhow::Result;
use livetier_archive::{ArchiveOptions, Progress, archive_stream};
use tokio_util::sync::CancellationToken;

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line, print_message},
};

/// Write a stream to a directory or to S3, as static HLS and DASH. Run it again to resume
#[derive(clap::Args)]
pub struct Arguments {
    /// The name of the stream
    name: String,
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_ environment variables
    #[arg(long, value_name = "URL")]
    output: String,
    /// Stop at the newest complete segment, instead of at the stream's end
    #[arg(long)]
    no_follow: bool,
    /// The limit of the download from the origins, in Mbit/s
    #[arg(long, value_name = "MBIT", default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    max_rate: u32,
    #[command(flatten)]
    location: ClusterLocation,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let options = ArchiveOptions {
        stream: arguments.name,
        output: arguments.output,
        follows_stream: !arguments.no_follow,
        max_bytes_per_s: u64::from(arguments.max_rate) * 125_000,
    };
    let (config_path, stop) = (arguments.location.config_path(), CancellationToken::new());
    livetier_node::watch_termination_signals(stop.clone())?;
    let report_progress =
        |progress| print_message(format_args!("archived {}", format_progress(progress)));
    let progress = archive_stream(&config_path, &options, stop, report_progress).await?;
    let ending = match progress.is_complete {
        true if progress.lost_segment_count > 0 => "It has the rest of the stream",
        true => "It is complete",
        false if progress.is_interrupted => "A signal has stopped it; run this again to continue",
        false => "The stream continues, and so does the archive if you run this again",
    };
    match arguments.json {
        true => print_json(&progress),
        false => print_line(format_args!(
            "{} has {}. {ending}.",
            options.output,
            format_progress(progress)
        )),
    }?;
    Ok(Outcome::from_success(
        (progress.is_complete || !progress.is_interrupted) && progress.lost_segment_count == 0,
    ))
}

fn format_progress(progress: Progress) -> String {
    let Progress {
        segment_count,
        duration_s,
        bytes,
        ..
    } = progress;
    let losses = match progress.lost_segment_count {
        0 => String::new(),
        count => format!(", and gaps for {count} lost segments"),
    };
    format!(
        "{duration_s:.0} s in {segment_count} segments, {:.1} MB{losses}",
        bytes as f64 / 1e6
    )
}
