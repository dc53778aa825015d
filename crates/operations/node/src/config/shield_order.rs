//! The order in which an edge prefers shields. It does not depend on the other edges that run.
//! See `journal/edge-pools.md`.

use std::collections::HashMap;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Config, NodeConfig, Role};

impl Config {
    /// Returns the index of `node` among those of its role, ordered by region and provider.
    pub fn find_sibling_index(&self, node: &NodeConfig) -> Option<usize> {
        let siblings = self.list_siblings(node.role);
        siblings.iter().position(|other| other.name == node.name)
    }

    /// Sorts `shields` for `edge`. An edge's number selects the first two, so consecutive numbers spread
    /// exactly, also after one shield has failed. Rendezvous hashing orders the others.
    pub fn sort_shields(&self, edge: &NodeConfig, shields: &mut [&NodeConfig]) {
        let mut selected_count = 0;
        if let Some(mut number) = self.find_edge_number(edge) {
            selected_count = shields.len().min(2);
            for index in 0..selected_count {
                let candidate_count = shields.len() - index;
                shields.swap(index, index + number % candidate_count);
                number /= candidate_count;
            }
        }
        let edge_hash = xxh3_64(edge.name.as_bytes());
        shields[selected_count..]
            .sort_by_key(|shield| xxh3_64_with_seed(shield.name.as_bytes(), edge_hash));
    }

    /// Gives each edge the first shield that it had in `previous`, and each new one the shield that
    /// has the fewest edges of its provider. An edge whose index selects that shield gets no key.
    pub fn inherit_shield_indices(&mut self, previous: &Self) {
        let previous_indices = previous.list_shield_indices();
        let mut indices = HashMap::new();
        let (mut provider_counts, mut region_counts) = (HashMap::new(), HashMap::new());
        let mut edges = Vec::from_iter(self.list_siblings(Role::Edge).into_iter().enumerate());
        let find_previous =
            |edge: &NodeConfig| previous_indices.get(&(&edge.region, &edge.name)).copied();
        edges.sort_by_key(|(_, edge)| find_previous(edge).is_none());
        for (default_index, edge) in edges {
            let shields = self.nodes_with_role(Role::Shield);
            let shield_count = match shields
                .clone()
                .filter(|shield| shield.region == edge.region)
                .count()
            {
                0 => shields.count().max(1),
                local_count => local_count,
            };
            let to_keys = |index| {
                let region_key = (&edge.region, index % shield_count);
                ((region_key, &edge.provider), region_key)
            };
            let index = find_previous(edge).or_else(|| {
                (default_index..default_index + shield_count).min_by_key(|&index| {
                    let (provider_key, region_key) = to_keys(index);
                    (
                        provider_counts.get(&provider_key),
                        region_counts.get(&region_key),
                    )
                })
            });
            let index = index.unwrap_or(default_index);
            *provider_counts.entry(to_keys(index).0).or_insert(0) += 1;
            *region_counts.entry(to_keys(index).1).or_insert(0) += 1;
            indices.insert(edge.name.clone(), (index != default_index).then_some(index));
        }
        for node in &mut self.nodes {
            node.shield_index = indices.remove(&node.name).flatten();
        }
    }

    /// `None` for a pool's member whose name does not end in a number.
    fn find_edge_number(&self, edge: &NodeConfig) -> Option<usize> {
        if let Some(pool) = self.find_pool(&edge.name) {
            // The first members of several pools then prefer different shields.
            let offset = xxh3_64(pool.name.as_bytes()) as u16;
            let number: u32 = edge.name[pool.name.len() + 1..].parse().ok()?;
            return Some(number as usize + usize::from(offset));
        }
        let entry = self.find_node(&edge.name).ok()?;
        entry.shield_index.or(self.find_sibling_index(entry))
    }

    /// Returns the number of each configured edge, by its region and name.
    fn list_shield_indices(&self) -> HashMap<(&String, &String), usize> {
        let edges = self.list_siblings(Role::Edge).into_iter().enumerate();
        edges
            .map(|(index, edge)| {
                (
                    (&edge.region, &edge.name),
                    edge.shield_index.unwrap_or(index),
                )
            })
            .collect()
    }

    fn list_siblings(&self, role: Role) -> Vec<&NodeConfig> {
        let mut siblings = Vec::from_iter(self.nodes_with_role(role));
        siblings.sort_by_key(|sibling| (&sibling.region, &sibling.provider));
        siblings
    }
}
