//! The `Range` request header (RFC 9110, section 14).

use std::ops::Range;

use livetier_manifest::parse_decimal;

/// A single byte range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ByteRange {
    /// From `first` to `last`, inclusive, or to the end.
    From { first: u64, last: Option<u64> },
    /// This many final bytes.
    Suffix(u64),
}

impl ByteRange {
    /// Returns `None` for several ranges and for invalid syntax, both of which a server may ignore.
    pub fn parse(header: &str) -> Option<Self> {
        let (unit, positions) = header.split_once('=')?;
        let parse_position = |digits: &str| parse_decimal(digits.as_bytes());
        match positions.trim().split_once('-')? {
            _ if !unit.eq_ignore_ascii_case("bytes") => None,
            ("", length) => parse_position(length).map(Self::Suffix),
            (first, "") => Some(Self::From {
                first: parse_position(first)?,
                last: None,
            }),
            (first, last) => {
                let (first, last) = (parse_position(first)?, parse_position(last)?);
                (first <= last).then_some(Self::From {
                    first,
                    last: Some(last),
                })
            }
        }
    }

    /// Returns the selected bytes of an object of `length` bytes, or `None` if there are none.
    pub fn resolve(self, length: u64) -> Option<Range<u64>> {
        let range = match self {
            Self::From { first, last } => {
                first..last.map_or(length, |last| last.saturating_add(1).min(length))
            }
            Self::Suffix(count) => length.saturating_sub(count)..length,
        };
        (!range.is_empty()).then_some(range)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn ranges_resolve_against_the_length() {
        let resolve = |header| ByteRange::parse(header).map(|range| range.resolve(100));
        assert_eq!(resolve("bytes=0-"), Some(Some(0..100)));
        assert_eq!(resolve("Bytes=10-19"), Some(Some(10..20)));
        assert_eq!(
            resolve("bytes=90-18446744073709551615"),
            Some(Some(90..100))
        );
        assert_eq!(resolve("bytes=-200"), Some(Some(0..100)));
        assert_eq!(resolve("bytes=100-"), Some(None));
        assert_eq!(resolve("bytes=-0"), Some(None));
        for ignored in ["bytes=5-4", "bytes=0-1,5-6", "items=0-1", "bytes=-"] {
            assert_eq!(resolve(ignored), None, "{ignored}");
        }
    }

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn resolved_range_lies_within_the_object(header in "bytes=[0-9]{0,21}-[0-9]{0,21}\\PC?", length in 0..1000u64) {
            let range = ByteRange::parse(&header).and_then(|range| range.resolve(length));
            prop_assert!(range.is_none_or(|range| range.start < range.end && range.end <= length));
        }
    }
}
