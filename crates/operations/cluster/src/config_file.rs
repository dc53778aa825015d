//! Writes and edits the configuration file.

use std::path::Path;

use anyhow::{Context, Result};
use livetier_node::{Config, Role, read_text_file};
use toml::{Table, Value};
use toml_edit::{DocumentMut, Item};

use crate::write_private_file;

const HEADER: &str =
    "# The livetier cluster configuration. Running nodes reload it when it changes.\n";

/// Atomically writes `config` at `path`, without the settings that have their default value.
///
/// In an existing file, each unchanged top-level key keeps its text and its comments. The nodes
/// come last and end with the origins, all of which are required. So a truncated copy is either
/// invalid or has all tokens, settings and nodes.
pub fn write_config(path: &Path, config: &Config) -> Result<()> {
    let mut document = DocumentMut::new();
    let mut old_values = Table::new();
    if path.try_exists()? {
        let text = read_text_file(path)?;
        old_values =
            to_minimal_table(&Config::parse(&text).with_context(|| path.display().to_string())?)?;
        document = text.parse()?;
    } else {
        document.decor_mut().set_prefix(HEADER);
    }
    let new_values = to_minimal_table(config)?;
    document.retain(|key, _| new_values.contains_key(key) || !old_values.contains_key(key));
    for (key, value) in &new_values {
        if old_values.get(key) != Some(value) {
            document[key.as_str()] = format_section(value)?;
        }
    }
    // A new table would otherwise follow the table that precedes it in the document.
    let is_nodes = |key: &toml_edit::Key| key.get() == "nodes";
    document.sort_values_by(|first, _, second, _| is_nodes(first).cmp(&is_nodes(second)));
    if let Some(nodes) = document["nodes"].as_array_of_tables_mut() {
        for node in nodes.iter_mut() {
            let role = node
                .get("role")
                .and_then(|role| role.as_str()?.parse().ok());
            set_table_position(node, isize::MAX - isize::from(role != Some(Role::Origin)));
        }
    }
    write_private_file(path, document.to_string())
}

/// Tables with equal positions keep their order.
fn set_table_position(table: &mut toml_edit::Table, position: isize) {
    table.set_position(Some(position));
    let children = table.iter_mut().filter_map(|(_, item)| item.as_table_mut());
    children.for_each(|child| set_table_position(child, position));
}

/// Returns `config` with the keys in `overrides` replaced. Tables are merged recursively.
pub fn apply_overrides(config: &Config, overrides: &Table) -> Result<Config> {
    let mut table = Table::try_from(config)?;
    merge_tables(&mut table, overrides);
    Config::parse(&table.to_string())
}

/// Formats a table as `[key]` and an array of tables as `[[key]]`, with nested tables inline.
fn format_section(value: &Value) -> Result<Item> {
    let item = Item::Value(value.to_string().parse()?);
    Ok(match item.into_table() {
        Ok(table) => Item::Table(table),
        Err(item) => item
            .into_array_of_tables()
            .map_or_else(|item| item, Item::ArrayOfTables),
    })
}

fn to_minimal_table(config: &Config) -> Result<Table> {
    let mut config = config.clone();
    config.move_origins_first();
    let mut table = Table::try_from(config)?;
    let defaults = Table::try_from(Config::default())?;
    table.retain(|section, value| {
        let Value::Table(settings) = value else {
            return true;
        };
        settings.retain(|key, value| {
            defaults.get(section).and_then(|table| table.get(key)) != Some(value)
        });
        !settings.is_empty()
    });
    Ok(table)
}

fn merge_tables(table: &mut Table, overrides: &Table) {
    for (key, value) in overrides {
        if let (Some(Value::Table(table)), Value::Table(overrides)) = (table.get_mut(key), value) {
            merge_tables(table, overrides);
        } else {
            table.insert(key.clone(), value.clone());
        }
    }
}
