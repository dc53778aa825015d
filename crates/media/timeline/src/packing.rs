//! The packed form of a page of a [`crate::PagedDeque`]: about 20 bytes for each part.
//!
//! A page is a version byte, the number of elements (1 byte) and of checksums (4), the checksums,
//! and the other fields. Each field is stored as its difference from a prediction, and only if it has one.

use std::{array, collections::VecDeque, sync::Arc};

use serde::{Serialize, de::DeserializeOwned};

use crate::{Checksum, InitId, Part, Segment, SegmentHeader};

/// Snapshots hold packed pages, so any change of a [`Pack`] implementation needs another version.
const VERSION: u8 = 1;
const HEADER_BYTES: usize = 6;
/// Pages are verified when they are loaded, so only a bug can cause this.
const MALFORMED: &str = "a packed page is malformed";

/// An element that can be stored as its difference from the previous one.
pub trait Pack: Clone {
    fn pack(&self, previous: Option<&Self>, writer: &mut PageWriter);

    fn unpack(previous: Option<&Self>, reader: &mut PageReader) -> Self;

    /// Appends the checksums that [`Self::pack`] writes.
    fn copy_checksums(&self, output: &mut Vec<Checksum>);
}

#[derive(Default)]
pub struct PageWriter {
    checksums: Vec<[u8; 16]>,
    fields: Vec<u8>,
}

pub struct PageReader<'a> {
    element_count: usize,
    checksums: &'a [[u8; 16]],
    fields: &'a [u8],
}

impl PageWriter {
    pub fn write_checksum(&mut self, checksum: Checksum) {
        self.checksums.push(checksum.0);
    }

    /// Writes a mask of the fields that differ from `predicted`, and their differences.
    pub fn write_fields<const N: usize>(&mut self, fields: [u64; N], predicted: [u64; N]) {
        let differences: [_; N] =
            array::from_fn(|index| fields[index].wrapping_sub(predicted[index]) as i64);
        self.write_integer(join_flags(differences.map(|difference| difference != 0)));
        for difference in differences
            .into_iter()
            .filter(|&difference| difference != 0)
        {
            self.write_integer(difference);
        }
    }

    /// Writes a rare value in the general encoding.
    pub fn write_value(&mut self, value: &impl Serialize) {
        let encoded = livetier_encoding::encode(value);
        self.write_integer(encoded.len());
        self.fields.extend(encoded);
    }

    fn write_integer(&mut self, value: impl Serialize) {
        let mut buffer = [0; 10];
        let encoded = postcard::to_slice(&value, &mut buffer).expect("a varint has 10 bytes");
        self.fields.extend_from_slice(encoded);
    }
}

impl<'a> PageReader<'a> {
    /// Returns `None` if `page` has another version, or is too short.
    pub(crate) fn new(page: &'a [u8]) -> Option<Self> {
        let (&[VERSION, element_count, count @ ..], body) =
            page.split_first_chunk::<HEADER_BYTES>()?
        else {
            return None;
        };
        let (checksums, fields) = body.split_at_checked(16 * u32::from_le_bytes(count) as usize)?;
        Some(Self {
            element_count: element_count.into(),
            checksums: checksums.as_chunks().0,
            fields,
        })
    }

    pub fn read_checksum(&mut self) -> Checksum {
        Checksum(*self.checksums.split_off_first().expect(MALFORMED))
    }

    pub fn read_fields<const N: usize>(&mut self, mut fields: [u64; N]) -> [u64; N] {
        let mask: u64 = self.read_integer();
        for index in (0..N).filter(|index| mask >> index & 1 != 0) {
            fields[index] = fields[index].wrapping_add_signed(self.read_integer());
        }
        fields
    }

    pub fn read_value<T: DeserializeOwned>(&mut self) -> T {
        let length = self.read_integer();
        livetier_encoding::decode(self.fields.split_off(..length).expect(MALFORMED))
            .expect(MALFORMED)
    }

    pub(crate) fn count_elements(&self) -> usize {
        self.element_count
    }

    pub(crate) fn copy_checksums(&self, output: &mut Vec<Checksum>) {
        output.extend(self.checksums.iter().copied().map(Checksum));
    }

    pub(crate) fn unpack_page<T: Pack>(mut self) -> VecDeque<T> {
        let mut elements = VecDeque::with_capacity(self.element_count);
        for _ in 0..self.element_count {
            elements.push_back(T::unpack(elements.back(), &mut self));
        }
        elements
    }

