//! The packed form of the parts of a recording.

use livetier_timeline::{
    Checksum, InitId, PackedPages,
    packing::{Pack, PageReader, PageWriter, join_flags, split_flags},
};

use super::{Fingerprint, SourcePart, SourceTable};

impl SourceTable {
    pub(crate) fn iter_packed_pages(&mut self) -> impl Iterator<Item = &mut dyn PackedPages> {
        let sources = (self.streams.values_mut()).flat_map(|stream| stream.sources.values_mut());
        let recordings = sources.flat_map(|source| source.tracks.values_mut());
        recordings.map(|recording| &mut recording.parts as _)
    }
}

impl Pack for SourcePart {
    fn pack(&self, previous: Option<&Self>, writer: &mut PageWriter) {
        writer.write_fields(self.list_fields(0), predict_fields(previous));
        writer.write_checksum(self.checksum);
    }

    fn unpack(previous: Option<&Self>, reader: &mut PageReader) -> Self {
        let [
            length,
            hash,
            arrived_at_us,
            flags,
            end_us,
            time_us,
            start_us,
            durations_us,
            section,
        ] = reader.read_fields(predict_fields(previous));
        let [independent, starts_segment, follows_hole] = split_flags(flags);
        Self {
            start_us: start_us as i64,
            end_us: end_us as i64,
            last_sample: Fingerprint {
                time_us: time_us as i64,
                hash,
            },
            length: length as u32,
            checksum: reader.read_checksum(),
            section: InitId(section),
            arrived_at_us: arrived_at_us as i64,
            fragment_duration_us: durations_us as u32,
            presentation_lead_us: (durations_us >> 32) as u32,
            independent,
            starts_segment,
            follows_hole,
        }
    }

    fn copy_checksums(&self, output: &mut Vec<Checksum>) {
        output.push(self.checksum);
    }
}

impl SourcePart {
    /// Returns the fields, with `delay_us` added to all times.
    fn list_fields(&self, delay_us: i64) -> [u64; 9] {
        let delay_time = |time_us: i64| time_us.wrapping_add(delay_us) as u64;
        [
            self.length.into(),
            self.last_sample.hash,
            delay_time(self.arrived_at_us),
            join_flags([self.independent, self.starts_segment, self.follows_hole]),
            delay_time(self.end_us),
            delay_time(self.last_sample.time_us),
            delay_time(self.start_us),
            u64::from(self.presentation_lead_us) << 32 | u64::from(self.fragment_duration_us),
            self.section.0,
        ]
    }
}

fn predict_fields(previous: Option<&SourcePart>) -> [u64; 9] {
    previous.map_or([0; _], |part| {
        part.list_fields(part.end_us.wrapping_sub(part.start_us))
    })
}

#[cfg(test)]
mod tests {
    use livetier_timeline::PagedDeque;

    use super::*;
    use crate::derive_identifier;

    #[test]
    fn parts_with_any_fields_round_trip() {
        let create_part = |index: u64| {
            let generate_field = |field| derive_identifier(index, field);
            let [independent, starts_segment, follows_hole] = split_flags(generate_field(0));
            SourcePart {
                start_us: generate_field(1) as i64,
                end_us: generate_field(2) as i64,
                last_sample: Fingerprint {
                    time_us: generate_field(3) as i64,
                    hash: generate_field(4),
                },
                length: generate_field(5) as u32,
                checksum: Checksum::compute(&index.to_le_bytes()),
                section: InitId(generate_field(6)),
                arrived_at_us: generate_field(7) as i64,
                fragment_duration_us: generate_field(8) as u32,
                presentation_lead_us: generate_field(9) as u32,
                independent,
                starts_segment,
                follows_hole,
            }
        };
        let expected = PagedDeque::from_iter((0..300).map(create_part));
        let mut packed = expected.clone();
        assert_eq!(packed.pack_pages(usize::MAX), 3);
        assert_eq!(packed.list_checksums(), expected.list_checksums());
        assert_eq!(packed, expected);
    }
}
