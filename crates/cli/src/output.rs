//! Writes results to standard output, and messages to standard error.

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

/// Prints `text` and a newline to standard error. A closed terminal or a full disk does not end the command.
pub fn print_message(text: impl Display) {
    _ = writeln!(std::io::stderr(), "{text}");
}

/// Prints `value` as indented JSON.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(serde_json::to_string_pretty(value)?)
}

/// Prints `rows` in aligned columns under `header`.
pub fn print_table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Result<()> {
    let rows: Vec<_> = [header.map(str::to_owned)]
        .into_iter()
        .chain(rows)
        .collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    rows.iter().try_for_each(|row| {
        let pad_cell = |(cell, width): (&String, usize)| {
            escape_controls(cell) + &" ".repeat(width + 2 - cell.len())
        };
        print_line(
            row.iter()
                .zip(widths)
                .map(pad_cell)
                .collect::<String>()
                .trim_end(),
        )
    })
}

/// Replaces control characters, so that text from another machine cannot drive the terminal.
pub fn escape_controls(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
