//! The WebVTT file format, with the `X-TIMESTAMP-MAP` header of HLS.

use std::borrow::Cow;

use livetier_timeline::{Cue, MAX_CUE_BYTES, TextFormat};

use crate::{ClockTime, MAX_TIME_US, Result, TextError, TextInput, decode_utf8};

pub(crate) const SIGNATURE: &str = "WEBVTT";
const ARROW: &str = "-->";
const MAX_QUOTED_CHARACTERS: usize = 80;

/// A line and its number, which counts from 1.
type Line<'a> = (usize, &'a str);

/// Parses a whole file. Cue identifiers and comments are dropped: hls.js discards a cue whose
/// identifier it has seen, and many encoders number the cues of each segment from 1.
pub fn parse_webvtt_file(bytes: &[u8]) -> Result<TextInput> {
    let text = normalize_lines(decode_utf8(bytes)?);
    let signature_end = text.trim_start().strip_prefix(SIGNATURE);
    if !signature_end.is_some_and(|rest| rest.chars().next().is_none_or(char::is_whitespace)) {
        return Err(TextError::MissingSignature);
    }
    let lines = Vec::from_iter((1..).zip(text.lines()));
    let (mut input, mut offset_us) = (TextInput::new(TextFormat::WebVtt), 0);
    // Each cue's offset, and its lines from the timing line on.
    let mut cues: Vec<(i64, Vec<Line>)> = Vec::new();
    let mut follows_cue = false;
    for block in split_blocks(&lines) {
        let first_timing = block.iter().position(|(_, line)| line.contains(ARROW));
        let (head, cue_lines) = block.split_at(first_timing.unwrap_or(block.len()));
        let keyword = find_keyword(block[0].1);
        follows_cue &= keyword.is_none();
        match keyword {
            Some(SIGNATURE) => offset_us = read_header(head, &mut input)?,
            Some("NOTE") if !cue_lines.first().is_some_and(starts_with_time) => continue,
            Some("NOTE") => {}
            Some(_) if cue_lines.is_empty() => read_definition(block, &mut input)?,
            _ => {
                // The line before a timing line is that cue's identifier.
                let text = &head[..head
                    .len()
                    .saturating_sub(usize::from(first_timing.is_some()))];
                if let Some(&line) = text.iter().find(|line| starts_with_time(line)) {
                    return Err(describe_line(line, "has a time, but no -->"));
                }
                // Players would skip text after an empty line. A number is a stray identifier.
                let is_number = matches!(text, [(_, line)] if line.trim().parse::<u64>().is_ok());
                if let Some((_, lines)) = cues.last_mut().filter(|_| follows_cue && !is_number) {
                    lines.extend(text);
                }
            }
        }
        // A timing line begins a cue even without an empty line before it.
        let chunks = cue_lines.chunk_by(|_, (_, line)| !line.contains(ARROW));
        cues.extend(chunks.map(|lines| (offset_us, lines.into())));
        follows_cue |= !cue_lines.is_empty();
    }
    for (offset_us, lines) in cues {
        (input.cues).extend(parse_cue(&lines)?.map(|cue| cue.shift_time(offset_us)));
    }
    input.cues.sort_by_key(|cue| cue.start_us);
    Ok(input)
}

/// Returns a cue that cannot end its block early, or begin another. `None` if it displays nothing.
pub(crate) fn create_cue(
    (start_us, end_us): (i64, i64),
    settings: &str,
    payload: &str,
) -> Result<Option<Cue>> {
    let payload = normalize_lines(payload).replace(ARROW, "--&gt;");
    let lines = Vec::from_iter(payload.lines().filter(|line| !line.trim_ascii().is_empty()));
    let is_setting = |word: &&str| !word.contains(ARROW) && !word.contains('\0');
    let settings = Vec::from_iter(settings.split_whitespace().filter(is_setting)).join(" ");
    let cue = Cue {
        start_us,
        end_us,
        text: lines.join("\n").into(),
        settings: (!settings.is_empty()).then(|| settings.into()),
        offset_us: 0,
    };
    if cue.count_bytes() > MAX_CUE_BYTES {
        return Err(TextError::CueTooLarge(cue.count_bytes()));
    }
    Ok(Some(cue).filter(|cue| !cue.text.trim().is_empty() && start_us < end_us))
}

/// Returns the payload of `cue`, with its offset added to the timestamp tags.
pub(crate) fn shift_payload(cue: &Cue) -> Cow<'_, str> {
    if cue.offset_us == 0 {
        return Cow::Borrowed(&cue.text);
    }
    let pieces = cue.text.split('<').enumerate().map(|(index, piece)| {
        let tag = piece.split_once('>').filter(|_| index > 0);
        match tag.and_then(|(tag, rest)| Some((parse_timestamp(tag)?, rest))) {
            Some((time_us, rest)) => {
                format!(
                    "{}>{rest}",
                    ClockTime(time_us.saturating_add(cue.offset_us))
                )
            }
            None => piece.into(),
        }
    });
    Cow::Owned(Vec::from_iter(pieces).join("<"))
}

fn normalize_lines(text: &str) -> String {
    // A file with CRLF that is written in text mode on Windows gets a second CR.
    text.replace("\r\r\n", "\n")
        .replace("\r\n", "\n")
        .replace('\r', "\n")
        .replace('\0', "\u{fffd}")
}

