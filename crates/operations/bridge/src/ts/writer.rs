//! Writes the frames of one run as a transport stream that has only their tracks.

use std::{collections::BTreeMap, sync::Arc};

use bytes::{BufMut, Bytes};

use super::{
    MAX_PAYLOAD_BYTES, PAT_PID, PAT_TABLE_ID, PMT_TABLE_ID, SYNC_BYTE, TIMESTAMP_MODULUS,
    compute_crc,
};
use crate::frame::{Frame, Track};

const PMT_PID: u16 = 0x20;
const FIRST_TRACK_PID: u16 = 0x100;
const NULL_PID: u16 = 0x1fff;
const PROGRAM_NUMBER: u16 = 1;

pub(crate) struct TsWriter {
    tracks: Vec<Arc<Track>>,
    continuity_counters: BTreeMap<u16, u8>,
    /// What precedes the next frame.
    pub(super) output: Vec<u8>,
}

impl TsWriter {
    pub fn new(tracks: Vec<Arc<Track>>) -> Self {
        // The program has no clock reference, and no descriptors.
        let mut pmt = [0xe000 | NULL_PID, 0xf000].map(u16::to_be_bytes).concat();
        for (pid, track) in (FIRST_TRACK_PID..).zip(&tracks) {
            let (stream_type, descriptors) = track.header.split_at(1);
            pmt.put_slice(stream_type);
            pmt.put_u16(0xe000 | pid);
            pmt.put_u16(0xf000 | descriptors.len() as u16);
            pmt.put_slice(descriptors);
        }
        let mut writer = Self {
            tracks,
            continuity_counters: BTreeMap::new(),
            output: Vec::new(),
        };
        let pat = [PROGRAM_NUMBER, 0xe000 | PMT_PID]
            .map(u16::to_be_bytes)
            .concat();
        writer.write_section(PAT_PID, (PAT_TABLE_ID, PROGRAM_NUMBER), &pat);
        writer.write_section(PMT_PID, (PMT_TABLE_ID, PROGRAM_NUMBER), &pmt);
        writer
    }

    pub fn get_pid(&self, track: &Track) -> u16 {
        let index = self.tracks.iter().position(|own| **own == *track);
        FIRST_TRACK_PID + index.expect("a run has the tracks of its frames") as u16
    }

    /// Returns the frame's packets.
    pub fn write_frame(&mut self, frame: &Frame, time: Option<i64>) -> Bytes {
        let pid = self.get_pid(&frame.track);
        let stream_id = if frame.track.is_video { 0xe0 } else { 0xc0 };
        let mut header = vec![0x80, 0, 0];
        if let Some(time) = time.map(|time| time.max(0)) {
            header = vec![0x80, 0xc0, 10];
            header.put_uint(encode_timestamp(3, time + frame.composition_offset), 5);
            header.put_uint(encode_timestamp(1, time), 5);
        }
        // With a length, ffmpeg need not wait for the next PES packet.
        let length = u16::try_from(header.len() + frame.payload.len()).unwrap_or(0);
        let pes = [
            &[0, 0, 1, stream_id][..],
            &length.to_be_bytes(),
            &header,
            &frame.payload,
        ];
        self.write_packets(pid, &pes.concat());
        std::mem::take(&mut self.output).into()
    }

    pub(super) fn write_section(&mut self, pid: u16, (table_id, number): (u8, u16), body: &[u8]) {
        // The first byte points to the section.
        let mut payload = vec![0, table_id];
        payload.put_u16(0xb000 | (body.len() as u16 + 9));
        payload.put_u16(number);
        payload.put_slice(&[0xc1, 0, 0]);
        payload.put_slice(body);
        payload.put_u32(compute_crc(&payload[1..]));
        payload.resize(payload.len().next_multiple_of(MAX_PAYLOAD_BYTES), 0xff);
        self.write_packets(pid, &payload);
    }

    fn write_packets(&mut self, pid: u16, unit: &[u8]) {
        let counter = self.continuity_counters.entry(pid).or_default();
        for (index, payload) in unit.chunks(MAX_PAYLOAD_BYTES).enumerate() {
            let adaptation_bytes = MAX_PAYLOAD_BYTES - payload.len();
            self.output.put_u8(SYNC_BYTE);
            self.output
                .put_u16(if index == 0 { 0x4000 | pid } else { pid });
            self.output
                .put_u8(if adaptation_bytes > 0 { 0x30 } else { 0x10 } | *counter);
            // Its length, no flags, and stuffing.
            let adaptation = [adaptation_bytes.saturating_sub(1) as u8, 0].into_iter();
            let adaptation = adaptation.chain(std::iter::repeat(0xff));
            self.output.extend(adaptation.take(adaptation_bytes));
            self.output.put_slice(payload);
            *counter = (*counter + 1) & 0xf;
        }
    }
}

fn encode_timestamp(prefix: u64, time: i64) -> u64 {
    let time = time.rem_euclid(TIMESTAMP_MODULUS) as u64;
    prefix << 36
        | (time >> 30) << 33
        | (time >> 15 & 0x7fff) << 17
        | (time & 0x7fff) << 1
        | 0x1_0001_0001
}
