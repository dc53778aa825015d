//! Expressions that select nodes, such as `edges provider=a region=asia`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::node::Node;

/// The name under which all players appear as one end of a link.
pub const VIEWERS: &str = "viewers";
/// The name under which the publisher appears as one end of a link.
pub const PUBLISHER: &str = "publisher";

/// Comma-separated alternatives, each a list of terms that must all hold.
///
/// A term is a node's name, a role in the singular or plural, `nodes`, `provider=NAME` or
/// `region=NAME`. A leading `!` negates it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Selector(String);

impl Selector {
    /// Wraps the text of a selector.
    pub fn new(text: impl Into<String>) -> Self {
        Self(text.into())
    }

    /// Returns a selector for exactly `names`.
    pub fn from_names(names: &[String]) -> Self {
        Self(names.join(", "))
    }

    /// Whether the selector has no term.
    pub fn is_empty(&self) -> bool {
        self.split_alternatives().next().is_none()
    }

    /// Returns the terms of each alternative.
    pub fn split_alternatives(&self) -> impl Iterator<Item = Vec<&str>> {
        let alternatives = self
            .0
            .split(',')
            .map(|text| text.split_whitespace().collect());
        alternatives.filter(|terms: &Vec<_>| !terms.is_empty())
    }

    /// Whether any alternative has `term`.
    pub fn has_term(&self, term: &str) -> bool {
        self.split_alternatives()
            .flatten()
            .any(|other| other.eq_ignore_ascii_case(term))
    }

    /// Returns the names of the selected nodes, then [`VIEWERS`] and [`PUBLISHER`] if named.
    pub fn select_names(&self, nodes: &[Node]) -> Vec<String> {
        let alternatives: Vec<_> = self.split_alternatives().collect();
        let is_selected =
            |node: &&Node| alternatives.iter().any(|terms| matches_terms(node, terms));
        let clients = [VIEWERS, PUBLISHER]
            .into_iter()
            .filter(|name| self.has_term(name));
        let names = nodes
            .iter()
            .filter(is_selected)
            .map(|node| node.name.as_str());
        names.chain(clients).map(str::to_owned).collect()
    }

    /// Returns the first alternative that selects nothing.
    pub fn find_unmatched(&self, nodes: &[Node]) -> Option<String> {
        let mut alternatives = self.split_alternatives().map(|terms| terms.join(" "));
        alternatives.find(|text| Self::new(text).select_names(nodes).is_empty())
    }
}

impl fmt::Display for Selector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

fn matches_terms(node: &Node, terms: &[&str]) -> bool {
    terms.iter().all(|term| match term.strip_prefix('!') {
        Some(term) => !matches_term(node, term),
        None => matches_term(node, term),
    })
}

fn matches_term(node: &Node, term: &str) -> bool {
    let term = term.to_ascii_lowercase();
    match term.split_once('=') {
        Some(("provider", name)) => node.provider.eq_ignore_ascii_case(name),
        Some(("region", name)) => node.region.eq_ignore_ascii_case(name),
        _ => {
            let singular = term.strip_suffix('s').unwrap_or(&term);
            node.name.eq_ignore_ascii_case(&term)
                || [node.role.as_str(), "node"].contains(&singular)
        }
    }
}
