//! The frame layout and constants of RFC 9113, sections 4 to 7.

pub const HEADER_BYTES: usize = 9;
/// The default SETTINGS_MAX_FRAME_SIZE, which this server never raises.
pub const MAX_PAYLOAD_BYTES: usize = 16_384;
pub const MAX_STREAM_ID: u32 = (1 << 31) - 1;
pub const DEFAULT_WINDOW: i32 = 65_535;

pub mod kind {
    pub const DATA: u8 = 0;
    pub const HEADERS: u8 = 1;
    pub const PRIORITY: u8 = 2;
    pub const RST_STREAM: u8 = 3;
    pub const SETTINGS: u8 = 4;
    pub const PUSH_PROMISE: u8 = 5;
    pub const PING: u8 = 6;
    pub const GOAWAY: u8 = 7;
    pub const WINDOW_UPDATE: u8 = 8;
    pub const CONTINUATION: u8 = 9;
}

pub mod flag {
    pub const END_STREAM: u8 = 0x01;
    pub const ACK: u8 = 0x01;
    pub const END_HEADERS: u8 = 0x04;
    pub const PADDED: u8 = 0x08;
    pub const PRIORITY: u8 = 0x20;
}

pub mod setting {
    pub const HEADER_TABLE_SIZE: u16 = 1;
    pub const ENABLE_PUSH: u16 = 2;
    pub const MAX_CONCURRENT_STREAMS: u16 = 3;
    pub const INITIAL_WINDOW_SIZE: u16 = 4;
    pub const MAX_FRAME_SIZE: u16 = 5;
    pub const MAX_HEADER_LIST_SIZE: u16 = 6;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    NoError = 0,
    Protocol = 1,
    Internal = 2,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Cancel = 8,
    Compression = 9,
    EnhanceYourCalm = 11,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub length: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
}

impl Header {
    pub fn decode(bytes: &[u8; HEADER_BYTES]) -> Self {
        let [high, middle, low, kind, flags, stream @ ..] = *bytes;
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        Self {
            length,
            kind,
            flags,
            stream: decode_u31(stream),
        }
    }

    pub fn encode(self) -> [u8; HEADER_BYTES] {
        let [_, high, middle, low] = (self.length as u32).to_be_bytes();
        let mut bytes = [high, middle, low, self.kind, self.flags, 0, 0, 0, 0];
        bytes[5..].copy_from_slice(&self.stream.to_be_bytes());
        bytes
    }

    pub fn has_flag(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// Removes the padding of a DATA or HEADERS `payload`.
    pub fn strip_padding(self, payload: &[u8]) -> Result<&[u8], ErrorCode> {
        if !self.has_flag(flag::PADDED) {
            return Ok(payload);
        }
        let (&padding_length, rest) = payload.split_first().ok_or(ErrorCode::FrameSize)?;
        let length = rest
            .len()
            .checked_sub(padding_length.into())
            .ok_or(ErrorCode::Protocol)?;
        Ok(&rest[..length])
    }
}

/// Decodes a 31-bit field, ignoring the reserved bit.
pub fn decode_u31(bytes: [u8; 4]) -> u32 {
    u32::from_be_bytes(bytes) & MAX_STREAM_ID
}

pub fn encode_setting(identifier: u16, value: u32) -> [u8; 6] {
    let mut bytes = [0; 6];
    bytes[..2].copy_from_slice(&identifier.to_be_bytes());
    bytes[2..].copy_from_slice(&value.to_be_bytes());
    bytes
}

pub fn encode_frame(kind: u8, flags: u8, stream: u32, payload: &[u8], output: &mut Vec<u8>) {
    output.extend_from_slice(
        &Header {
            length: payload.len(),
            kind,
            flags,
            stream,
        }
        .encode(),
    );
    output.extend_from_slice(payload);
}
