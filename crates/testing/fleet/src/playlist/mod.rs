//! Parsers for HLS playlists and steering manifests. They share no code with the servers.

mod media;
mod multivariant;
mod overlap;
mod steering;
mod tags;
#[cfg(test)]
pub mod tests;

use std::str::FromStr;

use anyhow::{Context, ensure};

pub use media::{MediaEntry, MediaPlaylist, Segment};
pub use multivariant::{Multivariant, Route, Variant};
pub use overlap::{KnownRun, parse_new_text};
pub use steering::SteeringManifest;

/// Calls `handle_line` with the name and value of each tag, or with `""` and each URI.
fn parse_lines<'a>(
    text: &'a str,
    mut handle_line: impl FnMut(&'a str, &'a str) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut lines = text
        .trim_start_matches('\u{feff}')
        .lines()
        .map(str::trim_ascii)
        .zip(1..);
    ensure!(
        lines.next().is_some_and(|(line, _)| line == "#EXTM3U"),
        "the playlist does not start with #EXTM3U"
    );
    for (line, number) in lines.filter(|(line, _)| !line.is_empty()) {
        let (name, value) = match line.starts_with('#') {
            true => line.split_once(':').unwrap_or((line, "")),
            false => ("", line),
        };
        handle_line(name, value).with_context(|| format!("playlist line {number}"))?;
    }
    Ok(())
}

/// An attribute list, such as `DURATION=0.333,URI="a,b.m4s"`.
#[derive(Clone, Copy)]
struct Attributes<'a>(&'a str);

impl<'a> Attributes<'a> {
    fn get_text(self, name: &str) -> Option<&'a str> {
        (self.iter_pairs()).find_map(|(key, value)| (key == name).then_some(value))
    }

    /// Yields the name and value of each attribute, up to the first malformed one.
    fn iter_pairs(self) -> impl Iterator<Item = (&'a str, &'a str)> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let (key, tail) = rest.split_once('=')?;
            let (value, tail) = match tail.strip_prefix('"') {
                Some(quoted) => quoted.split_once('"')?,
                None => tail.split_once(',').unwrap_or((tail, "")),
            };
            rest = tail;
            Some((key.trim_matches([',', ' ']), value))
        })
    }

    fn require_text(self, name: &str) -> anyhow::Result<&'a str> {
        self.get_text(name)
            .with_context(|| format!("the attribute {name} is missing"))
    }

    fn get_integer<T: FromStr>(self, name: &str) -> anyhow::Result<Option<T>> {
        self.get_text(name).map(parse_integer).transpose()
    }

    fn get_duration_us(self, name: &str) -> anyhow::Result<Option<u64>> {
        self.get_text(name).map(parse_duration_us).transpose()
    }

    fn has_flag(self, name: &str) -> bool {
        self.get_text(name) == Some("YES")
    }
}

fn parse_integer<T: FromStr>(text: &str) -> anyhow::Result<T> {
    text.trim()
        .parse()
        .ok()
        .with_context(|| format!("{text:?} is not a valid integer"))
}

fn parse_duration_us(text: &str) -> anyhow::Result<u64> {
    let seconds = text
        .trim()
        .parse::<f64>()
        .ok()
        .filter(|seconds| (0.0..=1e6).contains(seconds));
    Ok(
        (seconds.with_context(|| format!("{text:?} is not a valid duration"))? * 1e6).round()
            as u64,
    )
}
