//! Reads and writes the encryption data of a fragment's samples (ISO/IEC 23001-7, sections 6 and 7).

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

use crate::{
    CmafError, Encryption, Fragment, KeyId, Pssh, Result, Sample,
    boxes::{filter_boxes, find_box, find_full_box, skip_bytes},
    encryption::{
        KEY_GROUPING_TYPE, KeyParameters, collect_pssh_boxes, find_key_grouping_box,
        parse_key_groups,
    },
    writer::build_box,
};

const USES_SUBSAMPLES: u32 = 0x2;
/// In `saiz` and `saio`: `aux_info_type` and its parameter are present.
const AUXILIARY_TYPE_PRESENT: u32 = 0x1;
/// A higher group description index refers to the `sgpd` box of the fragment itself.
const MAX_TRACK_GROUP_INDEX: usize = 0x1_0000;
const SUBSAMPLE_BYTES: usize = 6;
/// The header, version, flags and sample count of a `senc` box.
const SENC_PREFIX_BYTES: usize = 16;

/// What a player needs, apart from the key, to decrypt one sample.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SampleEncryption {
    parameters: KeyParameters,
    /// `parameters` is a `seig` sample group entry, and not the default of the sample entry.
    is_grouped: bool,
    /// The sample's entry in `senc`: its initialization vector, and then any subsample table.
    auxiliary_data: Bytes,
    has_subsamples: bool,
}

/// The key of a fragment's first encrypted sample, or the one that a clear lead announces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FragmentKey {
    pub key_id: KeyId,
    /// The `pssh` boxes of the `moof` box, concatenated. Only key rotation needs any.
    pub pssh: Bytes,
}

impl Fragment {
    /// Returns `None` if the fragment is clear, and announces no key in a `pssh` box.
    pub fn find_key(&self, encryption: &Encryption) -> Option<FragmentKey> {
        let pssh = collect_pssh_boxes(find_box(&self.bytes, "moof").ok()?).ok()?;
        let key_id = (self.samples.iter())
            .find_map(|sample| Some(sample.get_protection()?.parameters.key_id))
            .or_else(|| {
                Pssh::parse_all(&pssh)
                    .ok()?
                    .iter()
                    .find_map(|pssh| pssh.key_id)
            })
            .or((!pssh.is_empty()).then_some(encryption.default_key_id))?;
        Some(FragmentKey { key_id, pssh })
    }
}

impl Sample {
    /// Returns the encryption data, unless the sample is clear.
    pub(crate) fn get_protection(&self) -> Option<&SampleEncryption> {
        (self.encryption.as_deref()).filter(|encryption| encryption.parameters.is_protected)
    }

    /// Samples can share a `senc` box only if this is equal for them.
    pub(crate) fn has_subsamples(&self) -> bool {
        (self.encryption.as_ref()).is_some_and(|encryption| encryption.has_subsamples)
    }
}

impl SampleEncryption {
    /// Yields the byte ranges of the sample that are encrypted, wholly or in a pattern.
    pub fn iter_protected_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        let table = self.auxiliary_data.get(self.parameters.iv_bytes + 2..);
        let subsamples = table.unwrap_or_default().chunks_exact(SUBSAMPLE_BYTES);
        let mut end = 0;
        let ranges = subsamples.map(move |mut subsample| {
            let start = end + usize::from(subsample.get_u16());
            end = start + subsample.get_u32() as usize;
            start..end
        });
        let whole_sample = (!self.has_subsamples).then_some(0..usize::MAX);
        (ranges.chain(whole_sample)).filter(|range| !range.is_empty())
    }
}

/// Sets the encryption data of `samples`, which are those of `traf` in the fragment `bytes`. The offsets
/// in a `saio` box count from `base_offset`.
pub(crate) fn read_sample_encryption(
    bytes: &Bytes,
    (traf, base_offset): (&[u8], usize),
    encryption: &Encryption,
    samples: &mut [Sample],
) -> Result<()> {
    let Some(first) = samples.first() else {
        return Ok(());
    };
    let Some(defaults) = encryption.find_parameters(first.description_index)? else {
        return Ok(());
    };
    let local_groups = parse_key_groups(traf)?;
    let group_indices = read_group_indices(traf, samples.len())
        .map_err(|_| CmafError::InvalidEncryptionBox("sbgp"))?;
    let mut table = AuxiliaryTable::find(bytes, traf, base_offset, samples.len())?;
    for (sample, group_index) in samples.iter_mut().zip(group_indices) {
        let parameters = match group_index {
            0 => Some(defaults),
            1..=MAX_TRACK_GROUP_INDEX => encryption.groups.get(group_index - 1),
            _ => local_groups.get(group_index - MAX_TRACK_GROUP_INDEX - 1),
        };
        let parameters =
            parameters.ok_or(CmafError::OutOfRange("a group index in the sbgp box"))?;
        let (entry, has_subsamples) = table.read_entry(parameters)?;
        let sample_encryption = SampleEncryption {
            parameters: parameters.clone(),
            is_grouped: group_index > 0,
            auxiliary_data: bytes.slice_ref(entry),
            has_subsamples,
        };
        let last_range = sample_encryption.iter_protected_ranges().last();
        if has_subsamples && last_range.is_some_and(|range| range.end > sample.data.len()) {
            return Err(CmafError::OutOfRange("the size of an encrypted subsample"));
        }
        sample.encryption = Some(sample_encryption.into());
    }
    Ok(())
}

