//! Exact text forms of durations and dates.

use std::fmt;

use jiff::Timestamp;

/// Displays microseconds since the Unix epoch as an RFC 3339 date with milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Date(pub i64);

impl fmt::Display for Date {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let timestamp = Timestamp::from_millisecond(self.0.saturating_add(500).div_euclid(1000));
        write!(formatter, "{:.3}", timestamp.unwrap_or(Timestamp::MAX))
    }
}

/// Displays microseconds as decimal seconds, without rounding.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seconds(pub u64);

impl fmt::Display for Seconds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seconds, fraction_us) = (self.0 / 1_000_000, self.0 % 1_000_000);
        match fraction_us % 1000 {
            0 => write!(formatter, "{seconds}.{:03}", fraction_us / 1000),
            _ => write!(formatter, "{seconds}.{fraction_us:06}"),
        }
    }
}

/// Displays text as the content of an XML element or attribute.
#[derive(Clone, Copy, Debug)]
pub(crate) struct XmlText<'a>(pub &'a str);

impl fmt::Display for XmlText<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|character| match character {
            '&' => formatter.write_str("&amp;"),
            '<' => formatter.write_str("&lt;"),
            '>' => formatter.write_str("&gt;"),
            '"' => formatter.write_str("&quot;"),
            _ => character.fmt(formatter),
        })
    }
}
