//! Pathways and the content steering manifest, which HLS and DASH share.

use livetier_timeline::TrackKind;
use serde_json::{Value, json};

use crate::{Span, StreamListing, multivariant::format_playlist_uri};

/// Where a multivariant playlist or a DASH manifest sends the player.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// To the host that served it. `base_url` is empty, or a relative URL of the stream's directory.
    Direct { base_url: String },
    /// To the first of `pathways`, until the steering server at `server_uri` says otherwise.
    Steered {
        server_uri: String,
        pathways: Vec<Pathway>,
    },
}

/// One way to reach a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pathway {
    pub id: String,
    /// The absolute URL of the stream's directory, with a final slash.
    pub base_url: String,
}

/// A pathway that the player's multivariant playlist does not have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PathwayClone {
    /// The pathway from which the player copies the renditions.
    pub base_id: String,
    /// The hostname in `pathway.base_url`, without a port.
    pub host: String,
    pub pathway: Pathway,
}

/// The answer to one steering request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SteeringManifest {
    pub ttl_s: u32,
    pub reload_uri: String,
    /// Pathway identifiers, best first.
    pub priority: Vec<String>,
    pub clones: Vec<PathwayClone>,
}

impl SteeringManifest {
    /// Renders the JSON document for a player whose media playlists have `span`.
    pub fn render_json(&self, stream: &StreamListing, span: Span) -> String {
        let mut manifest = json!({
            "VERSION": 1,
            "TTL": self.ttl_s,
            "RELOAD-URI": self.reload_uri,
            "PATHWAY-PRIORITY": self.priority,
        });
        if !self.clones.is_empty() {
            let clones = self
                .clones
                .iter()
                .map(|clone| render_clone(clone, stream, span));
            manifest["PATHWAY-CLONES"] = clones.collect();
        }
        manifest.to_string()
    }
}

/// `HOST` cannot change a port, so each playlist's URI is also given in full.
fn render_clone(clone: &PathwayClone, stream: &StreamListing, span: Span) -> Value {
    let mut replacement = json!({"HOST": clone.host});
    let tracks = &stream.definition.tracks;
    let has_video = tracks.iter().any(|track| track.kind == TrackKind::Video);
    for track in tracks {
        let uri = format_playlist_uri(&clone.pathway.base_url, stream, track, span);
        if track.kind != TrackKind::Video {
            replacement["PER-RENDITION-URIS"][&track.name] = uri.as_str().into();
        }
        if track.kind == TrackKind::Video || (track.kind == TrackKind::Audio && !has_video) {
            replacement["PER-VARIANT-URIS"][&track.name] = uri.into();
        }
    }
    json!({"BASE-ID": clone.base_id, "ID": clone.pathway.id, "URI-REPLACEMENT": replacement})
}