/// Returns the boxes of a `traf` box that describe the encryption of `samples`, or none if they are clear.
/// They are to be written at `offset` from the start of the `moof` box.
pub(crate) fn build_encryption_boxes(samples: &[Sample], offset: usize) -> Vec<u8> {
    let samples =
        Vec::from_iter((samples.iter()).filter_map(|sample| sample.encryption.as_deref()));
    let Some(first) = samples.first() else {
        return Vec::new();
    };
    let count = (samples.len() as u32).to_be_bytes();
    let flags = (USES_SUBSAMPLES * u32::from(first.has_subsamples)).to_be_bytes();
    let entries = Vec::from_iter(samples.iter().map(|sample| &sample.auxiliary_data[..]));
    let mut boxes = build_group_boxes(&samples);
    // A `saiz` box cannot state a size above 255. Players then read `senc` alone.
    let sizes = entries.iter().map(|entry| u8::try_from(entry.len()).ok());
    let sizes: Option<Vec<u8>> = sizes.collect();
    if let Some(sizes) = sizes.filter(|sizes| sizes.iter().any(|&size| size > 0)) {
        boxes.extend(build_box(b"saiz", &[&[0; 5], &count, &sizes]));
        let build_saio = |offset: usize| {
            build_box(
                b"saio",
                &[&1_u64.to_be_bytes(), &(offset as u32).to_be_bytes()],
            )
        };
        let senc_offset = offset + boxes.len() + build_saio(0).len();
        boxes.extend(build_saio(senc_offset + SENC_PREFIX_BYTES));
    }
    boxes.extend(build_box(b"senc", &[&flags, &count, &entries.concat()]));
    boxes
}

/// Returns the offset fields, of 4 or 8 bytes, of the `saio` boxes in `traf`.
pub(crate) fn list_auxiliary_offset_fields(traf: &[u8]) -> Result<Vec<&[u8]>> {
    let mut fields = Vec::new();
    for saio in filter_boxes(traf, "saio") {
        let (version, mut entries) = skip_auxiliary_type(saio)?;
        let count = entries.try_get_u32()? as usize;
        fields.extend((entries.chunks_exact(if version == 0 { 4 } else { 8 })).take(count));
    }
    Ok(fields)
}

/// The remaining auxiliary data of the samples of one `traf` box.
enum AuxiliaryTable<'a> {
    Absent,
    /// The entries of a `senc` box.
    Senc {
        entries: &'a [u8],
        has_subsamples: bool,
    },
    /// What the `saio` and `saiz` boxes locate, if there is no `senc` box.
    Located {
        entries: &'a [u8],
        default_size: u8,
        sizes: &'a [u8],
    },
}

impl<'a> AuxiliaryTable<'a> {
    fn find(
        bytes: &'a [u8],
        traf: &'a [u8],
        base_offset: usize,
        sample_count: usize,
    ) -> Result<Self> {
        if let Ok((_, flags, mut entries)) = find_full_box(traf, "senc") {
            return match entries.try_get_u32()? as usize {
                0 => Ok(Self::Absent),
                count if count != sample_count => {
                    Err(CmafError::OutOfRange("the sample count of the senc box"))
                }
                _ => Ok(Self::Senc {
                    entries,
                    has_subsamples: flags & USES_SUBSAMPLES != 0,
                }),
            };
        }
        let Ok(saiz) = find_box(traf, "saiz") else {
            return Ok(Self::Absent);
        };
        let (_, mut sizes) = skip_auxiliary_type(saiz)?;
        let (default_size, _sample_count) = (sizes.try_get_u8()?, sizes.try_get_u32()?);
        let [mut field] = list_auxiliary_offset_fields(traf)?[..] else {
            return Err(CmafError::OutOfRange("the entry count of the saio box (1)"));
        };
        let offset = base_offset.saturating_add(field.get_uint(field.len()) as usize);
        Ok(Self::Located {
            entries: (bytes.get(offset..)).ok_or(CmafError::InvalidEncryptionBox("saio"))?,
            default_size,
            sizes,
        })
    }