    fn read_integer<T: DeserializeOwned>(&mut self) -> T {
        let value;
        (value, self.fields) = postcard::take_from_bytes(self.fields).expect(MALFORMED);
        value
    }
}

/// Returns the packed form of up to 255 `elements`.
pub(crate) fn pack_page<T: Pack>(elements: &VecDeque<T>) -> Vec<u8> {
    let (mut writer, mut previous) = (PageWriter::default(), None);
    for element in elements {
        element.pack(previous.replace(element), &mut writer);
    }
    let counts = [VERSION, elements.len() as u8];
    let checksum_count = (writer.checksums.len() as u32).to_le_bytes();
    [
        &counts[..],
        &checksum_count,
        writer.checksums.as_flattened(),
        &writer.fields,
    ]
    .concat()
}

/// Returns a field whose bits are `flags`.
pub fn join_flags<const N: usize>(flags: [bool; N]) -> u64 {
    (flags.iter().rev()).fold(0, |bits, &flag| 2 * bits + u64::from(flag))
}

/// The inverse of [`join_flags`].
pub fn split_flags<const N: usize>(bits: u64) -> [bool; N] {
    array::from_fn(|index| bits >> index & 1 != 0)
}

impl Pack for u64 {
    fn pack(&self, previous: Option<&Self>, writer: &mut PageWriter) {
        writer.write_integer(self.wrapping_sub(*previous.unwrap_or(&0)) as i64);
    }

    fn unpack(previous: Option<&Self>, reader: &mut PageReader) -> Self {
        (previous.unwrap_or(&0)).wrapping_add_signed(reader.read_integer())
    }

    fn copy_checksums(&self, _: &mut Vec<Checksum>) {}
}

/// A part is predicted by the part at its position in the previous segment.
impl Pack for Part {
    fn pack(&self, previous: Option<&Self>, writer: &mut PageWriter) {
        let list_fields = Self::list_fields;
        writer.write_fields(list_fields(self), previous.map_or([0; _], list_fields));
        writer.write_checksum(self.checksum);
    }

    fn unpack(previous: Option<&Self>, reader: &mut PageReader) -> Self {
        let [duration_us, length, flags] =
            reader.read_fields(previous.map_or([0; _], Self::list_fields));
        let [independent, last] = split_flags(flags);
        Self {
            duration_us: duration_us as u32,
            length: length as u32,
            checksum: reader.read_checksum(),
            independent,
            last,
        }
    }

    fn copy_checksums(&self, output: &mut Vec<Checksum>) {
        output.push(self.checksum);
    }
}

impl Part {
    fn list_fields(&self) -> [u64; 3] {
        let flags = join_flags([self.independent, self.last]);
        [self.duration_us.into(), self.length.into(), flags]
    }
}

impl Pack for Segment {
    fn pack(&self, previous: Option<&Self>, writer: &mut PageWriter) {
        writer.write_fields(self.list_fields(false), predict_segment(previous));
        if self.has_rare_fields() {
            writer.write_value(&(&self.substitute, &self.cues));
        }
        for (index, part) in self.parts.iter().enumerate() {
            part.pack(
                previous.and_then(|previous| previous.parts.get(index)),
                writer,
            );
        }
    }

    fn unpack(previous: Option<&Self>, reader: &mut PageReader) -> Self {
        let [
            date_us,
            decode_time_us,
            duration_us,
            part_count,
            flags,
            msn,
            start_us,
            first_part_index,
            offset_us,
            discontinuity_sequence,
            init,
        ] = reader.read_fields(predict_segment(previous));
        let [has_init, has_decode_time, closed, has_rare_fields] = split_flags(flags);
        let (substitute, cues): (_, Option<Arc<_>>) = match has_rare_fields {
            true => reader.read_value(),
            false => (None, None),
        };
        let unpack_part = |index| {
            Part::unpack(
                previous.and_then(|previous| previous.parts.get(index)),
                reader,
            )
        };
        Self {
            header: SegmentHeader {
                msn,
                date_us: date_us as i64,
                program_date_offset_us: offset_us as i64,
                discontinuity_sequence,
                init: has_init.then_some(InitId(init)),
                decode_time_us: has_decode_time.then_some(decode_time_us),
            },
            start_us,
            duration_us: duration_us as u32,
            first_part_index,
            parts: (0..part_count as usize).map(unpack_part).collect(),
            closed,
            substitute,
            cues,
        }
    }

