//! A columnar serde format.
//!
//! Every value becomes integers, and all integers at one path of the type, such as
//! `edges.value.value.bytes`, form a column. Neighbours in a column are alike, so each column is
//! compressed by itself. A column that a file lacks reads as zeros, so a new field needs no new
//! format version if 0, `None` or empty is its default. See `journal/fleet-evidence-size.md`.

mod column;
mod decoder;
mod encoder;
mod template;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::io;

use serde::{Deserialize, Serialize};

use column::Predictor;
pub use decoder::decode_value;
pub use encoder::encode_value;

/// An encoded value.
#[derive(Serialize, Deserialize)]
struct Table {
    /// A compressed [`Directory`].
    directory: Vec<u8>,
    /// The compressed columns, in the directory's order.
    blocks: Vec<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
struct Directory {
    /// The path and the predictor of each column.
    columns: Vec<(String, Predictor)>,
    templates: Vec<String>,
}

/// One step of a path: the name of a field or variant, or an index in a tuple.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Name(&'static str),
    Index(usize),
}

const KEY: Step = Step::Name("key");
const VALUE: Step = Step::Name("value");

/// The columns of a type by path. Node 0 is the root.
struct Tree<C>(Vec<Node<C>>);

struct Node<C> {
    path: String,
    children: Vec<(Step, usize)>,
    column: C,
}

/// A type that the format does not support, or malformed input.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

/// Returns the path and the compressed size of each column in `bytes`.
pub fn measure_columns(bytes: &[u8]) -> io::Result<Vec<(String, usize)>> {
    let (directory, blocks) = parse_table(bytes)?;
    let paths = directory.columns.into_iter().map(|(path, _)| path);
    Ok(paths.zip(blocks.iter().map(Vec::len)).collect())
}

fn parse_table(bytes: &[u8]) -> io::Result<(Directory, Vec<Vec<u8>>)> {
    let table: Table = postcard::from_bytes(bytes).map_err(io::Error::other)?;
    let directory = postcard::from_bytes(&column::decompress_block(&table.directory)?);
    Ok((directory.map_err(io::Error::other)?, table.blocks))
}

impl<C> Tree<C> {
    fn new(column: C) -> Self {
        Self(vec![Node {
            path: String::new(),
            children: Vec::new(),
            column,
        }])
    }

    /// Returns the node at `step` below `parent`. A new node gets `create_column(path)`.
    fn intern_child(
        &mut self,
        parent: usize,
        step: Step,
        create_column: impl FnOnce(&str) -> C,
    ) -> usize {
        let new_index = self.0.len();
        let Node { path, children, .. } = &mut self.0[parent];
        if let Some((_, index)) = children.iter().find(|(other, _)| *other == step) {
            return *index;
        }
        children.push((step, new_index));
        let path = match step {
            Step::Name(name) => format!("{path}.{name}"),
            Step::Index(index) => format!("{path}.{index}"),
        };
        self.0.push(Node {
            column: create_column(&path),
            children: Vec::new(),
            path,
        });
        new_index
    }
}

impl serde::ser::Error for Error {
    fn custom<T: Display>(message: T) -> Self {
        Self(message.to_string())
    }
}

impl serde::de::Error for Error {
    fn custom<T: Display>(message: T) -> Self {
        Self(message.to_string())
    }
}
