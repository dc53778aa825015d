//! Follows the program tables, and chooses the program to publish.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};

use super::{PAT_PID, PAT_TABLE_ID, PMT_TABLE_ID, compute_crc};
use crate::{frame::Track, report::Warnings};

const REGISTRATION_TAG: u8 = 0x05;
const LANGUAGE_TAG: u8 = 0x0a;
/// DVB's descriptors of AC-3, E-AC-3 and DTS.
const AUDIO_CODEC_TAGS: [u8; 3] = [0x6a, 0x7a, 0x7b];
/// It has the channels of Opus.
const EXTENSION_TAG: u8 = 0x7f;
/// The longest section, with its header.
const MAX_SECTION_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct Tables {
    /// The number and the PMT's PID of each program, by the number of their section of the PAT.
    pat_sections: BTreeMap<u8, Vec<(u16, u16)>>,
    programs: BTreeMap<u16, Program>,
    selected_number: Option<u16>,
    /// The start of an incomplete section of each PID.
    sections: BTreeMap<u16, Vec<u8>>,
    warnings: Warnings,
}

#[derive(Default)]
struct Program {
    /// The first video track, and the audio tracks.
    tracks: Vec<Track>,
    /// The PID and the type of each other stream.
    other_streams: Vec<(u16, u8)>,
    is_repeated: bool,
}

impl Tables {
    pub fn has_pid(&self, pid: u16) -> bool {
        pid == PAT_PID || self.iter_programs().any(|(_, pmt_pid)| pmt_pid == pid)
    }

    /// Returns the tracks to publish, if `payload` completes a table and they are known.
    pub fn read_payload(
        &mut self,
        pid: u16,
        starts_unit: bool,
        mut payload: &[u8],
    ) -> Option<Vec<Track>> {
        let mut has_section = false;
        if starts_unit {
            let pointer = payload.try_get_u8().ok()?;
            has_section = self.extend_section(pid, payload.split_off(..usize::from(pointer))?);
            self.sections.insert(pid, Vec::new());
        }
        has_section |= self.extend_section(pid, payload);
        has_section.then(|| self.select_program())?
    }

    /// Returns whether a valid section is complete.
    fn extend_section(&mut self, pid: u16, bytes: &[u8]) -> bool {
        let Some(buffer) = self.sections.remove(&pid) else {
            return false;
        };
        let buffer = [&buffer, bytes].concat();
        let (mut rest, mut has_section) = (&buffer[..], false);
        while let [_, high, low, ..] = *rest {
            let length = 3 + usize::from(u16::from_be_bytes([high, low]) & 0xfff);
            if length > MAX_SECTION_BYTES {
                return has_section;
            }
            let Some(section) = rest.split_off(..length) else {
                break;
            };
            has_section |= compute_crc(section) == 0 && self.read_section(pid, section).is_some();
        }
        self.sections.insert(pid, rest.into());
        has_section
    }

    fn read_section(&mut self, pid: u16, section: &[u8]) -> Option<()> {
        let (&[table_id, _, _, high, low, version, number, last_number], rest) =
            section.split_first_chunk()?;
        let (body, _crc) = rest.split_last_chunk::<4>()?;
        let program_number = u16::from_be_bytes([high, low]);
        match table_id {
            // The lowest bit is `current_next_indicator`.
            _ if version & 1 == 0 => return None,
            PAT_TABLE_ID if pid == PAT_PID => {
                let entries = body.chunks_exact(4);
                let entries = entries.map(|mut entry| (entry.get_u16(), entry.get_u16() & 0x1fff));
                // Program 0 is the network information.
                let entries = entries.filter(|&(number, _)| number != 0).collect();
                self.pat_sections.insert(number, entries);
                self.pat_sections.retain(|&number, _| number <= last_number);
                let numbers = Vec::from_iter(self.iter_programs().map(|(number, _)| number));
                self.programs.retain(|number, _| numbers.contains(number));
            }
            PMT_TABLE_ID
                if self
                    .iter_programs()
                    .any(|entry| entry == (program_number, pid)) =>
            {
                let mut program = parse_program(body)?;
                program.is_repeated = self.programs.contains_key(&program_number);
                self.programs.insert(program_number, program);
            }
            _ => return None,
        }
        Some(())
    }

