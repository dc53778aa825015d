//! Writes results to standard output.

use std::{
    fmt::Display,
    io::{ErrorKind, Write},
};

use anyhow::Result;
use serde::Serialize;

/// Prints `text` and a newline. A closed pipe, as in `livetier status | head`, is not an error.
pub fn print_line(text: impl Display) -> Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

/// Prints `value` as indented JSON.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(serde_json::to_string_pretty(value)?)
}