    fn copy_checksums(&self, output: &mut Vec<Checksum>) {
        output.extend(self.parts.iter().map(|part| part.checksum));
    }
}

impl Segment {
    /// With `is_successor`, returns the fields of an equal segment that follows this one.
    fn list_fields(&self, is_successor: bool) -> [u64; 11] {
        let (header, part_count) = (self.header, self.parts.len() as u64);
        let advance = |value: u64, step: u64| value.wrapping_add(step * u64::from(is_successor));
        let advance_time = |time_us| advance(time_us, self.duration_us.into());
        let (has_init, has_decode_time) = (header.init.is_some(), header.decode_time_us.is_some());
        [
            advance_time(header.date_us as u64),
            header.decode_time_us.map_or(0, advance_time),
            self.duration_us.into(),
            part_count,
            join_flags([
                has_init,
                has_decode_time,
                self.closed,
                self.has_rare_fields(),
            ]),
            advance(header.msn, 1),
            advance_time(self.start_us),
            advance(self.first_part_index, part_count),
            header.program_date_offset_us as u64,
            header.discontinuity_sequence,
            header.init.map_or(0, |init| init.0),
        ]
    }

    fn has_rare_fields(&self) -> bool {
        self.substitute.is_some() || self.cues.is_some()
    }
}

fn predict_segment(previous: Option<&Segment>) -> [u64; 11] {
    previous.map_or([0; _], |previous| previous.list_fields(true))
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;
    use crate::{Substitute, TrackId};

    fn generate_segment() -> impl Strategy<Value = Segment> {
        let header = any::<(u64, i64, i64, u64, Option<u64>, Option<u64>)>().prop_map(|fields| {
            SegmentHeader {
                msn: fields.0,
                date_us: fields.1,
                program_date_offset_us: fields.2,
                discontinuity_sequence: fields.3,
                init: fields.4.map(InitId),
                decode_time_us: fields.5,
            }
        });
        let part = any::<(u32, u32, [u8; 16], bool, bool)>().prop_map(|fields| Part {
            duration_us: fields.0,
            length: fields.1,
            checksum: Checksum(fields.2),
            independent: fields.3,
            last: fields.4,
        });
        let fields = any::<(u64, u32, u64, bool, Option<(u8, u64)>, bool)>();
        (header, prop::collection::vec(part, 0..8), fields).prop_map(|(header, parts, fields)| {
            Segment {
                header,
                start_us: fields.0,
                duration_us: fields.1,
                first_part_index: fields.2,
                parts,
                closed: fields.3,
                substitute: fields.4.map(|(track, init)| Substitute {
                    track: TrackId(track),
                    init: InitId(init),
                }),
                cues: fields.5.then(Arc::default),
            }
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn segments_round_trip(segments in prop::collection::vec_deque(generate_segment(), 1..6)) {
            let (page, mut packed, mut expected) = (pack_page(&segments), Vec::new(), Vec::new());
            let reader = PageReader::new(&page).unwrap();
            reader.copy_checksums(&mut packed);
            segments.iter().for_each(|segment| segment.copy_checksums(&mut expected));
            prop_assert_eq!((reader.unpack_page(), packed), (segments, expected));
        }
    }

    #[test]
    fn stored_page_of_regular_segments_keeps_its_bytes() {
        let create_segment = |index: u64| Segment {
            header: SegmentHeader {
                msn: 5 + index,
                date_us: 10 * index as i64,
                program_date_offset_us: 0,
                discontinuity_sequence: 2,
                init: Some(InitId(3)),
                decode_time_us: None,
            },
            start_us: 10 * index,
            duration_us: 10,
            first_part_index: index,
            parts: vec![Part {
                duration_us: 10,
                length: 20 + index as u32,
                checksum: Checksum([9; 16]),
                independent: true,
                last: false,
            }],
            closed: true,
            substitute: None,
            cues: None,
        };
        let first = [0xbc, 0x0c, 20, 2, 10, 10, 4, 6, 7, 20, 40, 2];
        let expected = [&[1, 2, 2, 0, 0, 0][..], &[9; 32], &first, &[0, 2, 2]].concat();
        assert_eq!(pack_page(&[0, 1].map(create_segment).into()), expected);
    }
}
