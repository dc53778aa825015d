//! Signals the encryption of a track: `EXT-X-KEY` in HLS, and `ContentProtection` in DASH.

use std::{ops::Range, sync::Arc};

use base64::{display::Base64Display, engine::general_purpose::STANDARD};
use livetier_cmaf::{Encryption, EncryptionScheme, InitSection, KeyId, Pssh};
use livetier_timeline::{
    InitId, KEY_ID_PLACEHOLDER, KeyChange, STREAM_PLACEHOLDER, Track, TrackId,
};

use crate::StreamListing;

const COMMON_SYSTEM_ID: u128 = 0x1077efec_c0b2_4d02_ace3_3c1e52e2fb4b;
const FAIRPLAY_SYSTEM_ID: u128 = 0x94ce86fb_07ff_4f43_adb8_93d2fa968ca2;
const PLAYREADY_SYSTEM_ID: u128 = 0x9a04f079_9840_4286_ab92_e65be0885f95;
const CLEARKEY_SCHEME: &str = "urn:uuid:e2719d58-a985-b3c9-781a-b030af78d30e";
const CENC_NAMESPACE: &str = "urn:mpeg:cenc:2013";

/// The encryption of a track's retained sections, and its key changes.
#[derive(Debug, Default)]
pub(crate) struct TrackKeys {
    /// Each section is parsed once. One that is clear, or is not CMAF, has `None`.
    sections: Vec<(InitId, Option<Arc<Encryption>>)>,
    changes: Arc<[KeyChange]>,
}

/// Everything on which the `EXT-X-KEY` tags of one segment depend.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct SegmentKey<'a> {
    scheme: EncryptionScheme,
    key_id: KeyId,
    pssh: &'a [u8],
    fairplay_key_uri: Option<&'a str>,
    stream_name: &'a str,
}

/// One `EXT-X-KEY` tag.
#[derive(PartialEq)]
struct KeyTag {
    format: String,
    attributes: String,
}

impl TrackKeys {
    /// Returns the keys of `track`, if they are no longer these.
    pub fn find_update(&self, track: &Track) -> Option<Self> {
        let ids = self.sections.iter().map(|(id, _)| *id);
        let has_same_changes = Arc::ptr_eq(&self.changes, track.key_changes())
            || (self.changes.is_empty() && track.key_changes().is_empty());
        if has_same_changes && ids.eq(track.inits().map(|(id, _)| id)) {
            return None;
        }
        let sections = track.inits().map(|(id, bytes)| {
            let known = self.sections.iter().find(|(other, _)| *other == id);
            let parse = || InitSection::parse(bytes).ok()?.encryption;
            known.cloned().unwrap_or_else(|| (id, parse()))
        });
        Some(Self {
            sections: sections.collect(),
            changes: track.key_changes().clone(),
        })
    }

    /// Whether any retained section is encrypted.
    pub fn has_encryption(&self) -> bool {
        (self.sections.iter()).any(|(_, encryption)| encryption.is_some())
    }

    pub fn find_encryption(&self, init: InitId) -> Option<&Encryption> {
        let index = self.sections.binary_search_by_key(&init, |(id, _)| *id);
        self.sections[index.ok()?].1.as_deref()
    }

    /// Yields the changes that apply to the segments `msns`, which have the section `init`.
    fn iter_changes(
        &self,
        init: InitId,
        msns: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = &KeyChange> {
        let [start, end] = [msns.start + 1, msns.end]
            .map(|msn| self.changes.partition_point(|change| change.msn < msn));
        let changes = self.changes.get(start.saturating_sub(1)..end);
        (changes.into_iter().flatten()).filter(move |change| change.key.init == init)
    }

    /// Writes the `ContentProtection` elements of the segments `msns`, which have the section `init`.
    ///
    /// With key rotation they name only the DRM systems: Shaka ignores the `pssh` boxes in the media
    /// once a manifest has one.
    pub fn write_content_protection(&self, text: &mut String, init: InitId, msns: Range<u64>) {
        let Some(encryption) = self.find_encryption(init) else {
            return;
        };
        append!(
            text,
            "   <ContentProtection schemeIdUri=\"urn:mpeg:dash:mp4protection:2011\" value=\"{}\"",
            encryption.scheme.get_name()
        );
        if encryption.default_key_id != KeyId::default() {
            let key_id = format_uuid(u128::from_be_bytes(encryption.default_key_id));
            append!(
                text,
                " xmlns:cenc=\"{CENC_NAMESPACE}\" cenc:default_KID=\"{key_id}\""
            );
        }
        text.push_str("/>\n");
        let mut rotated_boxes = self.iter_changes(init, msns).map(|change| &change.key.pssh);
        let rotated_boxes = rotated_boxes.rfind(|pssh| !pssh.is_empty());
        for pssh in list_systems(rotated_boxes.unwrap_or(&encryption.pssh)) {
            // dash.js cannot request a ClearKey licence with a `pssh` box. With this form, it and
            // Shaka use `default_KID`.
            if pssh.system_id == COMMON_SYSTEM_ID {
                append!(
                    text,
                    "   <ContentProtection schemeIdUri=\"{CLEARKEY_SCHEME}\" value=\"ClearKey1.0\"/>\n"
                );
                continue;
            }
            let system = format_uuid(pssh.system_id);
            append!(
                text,
                "   <ContentProtection schemeIdUri=\"urn:uuid:{system}\">"
            );
            if rotated_boxes.is_none() {
                write_system_data(text, &pssh);
            }
            text.push_str("</ContentProtection>\n");
        }
    }
}

impl StreamListing {
    /// Returns the key of segment `msn` of `track`, which has the section `init`. `None` if it is clear.
    pub(crate) fn find_segment_key(
        &self,
        track: TrackId,
        init: InitId,
        msn: u64,
    ) -> Option<SegmentKey<'_>> {
        let keys = &self.tracks[usize::from(track)].keys;
        let encryption = keys.find_encryption(init)?;
        let key = (keys.iter_changes(init, msn..msn + 1).next_back()).map(|change| &change.key);
        let pssh = key.map(|key| &key.pssh).filter(|pssh| !pssh.is_empty());
        Some(SegmentKey {
            scheme: encryption.scheme,
            stream_name: &self.name,
            key_id: key.map_or(encryption.default_key_id, |key| key.key_id),
            pssh: pssh.unwrap_or(&encryption.pssh),
            fairplay_key_uri: self
                .find_description(track, msn)
                .fairplay_key_uri
                .as_deref(),
        })
    }
}

