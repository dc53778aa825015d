//! The player page and its modules, which are compiled into the program.

use anyhow::{Context, Result};
use livetier_manifest::{Document, Encoding};
use livetier_node::{NodeContext, read_text_file};

use crate::heads::{Caching, Response};

const PAGE: &str = include_str!("../../../../web/index.html");
const PAGE_TYPE: &str = "text/html; charset=utf-8";
const MODULES: [(&str, &str); 2] = [
    ("/player/page.js", include_str!("../../../../web/page.js")),
    (
        "/player/pathway-loader.js",
        include_str!("../../../../web/pathway-loader.js"),
    ),
];

pub struct PlayerFiles {
    /// The page at `/player`, and the one at `/player/`, whose relative URLs differ.
    pages: [Document; 2],
    scripts: Vec<(&'static str, Document)>,
}

#[cfg(feature = "testing")]
impl Default for PlayerFiles {
    fn default() -> Self {
        Self {
            pages: [String::new().into(), String::new().into()],
            scripts: Vec::new(),
        }
    }
}

impl PlayerFiles {
    /// Reads the local copy of hls.js, if the configuration names one.
    pub fn load(context: &NodeContext) -> Result<Self> {
        let mut scripts = Vec::from(MODULES.map(|(path, text)| (path, text.to_owned().into())));
        let library_path = context.config().edge.hls_js_path.clone();
        if let Some(path) = &library_path {
            let text = read_text_file(&context.config_path().with_file_name(path))
                .context("edge.hls_js_path")?;
            scripts.push(("/player/hls.js", text.into()));
        }
        let page = PAGE.replace("{{local_hls_js}}", &library_path.is_some().to_string());
        Ok(Self {
            pages: ["player", "."].map(|url| page.replace("{{player_url}}", url).into()),
            scripts,
        })
    }

    /// Returns the file at `path`, if there is one.
    pub fn create_response(&self, path: &str) -> Option<Response> {
        let (document, content_type) = match path {
            "/" | "/player" => (&self.pages[0], PAGE_TYPE),
            "/player/" => (&self.pages[1], PAGE_TYPE),
            _ => (
                &self.scripts.iter().find(|script| script.0 == path)?.1,
                "text/javascript; charset=utf-8",
            ),
        };
        Some(Response::from_document(
            document,
            content_type,
            Encoding::Identity,
            Caching::Never,
        ))
    }
}