/// Splits `lines` at empty ones. A line of spaces belongs to its block, unless the start of another follows.
fn split_blocks<'a, 'b>(lines: &'b [Line<'a>]) -> Vec<&'b [Line<'a>]> {
    let is_blank = |(_, line): &Line| line.trim().is_empty();
    let mut blocks = Vec::new();
    for mut rest in lines.split(|(_, line)| line.is_empty()) {
        while let Some(first_index) = rest.iter().position(|line| !is_blank(line)) {
            rest = &rest[first_index..];
            let begins_block = |&index: &usize| {
                let has_timing =
                    || (rest[index..].iter().take(2)).any(|(_, line)| line.contains(ARROW));
                rest[index - 1].1.trim_ascii().is_empty()
                    && !is_blank(&rest[index])
                    && (find_keyword(rest[index].1).is_some() || has_timing())
            };
            let block;
            (block, rest) = rest.split_at((1..rest.len()).find(begins_block).unwrap_or(rest.len()));
            blocks.push(block);
        }
    }
    blocks
}

/// Returns the keyword of the block that `line` begins. Joined files have several headers.
fn find_keyword(line: &str) -> Option<&'static str> {
    let word = line
        .trim_start_matches('\u{feff}')
        .split_whitespace()
        .next()?;
    [SIGNATURE, "NOTE", "STYLE", "REGION"]
        .into_iter()
        .find(|keyword| *keyword == word)
}

fn starts_with_time((_, line): &Line) -> bool {
    let first_word = line.trim_start().split([' ', '\t', '-']).next();
    first_word.and_then(parse_timestamp).is_some()
}

/// Returns what `X-TIMESTAMP-MAP` adds to the file's times.
fn read_header(lines: &[Line], input: &mut TextInput) -> Result<i64> {
    let mut offset_us = 0;
    for &line in lines {
        if let Some(language) = line.1.strip_prefix("Language:") {
            let language = language.trim().replace('_', "-");
            let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
            input.language = Some(language)
                .filter(|text| (1..=35).contains(&text.len()) && text.bytes().all(is_valid));
        } else if let Some(fields) = line.1.strip_prefix("X-TIMESTAMP-MAP=") {
            input.has_mpeg2_times = true;
            offset_us = parse_timestamp_map(fields).ok_or_else(|| {
                describe_line(line, "must have MPEGTS:TICKS and LOCAL:HH:MM:SS.mmm")
            })?;
        }
    }
    Ok(offset_us)
}

fn parse_timestamp_map(fields: &str) -> Option<i64> {
    let find_field = |name| (fields.split(',')).find_map(|field| field.trim().strip_prefix(name));
    let ticks: u64 = find_field("MPEGTS:")?.parse().ok()?;
    let time_us = i64::try_from(u128::from(ticks) * 100 / 9).ok();
    Some(
        time_us.filter(|&time_us| time_us <= MAX_TIME_US)?
            - parse_timestamp(find_field("LOCAL:")?)?,
    )
}

/// Reads a `STYLE` or `REGION` block.
fn read_definition(block: &[Line], input: &mut TextInput) -> Result<()> {
    for (_, line) in block.iter().filter(|(_, line)| !line.trim().is_empty()) {
        input.definitions.extend([line, "\n"]);
    }
    input.definitions.push('\n');
    match input.definitions.len() {
        ..=MAX_CUE_BYTES => Ok(()),
        length => Err(TextError::CueTooLarge(length)),
    }
}

/// `lines` starts with a timing line.
fn parse_cue(lines: &[Line]) -> Result<Option<Cue>> {
    let (start, rest) = lines[0].1.split_once(ARROW).unwrap_or_default();
    let rest = rest.trim_start();
    let (end, settings) = rest.split_once([' ', '\t']).unwrap_or((rest, ""));
    let times_us = parse_timestamp(start.trim()).zip(parse_timestamp(end));
    let (start_us, end_us) = times_us.ok_or_else(|| {
        describe_line(lines[0], "must have the form HH:MM:SS.mmm --> HH:MM:SS.mmm")
    })?;
    if end_us < start_us {
        return Err(describe_line(lines[0], "ends before it starts"));
    }
    let payload = Vec::from_iter(lines[1..].iter().map(|(_, line)| *line)).join("\n");
    create_cue((start_us, end_us), settings, &payload)
}

/// Parses `[HH:]MM:SS.mmm`. A file that was converted from SRT may still have a decimal comma.
fn parse_timestamp(text: &str) -> Option<i64> {
    let parse_number = |digits: &str| {
        let is_number = digits.bytes().all(|byte| byte.is_ascii_digit());
        digits
            .parse::<u32>()
            .ok()
            .filter(|_| is_number)
            .map(i128::from)
    };
    let (clock, fraction) = text.split_once(['.', ','])?;
    let mut fields = clock.rsplitn(3, ':');
    let mut parse_field = || parse_number(fields.next()?).filter(|&value| value < 60);
    let (seconds, minutes) = (parse_field()?, parse_field()?);
    let hours = fields.next().map_or(Some(0), parse_number)?;
    let fraction_ms = parse_number(fraction).filter(|_| fraction.len() == 3)?;
    let time_us = (((hours * 60 + minutes) * 60 + seconds) * 1000 + fraction_ms) * 1000;
    (time_us <= MAX_TIME_US.into()).then_some(time_us as i64)
}

fn describe_line((line_number, line): Line, cause: &'static str) -> TextError {
    TextError::Syntax {
        line_number,
        line: line.chars().take(MAX_QUOTED_CHARACTERS).collect(),
        cause,
    }
}
