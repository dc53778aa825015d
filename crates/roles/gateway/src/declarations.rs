//! Reads the properties that an encoder states only in its own MPD.

use std::collections::BTreeMap;

use livetier_timeline::{MAX_TRACKS, Role, validate_label};
use roxmltree::{Document, Node};
use serde::{Deserialize, Serialize};

use crate::paths::derive_init_track;

/// A larger manifest is ignored.
pub(crate) const MAX_MPD_BYTES: usize = 128 << 10;
const MAX_TEXT_BYTES: usize = 256;
/// The limits of the origins.
const MAX_LANGUAGE_BYTES: usize = 35;
const MAX_ROLES: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Declaration {
    pub language: Option<String>,
    pub label: Option<String>,
    pub roles: Vec<Role>,
}

/// By track name.
pub(crate) type Declarations = BTreeMap<String, Declaration>;

/// Returns `None` unless the manifest at `path` is an MPD with tracks.
pub(crate) fn parse_declarations(path: &str, bytes: &[u8]) -> Option<Declarations> {
    let mpd = Document::parse(str::from_utf8(bytes).ok()?).ok()?;
    let period = mpd
        .root_element()
        .children()
        .rfind(|node| node.has_tag_name("Period"))?;
    let directory = path.rsplit_once('/').map_or("", |(directory, _)| directory);
    let nodes = period
        .descendants()
        .filter(|node| node.has_tag_name("Representation"));
    let declarations = nodes
        .take(MAX_TRACKS)
        .filter_map(|node| read_representation(directory, node));
    Some(Declarations::from_iter(declarations)).filter(|declarations| !declarations.is_empty())
}

/// Returns the `availabilityStartTime` of an MPD if it is the time of the encoder's own start, and
/// so identifies its run.
pub(crate) fn parse_start_time(bytes: &[u8]) -> Option<String> {
    let mpd = Document::parse(str::from_utf8(bytes).ok()?).ok()?;
    let text = mpd.root_element().attribute("availabilityStartTime")?;
    // A fixed value, such as the Unix epoch, has no fraction of a second.
    let has_fraction = text
        .split_once('.')?
        .1
        .bytes()
        .take_while(u8::is_ascii_digit)
        .any(|digit| digit != b'0');
    (has_fraction && text.len() <= MAX_TEXT_BYTES).then(|| text.into())
}

/// Returns the known values of `urn:mpeg:dash:role:2011` among `names`.
pub(crate) fn parse_roles<'a>(names: impl Iterator<Item = &'a str>) -> Vec<Role> {
    let roles =
        names.filter_map(|name| serde_json::from_value(name.to_ascii_lowercase().into()).ok());
    roles.take(MAX_ROLES).collect()
}

/// A representation inherits the attributes and the children of its ancestors.
fn read_representation(directory: &str, node: Node) -> Option<(String, Declaration)> {
    let is_short = |text: &&str| text.len() <= MAX_TEXT_BYTES;
    let find_attribute = |name| {
        node.ancestors()
            .find_map(|node| node.attribute(name))
            .filter(is_short)
    };
    let list_children = || node.ancestors().flat_map(|node| node.children());
    let template = list_children()
        .find_map(|child| child.attribute("initialization"))
        .filter(is_short)?;
    let uri = template.replace("$RepresentationID$", find_attribute("id")?);
    let language = find_attribute("lang").filter(|language| {
        *language != "und"
            && (1..=MAX_LANGUAGE_BYTES).contains(&language.len())
            && language
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    });
    let descriptors = list_children()
        .filter(|child| child.attribute("schemeIdUri") == Some("urn:mpeg:dash:role:2011"));
    let label = list_children().find(|child| child.has_tag_name("Label"));
    let label = label.and_then(|label| label.text()).map(str::trim);
    let declaration = Declaration {
        label: label
            .filter(|text| validate_label(text).is_ok())
            .map(String::from),
        language: language.map(String::from),
        roles: parse_roles(descriptors.filter_map(|descriptor| descriptor.attribute("value"))),
    };
    Some((
        derive_init_track(&format!("{directory}/{uri}")),
        declaration,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn representation_inherits_its_language_label_and_roles() {
        let mpd = r#"<MPD xmlns="urn:mpeg:dash:schema:mpd:2011"><Period><AdaptationSet lang="spa">
            <Role schemeIdUri="urn:mpeg:dash:role:2011" value="description"/>
            <Label> Descripción &amp; más </Label>
            <SegmentTemplate initialization="$RepresentationID$/init.mp4"/>
            <Representation id="es"/><Representation id="other" lang="a&quot;b"/>
            </AdaptationSet></Period></MPD>"#;
        let declarations = parse_declarations("x/live.mpd", mpd.as_bytes()).unwrap();
        assert_eq!(
            declarations["x-es"],
            Declaration {
                language: Some("spa".into()),
                label: Some("Descripción & más".into()),
                roles: vec![Role::Description]
            }
        );
        assert_eq!(declarations["x-other"].language, None);
    }

    #[test]
    fn deeply_nested_manifest_is_ignored() {
        assert_eq!(
            parse_declarations("live.mpd", "<a>".repeat(MAX_MPD_BYTES / 3).as_bytes()),
            None
        );
    }
}