    /// Prefers a program with video, then one with audio, then the selected one, and then the first.
    fn select_program(&mut self) -> Option<Vec<Track>> {
        let numbers = Vec::from_iter(self.iter_programs().map(|(number, _)| number));
        // A filtered multiplex can lack the PMTs of other programs.
        if !numbers
            .iter()
            .all(|number| self.programs.contains_key(number))
            && !self.programs.values().any(|program| program.is_repeated)
        {
            return None;
        }
        let programs = numbers
            .iter()
            .filter_map(|number| self.programs.get_key_value(number));
        let (&number, program) = programs.min_by_key(|&(&number, program)| {
            let has_video = program.tracks.iter().any(|track| track.is_video);
            (
                !has_video,
                program.tracks.is_empty(),
                Some(number) != self.selected_number,
            )
        })?;
        self.selected_number = Some(number);
        for other_number in numbers.iter().filter(|&&other| other != number) {
            self.warnings.warn_once(format!(
                "program {other_number} is left out, because program {number} is published"
            ));
        }
        for (pid, stream_type) in &program.other_streams {
            self.warnings.warn_once(format!(
                "track {pid} (stream type {stream_type:#04x}) is left out, \
                 because it is neither the first video nor audio"
            ));
        }
        Some(program.tracks.clone())
    }

    fn iter_programs(&self) -> impl Iterator<Item = (u16, u16)> {
        self.pat_sections.values().flatten().copied()
    }
}

fn parse_program(mut body: &[u8]) -> Option<Program> {
    let _pcr_pid = body.try_get_u16().ok()?;
    let is_blu_ray = read_descriptors(&mut body)?.contains(&&b"\x05\x04HDMV"[..]);
    let mut program = Program::default();
    while let [stream_type, high, low, ref rest @ ..] = *body {
        body = rest;
        let pid = u16::from_be_bytes([high, low]) & 0x1fff;
        let mut descriptors = read_descriptors(&mut body)?;
        // The others, such as a bit rate, can change without a new run.
        descriptors.retain(|descriptor| {
            [REGISTRATION_TAG, LANGUAGE_TAG, EXTENSION_TAG].contains(&descriptor[0])
                || AUDIO_CODEC_TAGS.contains(&descriptor[0])
        });
        // ffmpeg writes E-AC-3 with Blu-ray's own stream types in that container.
        let stream_type = match stream_type {
            0x84 | 0xa1 if is_blu_ray => 0x87,
            stream_type => stream_type,
        };
        let is_duplicate = |is_video| {
            (program.tracks.iter()).any(|track| track.id == pid || (is_video && track.is_video))
        };
        match classify_stream(stream_type, &descriptors) {
            Some(is_video) if !is_duplicate(is_video) => program.tracks.push(Track {
                id: pid,
                is_video,
                name: format_audio_name(&descriptors),
                header: [vec![stream_type], descriptors.concat()].concat().into(),
                format: Bytes::new(),
            }),
            _ => program.other_streams.push((pid, stream_type)),
        }
    }
    Some(program)
}

/// A language names a track, so that the name survives a change of the tracks' order.
fn format_audio_name(descriptors: &[&[u8]]) -> String {
    let language = descriptors.iter().find_map(|descriptor| match descriptor {
        [LANGUAGE_TAG, 4, code @ .., _audio_type] => str::from_utf8(code).ok(),
        _ => None,
    });
    match language.filter(|code| code.bytes().all(|byte| byte.is_ascii_lowercase())) {
        Some(language) => format!("audio-{language}"),
        None => "audio".into(),
    }
}

/// Takes a length and the descriptors after it from `bytes`. Each has its tag and its length.
fn read_descriptors<'a>(bytes: &mut &'a [u8]) -> Option<Vec<&'a [u8]>> {
    let length = bytes.try_get_u16().ok()? & 0xfff;
    let mut list = bytes.split_off(..usize::from(length))?;
    let descriptors = std::iter::from_fn(|| list.split_off(..2 + usize::from(*list.get(1)?)));
    Some(descriptors.collect())
}

/// Returns whether the stream is video, or `None` if it is neither video nor audio.
fn classify_stream(stream_type: u8, descriptors: &[&[u8]]) -> Option<bool> {
    match stream_type {
        0x01 | 0x02 | 0x10 | 0x1b | 0x21 | 0x24 | 0x33 | 0x42 | 0xd1 | 0xd2 | 0xea => Some(true),
        0x03 | 0x04 | 0x0f | 0x11 | 0x1c | 0x81 | 0x87 | 0x8a => Some(false),
        _ => descriptors.iter().find_map(|descriptor| match descriptor {
            [REGISTRATION_TAG, _, name @ ..] => match name.first_chunk()? {
                b"AV01" | b"HEVC" | b"VC-1" | b"drac" => Some(true),
                b"AC-3" | b"EAC3" | b"BSSD" | b"Opus" | [b'D', b'T', b'S', _] => Some(false),
                _ => None,
            },
            [tag, ..] => AUDIO_CODEC_TAGS.contains(tag).then_some(false),
            [] => None,
        }),
    }
}