    /// Returns the data of the next sample, and whether that has a subsample table.
    fn read_entry(&mut self, parameters: &KeyParameters) -> Result<(&'a [u8], bool)> {
        let iv_bytes = parameters.iv_bytes;
        match self {
            Self::Absent if iv_bytes > 0 => Err(CmafError::MissingBox("senc")),
            Self::Absent => Ok((&[], false)),
            Self::Senc {
                entries,
                has_subsamples,
            } => {
                let size = measure_entry(entries, iv_bytes, *has_subsamples);
                let entry = size.and_then(|size| entries.split_off(..size));
                let entry = entry.ok_or(CmafError::InvalidEncryptionBox("senc"))?;
                Ok((entry, *has_subsamples))
            }
            Self::Located {
                entries,
                default_size,
                sizes,
            } => {
                let size = Some(*default_size).filter(|&size| size > 0);
                let size = size.or_else(|| sizes.try_get_u8().ok());
                let entry = size.and_then(|size| entries.split_off(..size.into()));
                let entry = entry.map(|entry| (entry, entry.len() > iv_bytes));
                let entry = entry.filter(|&(entry, has_subsamples)| {
                    measure_entry(entry, iv_bytes, has_subsamples) == Some(entry.len())
                });
                entry.ok_or(CmafError::InvalidEncryptionBox("saiz"))
            }
        }
    }
}

/// Returns the size of the first entry in `entries`.
fn measure_entry(entries: &[u8], iv_bytes: usize, has_subsamples: bool) -> Option<usize> {
    if !has_subsamples {
        return Some(iv_bytes);
    }
    let subsample_count = entries.get(iv_bytes..)?.try_get_u16().ok()?;
    Some(iv_bytes + 2 + SUBSAMPLE_BYTES * usize::from(subsample_count))
}

/// Returns the version of a `saiz` or `saio` box, and its fields after the optional type.
fn skip_auxiliary_type(mut content: &[u8]) -> Result<(u8, &[u8])> {
    let header = content.try_get_u32()?;
    let type_bytes = 8 * usize::from(header & AUXILIARY_TYPE_PRESENT != 0);
    Ok((header.to_be_bytes()[0], skip_bytes(content, type_bytes)?))
}

/// Returns the index of each sample's `seig` group. 0 selects the defaults of the sample entry.
fn read_group_indices(traf: &[u8], sample_count: usize) -> Result<Vec<usize>> {
    let mut indices = Vec::new();
    if let Some((version, fields)) = find_key_grouping_box(traf, "sbgp") {
        let mut fields = skip_bytes(fields, 4 * usize::from(version == 1))?;
        for _ in 0..fields.try_get_u32()? {
            let (count, index) = (fields.try_get_u32()?, fields.try_get_u32()?);
            let end = sample_count.min(indices.len() + count as usize);
            indices.resize(end, index as usize);
        }
    }
    indices.resize(sample_count, 0);
    Ok(indices)
}

/// Returns `sbgp` and `sgpd`, with one entry for each run of samples that share a group.
fn build_group_boxes(samples: &[&SampleEncryption]) -> Vec<u8> {
    let runs = Vec::from_iter(samples.chunk_by(|sample, next| {
        (sample.is_grouped, &sample.parameters) == (next.is_grouped, &next.parameters)
    }));
    let (mut assignments, mut groups) = (Vec::new(), Vec::new());
    for run in &runs {
        groups.extend(run[0].is_grouped.then_some(&run[0].parameters.bytes));
        let index = usize::from(run[0].is_grouped) * (MAX_TRACK_GROUP_INDEX + groups.len());
        assignments.put_u32(run.len() as u32);
        assignments.put_u32(index as u32);
    }
    let Some(first) = groups.first() else {
        return Vec::new();
    };
    let has_equal_lengths = groups.iter().all(|group| group.len() == first.len());
    let mut descriptions = Vec::new();
    descriptions.put_u32(u32::from(has_equal_lengths) * first.len() as u32);
    descriptions.put_u32(groups.len() as u32);
    for group in groups {
        if !has_equal_lengths {
            descriptions.put_u32(group.len() as u32);
        }
        descriptions.put_slice(group);
    }
    let run_count = (runs.len() as u32).to_be_bytes();
    [
        build_box(
            b"sbgp",
            &[&[0; 4], KEY_GROUPING_TYPE, &run_count, &assignments],
        ),
        build_box(b"sgpd", &[&[1, 0, 0, 0], KEY_GROUPING_TYPE, &descriptions]),
    ]
    .concat()
}
