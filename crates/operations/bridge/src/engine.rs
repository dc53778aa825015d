//! Starts ffmpeg and ffprobe.

use std::process::Stdio;

use anyhow::{Context, Result};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{ChildStderr, Command},
};

/// Returns a command with three pipes that logs only errors. Its process ends with this one, and
/// gets no signal from the terminal, so that it can finish its output.
pub(crate) fn build_command(program: &str) -> Result<Command> {
    let mut command = Command::new(program);
    command
        .args(["-hide_banner", "-loglevel", "error"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .process_group(0)
        .kill_on_drop(true);
    livetier_cluster::configure_child(command.as_std_mut(), &[])?;
    Ok(command)
}

pub(crate) async fn check_programs() -> Result<()> {
    for program in ["ffmpeg", "ffprobe"] {
        let output = build_command(program)?.arg("-version").output().await;
        output.with_context(|| format!("cannot run {program}; install the package ffmpeg"))?;
    }
    Ok(())
}

/// Logs each line of `stderr` as `describe_line` translates it.
pub(crate) async fn log_errors(stderr: ChildStderr, describe_line: fn(&str) -> Option<&str>) {
    let mut lines = BufReader::new(stderr).split(b'\n');
    while let Ok(Some(line)) = lines.next_segment().await {
        if let Some(message) = describe_line(String::from_utf8_lossy(&line).trim()) {
            tracing::warn!("ffmpeg: {message}");
        }
    }
}
