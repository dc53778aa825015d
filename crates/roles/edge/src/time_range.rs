//! Parses the `start` and `end` parameters of a multivariant playlist or a DASH manifest.

use livetier_manifest::{TimeRange, parse_decimal};
use percent_encoding::percent_decode_str;

use crate::{refusal::Refusal, route::find_parameter};

/// Returns `None` if `query` has neither parameter. Without `start`, the range begins with the window.
pub fn parse_time_range(query: &str) -> Result<Option<TimeRange>, Refusal> {
    let parse_parameter = |name| {
        let value = find_parameter(query, name);
        (value.map(|text| parse_time_us(text).ok_or(Refusal::InvalidTime))).transpose()
    };
    match (parse_parameter("start")?, parse_parameter("end")?) {
        (None, None) => Ok(None),
        (Some(start_us), Some(end_us)) if end_us <= start_us => Err(Refusal::InvalidTime),
        (start_us, end_us) => Ok(Some(TimeRange {
            start_us: start_us.unwrap_or(i64::MIN),
            end_us,
        })),
    }
}

/// Parses an RFC 3339 date or decimal Unix seconds.
fn parse_time_us(text: &str) -> Option<i64> {
    let text = percent_decode_str(text).decode_utf8().ok()?;
    let (seconds, fraction) = text.split_once('.').unwrap_or((&text, "0"));
    let Some(seconds) = parse_decimal(seconds.as_bytes()) else {
        return Some(text.parse::<jiff::Timestamp>().ok()?.as_microsecond());
    };
    parse_decimal(fraction.as_bytes())?;
    let fraction_us: i64 = format!("{fraction:0<6.6}").parse().ok()?;
    let timestamp = jiff::Timestamp::from_second(seconds.try_into().ok()?).ok()?;
    Some(timestamp.as_microsecond() + fraction_us)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_of_a_time_are_parsed() {
        for text in [
            "1800000000.25",
            "1800000000.2500009",
            "2027-01-15T08:00:00.25Z",
            "2027-01-15T09:00:00.250+01:00",
            "2027-01-15T09%3A00%3A00.250%2B01%3A00",
        ] {
            assert_eq!(parse_time_us(text), Some(1_800_000_000_250_000), "{text}");
        }
    }

    #[test]
    fn invalid_ranges_are_refused() {
        for query in [
            "start=",
            "start=-30",
            "start=1.",
            "start=1e9",
            "start=1800000000000",
            "start=2027-01-15T08:00:00",
            "start=%ff",
            "start=5&end=5",
            "end=now",
        ] {
            assert_eq!(
                parse_time_range(query),
                Err(Refusal::InvalidTime),
                "{query}"
            );
        }
    }
}
