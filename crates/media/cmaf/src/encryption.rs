//! Reads how a track is encrypted (ISO/IEC 23001-7). Nothing here needs or holds a content key.

use bytes::{Buf, Bytes};

use crate::{
    CmafError, Result,
    boxes::{filter_boxes, find_box, find_full_box, iterate_boxes, skip_bytes},
    writer::build_box,
};

/// Limits the `pssh` boxes of one `moov` or `moof` box, because every manifest repeats them.
pub const MAX_PSSH_BYTES: usize = 16 << 10;
pub(crate) const KEY_GROUPING_TYPE: &[u8; 4] = b"seig";

/// The identifier of a content key.
pub type KeyId = [u8; 16];

/// What the initialization section of an encrypted track declares.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Encryption {
    pub scheme: EncryptionScheme,
    /// A track with key rotation may have all zeros here.
    pub default_key_id: KeyId,
    /// The `pssh` boxes of the `moov` box, concatenated.
    pub pssh: Bytes,
    /// For each sample entry. That of a clear lead has none.
    entry_parameters: Vec<Option<KeyParameters>>,
    default_description_index: u32,
    /// The `seig` sample groups of the `stbl` box.
    pub(crate) groups: Vec<KeyParameters>,
}

/// The protection schemes that CMAF allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EncryptionScheme {
    Cenc,
    Cbcs,
}

/// One `pssh` box: the data with which one DRM system requests a licence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pssh {
    pub system_id: u128,
    /// The first key that a box of version 1 lists.
    pub key_id: Option<KeyId>,
    /// The whole box.
    pub bytes: Bytes,
    /// Its `Data` field.
    pub data: Bytes,
}

/// The fields that a `tenc` box and a `seig` sample group entry share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct KeyParameters {
    pub is_protected: bool,
    /// The size of each sample's initialization vector. It is 0 if all samples share one.
    pub iv_bytes: usize,
    pub key_id: KeyId,
    /// The encoded fields.
    pub bytes: Bytes,
}

impl Encryption {
    /// Each of the sample entries `entries` has `fixed_bytes` before its child boxes. Returns `None`
    /// for a clear track.
    pub(crate) fn parse(moov: &[u8], entries: &[u8], fixed_bytes: usize) -> Result<Option<Self>> {
        let (mut first, mut entry_parameters) = (None, Vec::new());
        for (kind, entry) in iterate_boxes(entries) {
            let mut parameters = None;
            if is_encrypted_entry(&kind) {
                let children = skip_bytes(entry, fixed_bytes)?;
                let scheme = EncryptionScheme::parse(children)?;
                let (_, _, mut tenc) = find_full_box(children, "sinf/schi/tenc")?;
                let key_id = parameters.insert(KeyParameters::read(&mut tenc)?).key_id;
                first.get_or_insert((scheme, key_id));
            }
            entry_parameters.push(parameters);
        }
        let Some((scheme, default_key_id)) = first else {
            return Ok(None);
        };
        Ok(Some(Self {
            scheme,
            default_key_id,
            pssh: collect_pssh_boxes(moov)?,
            entry_parameters,
            default_description_index: skip_bytes(find_box(moov, "mvex/trex")?, 8)?
                .try_get_u32()?,
            groups: parse_key_groups(find_box(moov, "trak/mdia/minf/stbl")?)?,
        }))
    }

    /// Returns the defaults of the sample entry with the 1-based `description_index`, or `None` if
    /// that entry is clear.
    pub(crate) fn find_parameters(
        &self,
        description_index: Option<u32>,
    ) -> Result<Option<&KeyParameters>> {
        let index = description_index.unwrap_or(self.default_description_index);
        let entry = self.entry_parameters.get((index as usize).wrapping_sub(1));
        let entry = entry.ok_or(CmafError::OutOfRange("a sample description index"))?;
        Ok(entry.as_ref())
    }
}

impl EncryptionScheme {
    /// Returns the four-character code.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Cenc => "cenc",
            Self::Cbcs => "cbcs",
        }
    }

    fn parse(children: &[u8]) -> Result<Self> {
        let (_, _, mut schm) = find_full_box(children, "sinf/schm")?;
        match &schm.try_get_u32()?.to_be_bytes() {
            b"cenc" => Ok(Self::Cenc),
            b"cbcs" => Ok(Self::Cbcs),
            other => Err(CmafError::UnsupportedEncryptionScheme(
                other.escape_ascii().to_string(),
            )),
        }
    }
}

