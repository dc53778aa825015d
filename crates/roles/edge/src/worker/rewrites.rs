//! Adapts shared response heads to a request: CORS with credentials, and lifetimes for a cache that
//! checks playback tokens itself.

use livetier_http::{
    ExtraHeader, HeadRewrite, HeaderValue, Request, Responder, StatusCode, header,
};

use crate::heads::{Caching, Headers};

/// One thread's rewrites for each value of `edge.credential_origins`, and for every other origin.
pub struct Rewrites {
    origins: Vec<(String, OriginRewrites)>,
    other: OriginRewrites,
}

struct OriginRewrites {
    unchanged: HeadRewrite,
    brief: HeadRewrite,
    immutable: HeadRewrite,
}

impl Rewrites {
    pub fn new(credential_origins: &[String]) -> Self {
        let varies = !credential_origins.is_empty();
        let origins = credential_origins.iter().map(|origin| {
            let value = HeaderValue::from_str(origin).ok();
            (origin.clone(), OriginRewrites::new(value, varies))
        });
        Self {
            origins: origins.collect(),
            other: OriginRewrites::new(None, varies),
        }
    }

    /// Whether responses depend on the `Origin` header.
    #[inline]
    pub fn has_origins(&self) -> bool {
        !self.origins.is_empty()
    }

    /// Rewrites the response to `request`. `caching` applies if it succeeds, unless it is `Never`.
    pub fn apply(&self, request: &Request, caching: Caching, responder: &mut dyn Responder) {
        let origin = request.extra_headers.find_value(ExtraHeader::Origin);
        let rewrites = (self.origins.iter())
            .find(|(listed, _)| Some(listed.as_bytes()) == origin)
            .map_or(&self.other, |(_, rewrites)| rewrites);
        let rewrite = match caching {
            Caching::Briefly => &rewrites.brief,
            Caching::Immutable => &rewrites.immutable,
            _ => &rewrites.unchanged,
        };
        responder.rewrite_head(request.id, rewrite);
    }
}

impl OriginRewrites {
    fn new(allowed_origin: Option<HeaderValue>, varies_by_origin: bool) -> Self {
        let create_rewrite = |caching: Option<Caching>| {
            let allowed_origin = allowed_origin.clone();
            HeadRewrite::new(move |status: StatusCode, headers: &mut Headers| {
                if let Some(caching) = caching.filter(|_| status.is_success()) {
                    replace_header(headers, header::CACHE_CONTROL, caching.to_header_value());
                    if caching == Caching::Briefly {
                        let value = HeaderValue::from_static("accept-encoding");
                        replace_header(headers, header::VARY, value);
                    }
                }
                if varies_by_origin {
                    add_origin_to_vary(headers);
                }
                if let Some(origin) = allowed_origin.clone() {
                    replace_header(headers, header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
                    let value = HeaderValue::from_static("true");
                    headers.push((header::ACCESS_CONTROL_ALLOW_CREDENTIALS, value));
                }
            })
        };
        Self {
            unchanged: create_rewrite(None),
            brief: create_rewrite(Some(Caching::Briefly)),
            immutable: create_rewrite(Some(Caching::Immutable)),
        }
    }
}

/// nginx before 1.23 reads only one `Vary` header.
fn add_origin_to_vary(headers: &mut Headers) {
    let earlier = headers.iter().find(|(name, _)| name == header::VARY);
    let prefix = earlier.map(|(_, value)| [value.as_bytes(), b", "].concat());
    let value = [&prefix.unwrap_or_default()[..], b"origin"].concat();
    let value = HeaderValue::from_bytes(&value).expect("both pieces are valid header values");
    replace_header(headers, header::VARY, value);
}

fn replace_header(headers: &mut Headers, name: header::HeaderName, value: HeaderValue) {
    headers.retain(|(other, _)| *other != name);
    headers.push((name, value));
}
