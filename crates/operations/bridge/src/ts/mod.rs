//! MPEG-TS, as in ISO/IEC 13818-1.

mod reader;
mod streams;
mod tables;
mod writer;

pub(crate) use reader::TsReader;
pub(crate) use writer::TsWriter;

const PACKET_BYTES: usize = 188;
const MAX_PAYLOAD_BYTES: usize = PACKET_BYTES - 4;
const SYNC_BYTE: u8 = 0x47;
const PAT_PID: u16 = 0;
const PAT_TABLE_ID: u8 = 0;
const PMT_TABLE_ID: u8 = 2;
/// Timestamps have 33 bits.
const TIMESTAMP_MODULUS: i64 = 1 << 33;

fn compute_crc(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Mpeg2, bytes) as u32
}

#[cfg(test)]
mod tests;
