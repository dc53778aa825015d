//! Content steering manifests.

use std::collections::BTreeMap;
use std::rc::Rc;

use serde::Deserialize;

use super::Route;
use crate::site::{Resolver, Resource, Site};

/// A steering manifest, resolved against a viewer's pathways.
pub struct SteeringManifest {
    pub ttl_us: u64,
    /// Where to poll next.
    pub reload: Option<(Rc<Site>, Resource)>,
    /// The known pathways and clones of PATHWAY-PRIORITY, best first.
    pub routes: Vec<Route>,
}

#[derive(Deserialize)]
#[serde(rename_all = "SCREAMING-KEBAB-CASE")]
struct Document {
    ttl: Option<f64>,
    reload_uri: Option<String>,
    pathway_priority: Vec<String>,
    #[serde(default)]
    pathway_clones: Vec<PathwayClone>,
}

#[derive(Deserialize)]
#[serde(rename_all = "SCREAMING-KEBAB-CASE")]
struct PathwayClone {
    base_id: String,
    id: String,
    uri_replacement: UriReplacement,
}

#[derive(Deserialize)]
#[serde(rename_all = "SCREAMING-KEBAB-CASE")]
struct UriReplacement {
    host: Option<String>,
    #[serde(default)]
    per_variant_uris: BTreeMap<String, String>,
}

impl SteeringManifest {
    /// Parses `text`. A clone moves the paths of its base, one of `pathways`, to another site.
    pub fn parse(text: &str, pathways: &[Route], resolver: &mut Resolver) -> anyhow::Result<Self> {
        let document: Document = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        let mut known = pathways.to_vec();
        let find_route =
            |known: &[Route], id: &str| known.iter().find(|route| *route.id == *id).cloned();
        for PathwayClone {
            base_id,
            id,
            uri_replacement,
        } in document.pathway_clones
        {
            let Some(base) = find_route(&known, &base_id) else {
                continue;
            };
            let mut url = base.site.build_url("/")?;
            if let Some(host) = &uri_replacement.host {
                url.set_host(Some(host))?;
            }
            let uri = uri_replacement
                .per_variant_uris
                .values()
                .next()
                .map_or(url.as_str(), String::as_str);
            known.push(Route {
                id: id.into(),
                site: resolver.split_uri(uri)?.0,
                ..base
            });
        }
        Ok(Self {
            ttl_us: (document.ttl.unwrap_or(300.0).clamp(0.1, 1e6) * 1e6) as u64,
            reload: document
                .reload_uri
                .map(|uri| resolver.split_uri(&uri))
                .transpose()?,
            routes: document
                .pathway_priority
                .iter()
                .filter_map(|id| find_route(&known, id))
                .collect(),
        })
    }
}
