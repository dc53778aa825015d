//! Derives RFC 6381 codec strings and channel counts from decoder configurations.

use bytes::Buf;

use crate::{
    CmafError, Result,
    audio_config::AudioConfig,
    boxes::{find_box, skip_bytes},
};

const MPEG4_AUDIO: u8 = 0x40;

/// Returns the codec string of the sample entry `kind` with the child boxes `children`.
pub(crate) fn format_codecs(kind: &[u8; 4], children: &[u8]) -> Result<String> {
    let name = kind.escape_ascii();
    Ok(match kind {
        b"avc1" | b"avc3" => {
            let profile_and_level = skip_bytes(find_box(children, "avcC")?, 1)?.try_get_uint(3)?;
            format!("{name}.{profile_and_level:06x}")
        }
        b"hvc1" | b"hev1" => format!("{name}.{}", format_hevc(find_box(children, "hvcC")?)?),
        b"av01" => format_av1(find_box(children, "av1C")?)?,
        b"vp09" => {
            let [profile, level, format, _] = skip_bytes(find_box(children, "vpcC")?, 4)?
                .try_get_u32()?
                .to_be_bytes();
            format!("vp09.{profile:02}.{level:02}.{:02}", format >> 4)
        }
        b"mp4a" => match parse_audio_config(children)? {
            (_, Some(config)) => format!("mp4a.40.{}", config.object_type),
            (object_type_indication, None) => format!("mp4a.{object_type_indication:02X}"),
        },
        b"Opus" => "opus".into(),
        b"ac-3" | b"ec-3" | b"fLaC" => name.to_string(),
        _ => return Err(CmafError::UnsupportedCodec(name.to_string())),
    })
}

/// Returns the channel count from the decoder configuration. The sample entry often says 2.
pub(crate) fn count_channels(kind: &[u8; 4], children: &[u8]) -> Result<Option<u16>> {
    // The low 4 bits of the argument are `acmod` and `lfeon` (ETSI TS 102 366).
    let count_ac3_channels =
        |bits: u64| [2, 1, 2, 3, 3, 4, 4, 5][(bits >> 1 & 7) as usize] + (bits & 1) as u16;
    Ok(match kind {
        b"mp4a" => parse_audio_config(children)?
            .1
            .and_then(|config| config.channel_count),
        b"Opus" => Some(
            skip_bytes(find_box(children, "dOps")?, 1)?
                .try_get_u8()?
                .into(),
        ),
        b"ac-3" => Some(count_ac3_channels(
            find_box(children, "dac3")?.try_get_uint(3)? >> 10,
        )),
        b"ec-3" => Some(count_ac3_channels(
            find_box(children, "dec3")?.try_get_uint(4)?,
        )),
        _ => None,
    })
}

/// ISO/IEC 14496-15, annex E.
fn format_hevc(config: &[u8]) -> Result<String> {
    let mut fields = skip_bytes(config, 1)?;
    let profile = fields.try_get_u8()?;
    let compatibility = fields.try_get_u32()?.reverse_bits();
    let mut constraints = fields.try_get_uint(6)? << 16;
    let level = fields.try_get_u8()?;
    let space = ["", "A", "B", "C"][usize::from(profile >> 6)];
    let tier = if profile & 0x20 == 0 { 'L' } else { 'H' };
    let mut text = format!("{space}{}.{compatibility:X}.{tier}{level}", profile & 0x1f);
    while constraints != 0 {
        text += &format!(".{:X}", constraints >> 56);
        constraints <<= 8;
    }
    Ok(text)
}

fn format_av1(mut config: &[u8]) -> Result<String> {
    if config.is_empty() {
        return Err(CmafError::EmptyCodecConfiguration);
    }
    let [_, profile_and_level, flags, _] = config.try_get_u32()?.to_be_bytes();
    let (profile, level) = (profile_and_level >> 5, profile_and_level & 0x1f);
    let tier = if flags & 0x80 == 0 { 'M' } else { 'H' };
    let bit_depth = [8, 8, 10, 12][usize::from(flags >> 5 & 3)];
    Ok(format!("av01.{profile}.{level:02}{tier}.{bit_depth:02}"))
}

fn parse_audio_config(children: &[u8]) -> Result<(u8, Option<AudioConfig>)> {
    let (object_type_indication, bytes) = find_audio_config(children)?;
    let config =
        bytes.map(|bytes| AudioConfig::parse(bytes).ok_or(CmafError::EmptyCodecConfiguration));
    Ok((object_type_indication, config.transpose()?))
}

/// Returns the object type indication in `esds`, and the configuration if it is MPEG-4 audio.
pub(crate) fn find_audio_config(children: &[u8]) -> Result<(u8, Option<&[u8]>)> {
    let stream = enter_descriptor(skip_bytes(find_box(children, "esds")?, 4)?, 3)?;
    // CMAF forbids the optional fields of the ES_Descriptor.
    let mut decoder = enter_descriptor(skip_bytes(stream, 3)?, 4)?;
    let object_type_indication = decoder.try_get_u8()?;
    if object_type_indication != MPEG4_AUDIO {
        return Ok((object_type_indication, None));
    }
    let config = enter_descriptor(skip_bytes(decoder, 12)?, 5)?;
    Ok((MPEG4_AUDIO, Some(config)))
}

/// Returns the content of the descriptor at the start of `bytes`.
fn enter_descriptor(mut bytes: &[u8], expected_tag: u8) -> Result<&[u8]> {
    if bytes.try_get_u8()? != expected_tag {
        return Err(CmafError::OutOfRange("a descriptor tag in esds"));
    }
    let mut size = 0;
    for _ in 0..4 {
        let byte = bytes.try_get_u8()?;
        size = size << 7 | usize::from(byte & 0x7f);
        if byte & 0x80 == 0 {
            break;
        }
    }
    Ok(&bytes[..size.min(bytes.len())])
}
