//! Parses only the new text of a long playlist.
//!
//! Successive versions of a 2-hour playlist share thousands of segments. A run of segments that is
//! byte for byte that of an earlier version, at the same numbers, has already been judged. It is
//! left out like the skipped segments of a delta.

use super::MediaPlaylist;
use crate::site::Resolver;

/// A shorter run is not worth keeping.
const MIN_RUN_LENGTH: usize = 128;
/// The end of a run is always parsed, because a player may start there.
const PARSED_TAIL_LENGTH: usize = 32;
/// A playlist that lists more segments after the run makes the next one replace the run.
const MAX_PARSED_LENGTH: usize = 96;

/// The segments of an earlier playlist that follow its first, up to any tag that carries state.
pub struct KnownRun {
    /// The number of the segment before the run.
    head_msn: u64,
    text: String,
    /// The offset in `text` at which each segment starts.
    offsets: Vec<usize>,
}

/// Parses `text`, and may replace `known`. The caller must judge and keep every listed segment.
pub fn parse_new_text(
    text: &str,
    known: &mut Option<KnownRun>,
    resolver: &mut Resolver,
) -> anyhow::Result<MediaPlaylist> {
    let (head, rest) = split_first_segment(text);
    if let Some(playlist) = known
        .as_ref()
        .and_then(|run| run.parse_around(head, rest, resolver))
    {
        known.take_if(|_| playlist.segments.len() > MAX_PARSED_LENGTH);
        return Ok(playlist);
    }
    let playlist = MediaPlaylist::parse(text, resolver)?;
    let max_hold_back_us = playlist.target_duration_us * PARSED_TAIL_LENGTH as u64 / 4;
    // The run of a long playlist also serves those that start later.
    let min_length = MIN_RUN_LENGTH.max(known.as_ref().map_or(0, |run| run.offsets.len() / 2));
    if (min_length..MediaPlaylist::MAX_KNOWN_SEGMENTS).contains(&playlist.segments.len())
        && playlist.hold_back_us <= Some(max_hold_back_us)
    {
        *known = Some(KnownRun::new(playlist.first_listed_msn, rest));
    }
    Ok(playlist)
}

impl KnownRun {
    fn new(head_msn: u64, text: &str) -> Self {
        let is_stateless = |line: &&str| {
            is_uri(line)
                || line.starts_with("#EXTINF:")
                || line.starts_with("#EXT-X-PROGRAM-DATE-TIME:")
        };
        let (mut offsets, mut length) = (vec![0], 0);
        for line in text.split_inclusive('\n').take_while(is_stateless) {
            length += line.len();
            offsets.extend(is_uri(line).then_some(length));
        }
        Self {
            head_msn,
            text: text[..length].to_owned(),
            offsets,
        }
    }

    /// Returns `None` if `rest` does not start with this run's segments, or the playlist is invalid.
    fn parse_around(
        &self,
        head: &str,
        rest: &str,
        resolver: &mut Resolver,
    ) -> Option<MediaPlaylist> {
        // A delta is much shorter than any run.
        if rest.len() < *self.offsets.get(MIN_RUN_LENGTH / 2)? {
            return None;
        }
        let head_msn = MediaPlaylist::parse(head, resolver).ok()?.first_listed_msn;
        let start = usize::try_from(head_msn.checked_sub(self.head_msn)?).ok()?;
        let end = self.offsets.len().checked_sub(PARSED_TAIL_LENGTH + 1)?;
        let omitted_count = end.checked_sub(start)? as u64;
        let tail = rest.strip_prefix(&self.text[self.offsets[start]..self.offsets[end]])?;
        let mut playlist = MediaPlaylist::parse(&[head, tail].concat(), resolver).ok()?;
        head_msn.checked_add(omitted_count + playlist.segments.len() as u64)?;
        if playlist.first_listed_msn != head_msn || playlist.segments.len() < PARSED_TAIL_LENGTH {
            return None;
        }
        playlist.head = Some((head_msn, playlist.segments.remove(0)));
        playlist.first_listed_msn += omitted_count + 1;
        Some(playlist)
    }
}

fn split_first_segment(text: &str) -> (&str, &str) {
    let mut length = 0;
    for line in text.split_inclusive('\n') {
        length += line.len();
        if is_uri(line) {
            break;
        }
    }
    text.split_at(length)
}

fn is_uri(line: &str) -> bool {
    !matches!(
        line.trim_ascii().chars().next(),
        None | Some('#' | '\u{feff}')
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::playlist::tests::call_with_resolver;

    fn render_playlist(first_msn: u64) -> String {
        let header = format!(
            "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first_msn}\n#EXT-X-MAP:URI=\"init\"\n"
        );
        (first_msn..first_msn + 300)
            .fold(header, |text, msn| text + &format!("#EXTINF:2,\ns{msn}\n"))
    }

    /// Parses `text` after the playlist that starts at segment 10.
    fn parse_second_version(text: &str) -> MediaPlaylist {
        call_with_resolver(|resolver| {
            let mut known = None;
            parse_new_text(&render_playlist(10), &mut known, resolver).unwrap();
            parse_new_text(text, &mut known, resolver).unwrap()
        })
    }

    #[test]
    fn identical_run_is_left_out_and_the_rest_keeps_its_numbers() {
        let playlist = parse_second_version(&render_playlist(13));
        assert_eq!(
            (playlist.first_msn, playlist.get_next_position().msn),
            (13, 313)
        );
        assert_eq!(playlist.segments.len(), PARSED_TAIL_LENGTH + 3);
        let (head_msn, head) = playlist.head.as_ref().unwrap();
        for (msn, segment) in playlist.iter_segments().chain([(*head_msn, head)]) {
            let path = segment.whole.as_ref().unwrap().resource.get_path();
            assert!(path.ends_with(&format!("/s{msn}")) && segment.init.is_some());
        }
    }

    #[test]
    fn run_serves_a_much_shorter_playlist() {
        let text = render_playlist(210);
        let playlist = parse_second_version(&text[..text.find("#EXTINF:2,\ns310\n").unwrap()]);
        assert_eq!(
            (playlist.first_msn, playlist.segments.len()),
            (210, PARSED_TAIL_LENGTH)
        );
    }

    #[test]
    fn any_difference_in_the_run_is_parsed() {
        for (original, altered) in [
            ("s150\n", "s151\n"),
            ("s150\n", "s150\n#EXT-X-DISCONTINUITY\n"),
            ("SEQUENCE:13", "SEQUENCE:14"),
            ("SEQUENCE:13", "SEQUENCE:9"),
            ("s312\n", "s312\n#EXT-X-MEDIA-SEQUENCE:14\n"),
        ] {
            let playlist = parse_second_version(&render_playlist(13).replace(original, altered));
            assert_eq!(playlist.segments.len(), 300, "{altered}");
        }
    }
}