impl Pssh {
    /// Parses the `pssh` boxes among the consecutive boxes `boxes`.
    pub fn parse_all(boxes: &[u8]) -> Result<Vec<Self>> {
        let parsed = filter_boxes(boxes, "pssh").map(|content| {
            Self::parse(content).map_err(|_| CmafError::InvalidEncryptionBox("pssh"))
        });
        parsed.collect()
    }

    fn parse(content: &[u8]) -> Result<Self> {
        let mut fields = content;
        let [version, ..] = fields.try_get_u32()?.to_be_bytes();
        let system_id = fields.try_get_u128()?;
        let key_count = if version > 0 {
            fields.try_get_u32()? as usize
        } else {
            0
        };
        let key_id = fields.first_chunk().copied().filter(|_| key_count > 0);
        fields = skip_bytes(fields, key_count * size_of::<KeyId>())?;
        let data_bytes = fields.try_get_u32()? as usize;
        let data = fields.get(..data_bytes).ok_or(CmafError::Truncated)?;
        Ok(Self {
            system_id,
            key_id,
            bytes: build_box(b"pssh", &[content]).into(),
            data: Bytes::copy_from_slice(data),
        })
    }
}

impl KeyParameters {
    /// Consumes the fields at the start of `input`.
    fn read(input: &mut &[u8]) -> Result<Self> {
        let start = *input;
        let [_, _, protected_flag, iv_bytes] = input.try_get_u32()?.to_be_bytes();
        let key_id = input.try_get_u128()?.to_be_bytes();
        if !matches!(iv_bytes, 0 | 8 | 16) {
            return Err(CmafError::OutOfRange("Per_Sample_IV_Size (0, 8 or 16)"));
        }
        if protected_flag != 0 && iv_bytes == 0 {
            let constant_iv_bytes = input.try_get_u8()?;
            *input = skip_bytes(input, constant_iv_bytes.into())?;
        }
        Ok(Self {
            is_protected: protected_flag != 0,
            iv_bytes: iv_bytes.into(),
            key_id,
            bytes: Bytes::copy_from_slice(&start[..start.len() - input.len()]),
        })
    }
}

/// Returns the type that the sample entry `kind` had before its encryption.
pub(crate) fn find_original_format(kind: [u8; 4], children: &[u8]) -> Result<[u8; 4]> {
    match is_encrypted_entry(&kind) {
        true => Ok(find_box(children, "sinf/frma")?
            .try_get_u32()?
            .to_be_bytes()),
        false => Ok(kind),
    }
}

/// Returns the `pssh` boxes in the `moov` or `moof` box `parent`, concatenated.
pub(crate) fn collect_pssh_boxes(parent: &[u8]) -> Result<Bytes> {
    let boxes = Pssh::parse_all(parent)?.into_iter();
    let bytes = Bytes::from_iter(boxes.flat_map(|pssh| pssh.bytes));
    if bytes.len() > MAX_PSSH_BYTES {
        return Err(CmafError::TooLarge {
            object: "the total of the pssh boxes",
            limit_bytes: MAX_PSSH_BYTES,
        });
    }
    Ok(bytes)
}

/// Returns the entries of the `sgpd` box of type `seig` in the `stbl` or `traf` box `parent`.
pub(crate) fn parse_key_groups(parent: &[u8]) -> Result<Vec<KeyParameters>> {
    let Some((version, mut fields)) = find_key_grouping_box(parent, "sgpd") else {
        return Ok(Vec::new());
    };
    if version != 1 {
        return Err(CmafError::OutOfRange(
            "the version of the sgpd box of type seig (1)",
        ));
    }
    let mut read_entries = || -> Result<_> {
        let default_length = fields.try_get_u32()?;
        let entries = (0..fields.try_get_u32()?).map(|_| {
            let length = match default_length {
                0 => fields.try_get_u32()?,
                length => length,
            };
            let entry = fields.split_off(..length as usize);
            KeyParameters::read(&mut entry.ok_or(CmafError::Truncated)?)
        });
        entries.collect()
    };
    read_entries().map_err(|_| CmafError::InvalidEncryptionBox("sgpd"))
}

/// Returns the version of the `sgpd` or `sbgp` box of type `seig`, and its fields after that type.
pub(crate) fn find_key_grouping_box<'a>(
    parent: &'a [u8],
    kind: &'static str,
) -> Option<(u8, &'a [u8])> {
    filter_boxes(parent, kind).find_map(|content| {
        let fields = content.get(4..)?.strip_prefix(KEY_GROUPING_TYPE)?;
        Some((content[0], fields))
    })
}

fn is_encrypted_entry(kind: &[u8; 4]) -> bool {
    matches!(kind, b"encv" | b"enca")
}