/// Writes the tags that replace the key `previous` with `key`. `None` is a clear segment, or none.
pub(crate) fn write_key_tags(
    text: &mut String,
    key: Option<SegmentKey>,
    previous: Option<SegmentKey>,
) {
    if key == previous {
        return;
    }
    let [tags, previous_tags] =
        [key, previous].map(|key| key.map_or_else(Vec::new, SegmentKey::list_tags));
    if tags == previous_tags {
        return;
    }
    // A tag replaces only the one with the same `KEYFORMAT`.
    if (previous_tags.iter()).any(|old| tags.iter().all(|tag| tag.format != old.format)) {
        text.push_str("#EXT-X-KEY:METHOD=NONE\n");
    }
    for KeyTag { format, attributes } in tags {
        append!(
            text,
            "#EXT-X-KEY:{attributes},KEYFORMAT=\"{format}\",KEYFORMATVERSIONS=\"1\"\n"
        );
    }
}

impl SegmentKey<'_> {
    /// No tag has the format `identity`, whose URI would have to return the content key.
    fn list_tags(self) -> Vec<KeyTag> {
        let method = match self.scheme {
            EncryptionScheme::Cenc => "SAMPLE-AES-CTR",
            EncryptionScheme::Cbcs => "SAMPLE-AES",
        };
        let key_id = Some(u128::from_be_bytes(self.key_id))
            .filter(|&key_id| key_id != 0)
            .map(|key_id| format!("{key_id:032x}"));
        let create_tag = |format: &str, uri: String, key_id: Option<&String>| KeyTag {
            format: format.into(),
            attributes: format!("METHOD={method},URI=\"{uri}\"")
                + &key_id.map_or_else(String::new, |key_id| format!(",KEYID=0x{key_id}")),
        };
        let fairplay_tag = (self.fairplay_key_uri)
            .filter(|_| self.scheme == EncryptionScheme::Cbcs)
            .and_then(|uri| match uri.contains(KEY_ID_PLACEHOLDER) {
                true => Some(uri.replace(KEY_ID_PLACEHOLDER, key_id.as_ref()?)),
                false => Some(uri.into()),
            })
            .map(|uri: String| uri.replace(STREAM_PLACEHOLDER, self.stream_name))
            .map(|uri| create_tag("com.apple.streamingkeydelivery", uri, None));
        let system_tags = list_systems(self.pssh).into_iter().filter_map(|pssh| {
            let (format, charset, data) = match pssh.system_id {
                FAIRPLAY_SYSTEM_ID => return None,
                COMMON_SYSTEM_ID if key_id.is_none() => return None,
                // hls.js takes the first 16 bytes of this URI for the key identifier.
                COMMON_SYSTEM_ID => ("org.w3.clearkey".into(), "", &self.key_id[..]),
                PLAYREADY_SYSTEM_ID => (
                    "com.microsoft.playready".into(),
                    "charset=UTF-16;",
                    &pssh.data[..],
                ),
                other => (
                    format!("urn:uuid:{}", format_uuid(other)),
                    "",
                    &pssh.bytes[..],
                ),
            };
            let data = Base64Display::new(data, &STANDARD);
            let uri = format!("data:text/plain;{charset}base64,{data}");
            Some(create_tag(&format, uri, key_id.as_ref()))
        });
        fairplay_tag.into_iter().chain(system_tags).collect()
    }
}

/// Returns the first of the concatenated `pssh` boxes `boxes` for each DRM system.
fn list_systems(boxes: &[u8]) -> Vec<Pssh> {
    let mut systems: Vec<Pssh> = Vec::new();
    for pssh in Pssh::parse_all(boxes).unwrap_or_default() {
        if (systems.iter()).all(|other| other.system_id != pssh.system_id) {
            systems.push(pssh);
        }
    }
    systems
}

fn write_system_data(text: &mut String, pssh: &Pssh) {
    append!(
        text,
        "<cenc:pssh xmlns:cenc=\"{CENC_NAMESPACE}\">{}</cenc:pssh>",
        Base64Display::new(&pssh.bytes, &STANDARD)
    );
    if pssh.system_id == PLAYREADY_SYSTEM_ID {
        append!(
            text,
            "<mspr:pro xmlns:mspr=\"urn:microsoft:playready\">{}</mspr:pro>",
            Base64Display::new(&pssh.data, &STANDARD)
        );
    }
}

fn format_uuid(value: u128) -> String {
    let mut text = format!("{value:032x}");
    for index in [20, 16, 12, 8] {
        text.insert(index, '-');
    }
    text
}
