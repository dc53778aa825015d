//! Servers and the resources on them.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;

use anyhow::{Context, ensure};
use rustc_hash::FxHashMap;
use url::{Position, Url};

use crate::audience::hash_pair;

/// Keeps a request's header block within one HTTP/2 frame.
const MAX_TARGET_BYTES: usize = 4096;

/// Stands for the viewer's token in a target, so that viewers can share parsed playlists.
pub const TOKEN_PLACEHOLDER: &str = "~token~";

/// A scheme, host and port.
#[derive(Debug)]
pub struct Site {
    /// The index in its [`Sites`].
    pub index: usize,
    pub is_tls: bool,
    /// The host name or IP address, without brackets.
    pub host: String,
    /// The value of the Host header.
    pub authority: String,
    /// `None` if the host name does not resolve.
    pub address: Option<SocketAddr>,
    /// Sites with the same socket address are the same edge.
    pub edge: EdgeId,
    /// Differs between sites, and between the threads of a run.
    pub seed: u64,
}

/// An index into [`Sites::edge_names`].
pub type EdgeId = usize;

/// The sites that one thread has seen.
#[derive(Default)]
pub struct Sites {
    pub edge_names: Vec<String>,
    /// See [`Site::seed`].
    pub seed: u64,
    by_origin: FxHashMap<String, Rc<Site>>,
}

/// Something to GET.
#[derive(Clone, Debug)]
pub struct Resource {
    /// `None` for whichever site the viewer is using.
    pub site: Option<Rc<Site>>,
    /// The absolute path and the query.
    pub target: Rc<str>,
    pub range: Option<ByteRange>,
}

/// A slice of a resource. Displays as the value of a Range header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ByteRange {
    pub offset: u64,
    /// At least 1, and `offset + length` does not overflow.
    pub length: u64,
}

/// Resolves the URIs of one document.
pub struct Resolver<'a> {
    sites: &'a mut Sites,
    /// The site that served the document.
    pub site: Rc<Site>,
    base: Url,
    directory: String,
}

impl Sites {
    /// Returns the site of `url`. A new host name is resolved once, blocking.
    pub fn intern_site(&mut self, url: &Url) -> anyhow::Result<Rc<Site>> {
        let authority = &url[Position::BeforeHost..Position::AfterPort];
        let origin = format!("{}://{authority}", url.scheme());
        if let Some(site) = self.by_origin.get(&origin) {
            return Ok(site.clone());
        }
        ensure!(
            matches!(url.scheme(), "http" | "https"),
            "the scheme of {origin} is neither http nor https"
        );
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let address = if host == "localhost" || host.ends_with(".localhost") {
            url.port_or_known_default()
                .map(|port| (Ipv4Addr::LOCALHOST, port).into())
        } else {
            url.socket_addrs(|| None)
                .into_iter()
                .flatten()
                .min_by_key(SocketAddr::is_ipv6)
        };
        let alias = self
            .by_origin
            .values()
            .find(|site| address.is_some() && site.address == address);
        let edge = alias.map_or(self.edge_names.len(), |site| site.edge);
        if edge == self.edge_names.len() {
            self.edge_names.push(authority.to_owned());
        }
        let site = Rc::new(Site {
            index: self.by_origin.len(),
            is_tls: url.scheme() == "https",
            host: host.to_owned(),
            authority: authority.to_owned(),
            address,
            edge,
            seed: hash_pair(self.seed, edge as u64),
        });
        self.by_origin.insert(origin, site.clone());
        Ok(site)
    }
}

impl PartialEq for Site {
    fn eq(&self, other: &Self) -> bool {
        self.index == other.index
    }
}

impl Site {
    /// Returns the URL of `target` on this site.
    pub fn build_url(&self, target: &str) -> anyhow::Result<Url> {
        let scheme = if self.is_tls { "https" } else { "http" };
        Ok(Url::parse(&format!(
            "{scheme}://{}{target}",
            self.authority
        ))?)
    }
}

impl Resource {
    /// Creates the resource with the path and query of `url`, on the viewer's site.
    pub fn from_url(url: &Url) -> anyhow::Result<Self> {
        Self::from_target(&url[Position::BeforePath..Position::AfterQuery])
    }

    /// Returns the path, without the query and without the `/t/TOKEN` prefix of a paid stream.
    pub fn get_path(&self) -> &str {
        let path = self
            .target
            .split_once('?')
            .map_or(&*self.target, |(path, _)| path);
        let after_token = path
            .strip_prefix("/t/")
            .and_then(|rest| Some(&rest[rest.find('/')?..]));
        after_token
            .filter(|rest| rest.starts_with("/live/"))
            .unwrap_or(path)
    }

    /// Whether both name the same bytes.
    pub fn is_same_object(&self, other: &Self) -> bool {
        self.range == other.range
            && (self.target == other.target || self.get_path() == other.get_path())
    }

    fn from_target(target: &str) -> anyhow::Result<Self> {
        ensure!(
            target.len() <= MAX_TARGET_BYTES,
            "a URL is longer than {MAX_TARGET_BYTES} bytes"
        );
        Ok(Self {
            site: None,
            target: target.into(),
            range: None,
        })
    }
}

impl fmt::Display for ByteRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "bytes={}-{}",
            self.offset,
            self.offset + self.length - 1
        )
    }
}

impl<'a> Resolver<'a> {
    /// Creates the resolver for the document at `target` on `site`.
    pub fn new(sites: &'a mut Sites, site: &Rc<Site>, target: &str) -> anyhow::Result<Self> {
        let base = site.build_url(target)?;
        let directory = base.join(".")?.path().to_owned();
        Ok(Self {
            sites,
            site: site.clone(),
            base,
            directory,
        })
    }

    /// Resolves `uri`. The result has a site only if that differs from the document's.
    pub fn resolve_uri(&mut self, uri: &str) -> anyhow::Result<Resource> {
        // A rewind playlist has thousands of plain file names.
        if !uri.starts_with('.')
            && uri
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
        {
            return Resource::from_target(&[&self.directory, uri].concat());
        }
        let url = self
            .base
            .join(uri)
            .with_context(|| format!("invalid URI {uri:?}"))?;
        let site = Some(self.sites.intern_site(&url)?).filter(|site| *site != self.site);
        Ok(Resource {
            site,
            ..Resource::from_url(&url)?
        })
    }

    /// Resolves `uri` into a site, and a resource that has none.
    pub fn split_uri(&mut self, uri: &str) -> anyhow::Result<(Rc<Site>, Resource)> {
        let mut resource = self.resolve_uri(uri)?;
        Ok((
            resource.site.take().unwrap_or_else(|| self.site.clone()),
            resource,
        ))
    }
}

/// Returns a site that is never connected to.
#[cfg(test)]
pub fn create_test_site(sites: &mut Sites) -> Rc<Site> {
    sites
        .intern_site(&Url::parse("http://a.localhost:1").unwrap())
        .unwrap()
}
