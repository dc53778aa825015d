//! Reads TOML files so that every mistake is reported with its line and key.

use std::{fs, ops::RangeInclusive, path::Path};

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue, Deserializer};

/// A value that has the right type but is not acceptable.
#[derive(Debug)]
pub struct KeyError {
    /// The path of the key, such as `fault[2].target`.
    pub key: String,
    /// What is wrong with the value.
    pub message: String,
}

/// The root of a TOML file.
pub trait Document: DeserializeOwned {
    /// Checks the constraints that the types do not express.
    fn validate(&self) -> Result<(), KeyError>;

    /// Reads, parses and validates the file at `path`.
    fn load(path: &Path) -> Result<Self> {
        let text =
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).map_err(|error| anyhow!("{}, {error}", path.display()))
    }

    /// Parses and validates `text`.
    fn parse(text: &str) -> Result<Self> {
        let get_offset = |error: &toml::de::Error| error.span().map_or(0, |span| span.start);
        let deserializer = Deserializer::parse(text)
            .map_err(|error| describe_error(text, get_offset(&error), ".", error.message()))?;
        let document: Self = serde_path_to_error::deserialize(deserializer).map_err(|error| {
            let (key, error) = (error.path().to_string(), error.into_inner());
            describe_error(text, get_offset(&error), &key, error.message())
        })?;
        document.validate().map_err(|error| {
            let offset = find_key_offset(text, &error.key);
            describe_error(text, offset, &error.key, &error.message)
        })?;
        Ok(document)
    }
}

/// Returns a [`KeyError`] for `key` unless `condition` holds.
pub fn require(
    condition: bool,
    key: impl Into<String>,
    message: impl Into<String>,
) -> Result<(), KeyError> {
    if condition {
        return Ok(());
    }
    Err(KeyError {
        key: key.into(),
        message: message.into(),
    })
}

/// Returns a [`KeyError`] for `key` if `value` is present and outside `range`.
pub fn require_range(
    key: impl Into<String>,
    value: impl Into<Option<f64>>,
    range: RangeInclusive<f64>,
) -> Result<(), KeyError> {
    let Some(value) = value.into() else {
        return Ok(());
    };
    let message = format!(
        "must be between {} and {}, not {value}",
        range.start(),
        range.end()
    );
    require(range.contains(&value), key, message)
}

fn describe_error(text: &str, offset: usize, key: &str, message: &str) -> anyhow::Error {
    let line_index = text
        .bytes()
        .take(offset)
        .filter(|&byte| byte == b'\n')
        .count();
    let line: String = text
        .lines()
        .nth(line_index)
        .unwrap_or("")
        .chars()
        .take_while(|&character| character != '\r')
        .take(200)
        .collect();
    let key = if key == "." {
        String::new()
    } else {
        format!(", key `{key}`")
    };
    anyhow!(
        "line {}{key}: {message}\n    {}",
        line_index + 1,
        line.trim()
    )
}

/// Returns the byte offset of `key`, or of the nearest enclosing table if the key is absent.
fn find_key_offset(text: &str, key: &str) -> usize {
    let Ok(root) = DeTable::parse(text) else {
        return 0;
    };
    let root = DeValue::Table(root.into_inner());
    let (mut value, mut offset) = (&root, 0);
    for segment in key
        .split(['.', '[', ']'])
        .filter(|segment| !segment.is_empty())
    {
        let child = match segment.parse::<usize>() {
            Ok(index) => value.get(index),
            Err(_) => value.get(segment),
        };
        let Some(child) = child else { break };
        (value, offset) = (child.get_ref(), child.span().start);
    }
    offset
}
