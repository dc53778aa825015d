//! The directory or the S3 prefix of an archive.

use std::{
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use object_store::{
    Attribute, Attributes, Error, ObjectStore, ObjectStoreExt, PutMode, PutOptions,
    aws::{AmazonS3Builder, Checksum},
    local::LocalFileSystem,
    prefix::PrefixStore,
};
use reqwest::Url;
use tokio::time::{Instant, sleep};

use crate::origins::RETRY_TIMEOUT;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Each write is atomic, and durable when it returns. The text of the store's errors includes their causes.
pub(crate) struct Output {
    store: Box<dyn ObjectStore>,
    /// A file system stores no content types, and has no outages.
    is_remote: bool,
    /// Set by the first write, so that a wrong endpoint gets a quick error.
    retries_writes: AtomicBool,
}

impl Output {
    /// `location` is a path, a `file://` URL or an `s3://` URL.
    pub fn open(location: &str) -> Result<Self> {
        if !location.contains("://") {
            return Self::open_directory(Path::new(location));
        }
        let url = Url::parse(location).context("it is not a valid URL")?;
        match (url.scheme(), url.to_file_path()) {
            ("file", Ok(path)) => Self::open_directory(&path),
            ("s3", _) => {
                check_credential_source(|name| {
                    std::env::var_os(name).is_some_and(|value| !value.is_empty())
                })?;
                // The server verifies each object against this checksum.
                let builder = AmazonS3Builder::from_env().with_checksum_algorithm(Checksum::SHA256);
                let prefix = object_store::path::Path::from_url_path(url.path())?;
                Ok(Self {
                    store: Box::new(PrefixStore::new(
                        builder.with_url(location).build()?,
                        prefix,
                    )),
                    is_remote: true,
                    retries_writes: false.into(),
                })
            }
            _ => bail!("it must be a directory, or begin with s3://"),
        }
    }

    /// Returns `None` if the file does not exist. S3 then denies the request of a role that may not
    /// list the bucket, so only [`PutMode::Create`] proves that there was none.
    pub async fn read_file(&self, path: &str) -> Result<Option<Bytes>> {
        match async { self.store.get(&path.into()).await?.bytes().await }.await {
            Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => Ok(None),
            result => Ok(Some(
                result.map_err(|error| anyhow!("cannot read {path}: {error}"))?,
            )),
        }
    }

    pub async fn write_file(
        &self,
        path: &str,
        content_type: &'static str,
        bytes: Bytes,
    ) -> Result<()> {
        (self.put_file(path, content_type, bytes, PutMode::Overwrite)).await
    }

    /// Waits for up to [`RETRY_TIMEOUT`] during an outage of a store that has accepted a file.
    pub async fn put_file(
        &self,
        path: &str,
        content_type: &'static str,
        bytes: Bytes,
        mode: PutMode,
    ) -> Result<()> {
        let attribute = (self.is_remote).then_some((Attribute::ContentType, content_type));
        let options = PutOptions {
            mode,
            ..Attributes::from_iter(attribute).into()
        };
        let (location, deadline) = (path.into(), Instant::now() + RETRY_TIMEOUT);
        loop {
            let payload = bytes.clone().into();
            match self
                .store
                .put_opts(&location, payload, options.clone())
                .await
            {
                Ok(_) => break,
                // An earlier attempt has succeeded without a reply.
                Err(Error::AlreadyExists { .. })
                    if self.read_file(path).await?.as_ref() == Some(&bytes) =>
                {
                    break;
                }
                Err(Error::AlreadyExists { .. }) => {
                    bail!("{path} exists already; another command may use this --output")
                }
                Err(error @ Error::Generic { .. })
                    if self.retries_writes.load(Ordering::Relaxed) && Instant::now() < deadline =>
                {
                    tracing::warn!("writing {path} again: {error}");
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => bail!("cannot write {path}: {error}"),
            }
        }
        self.retries_writes.store(self.is_remote, Ordering::Relaxed);
        Ok(())
    }

    /// Makes the next write fail during an outage, as the first one does.
    pub fn disable_retries(&self) {
        self.retries_writes.store(false, Ordering::Relaxed);
    }

    fn open_directory(path: &Path) -> Result<Self> {
        std::fs::create_dir_all(path)?;
        Ok(Self {
            store: Box::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)),
            is_remote: false,
            retries_writes: false.into(),
        })
    }
}

/// The library reads no profile, and would write as the instance's role instead.
fn check_credential_source(has_variable: impl Fn(&str) -> bool) -> Result<()> {
    if has_variable("AWS_PROFILE") && !has_variable("AWS_ACCESS_KEY_ID") {
        bail!(
            "AWS_PROFILE is not supported; export its keys with `aws configure export-credentials \
             --format env`, or unset it to use the machine's role"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, atomic::AtomicUsize};

    use axum::http::StatusCode;
    use object_store::RetryConfig;

    use super::*;

    #[test]
    fn profile_without_keys_is_refused() {
        let is_accepted =
            |names: &[&str]| check_credential_source(|name| names.contains(&name)).is_ok();
        assert!(!is_accepted(&["AWS_PROFILE"]));
        assert!(is_accepted(&[]) && is_accepted(&["AWS_PROFILE", "AWS_ACCESS_KEY_ID"]));
    }

    /// Returns a bucket whose server answers with `statuses` in turn.
    async fn start_bucket(statuses: &'static [u16]) -> Output {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_bucket_name("bucket")
            .with_skip_signature(true)
            .with_retry(RetryConfig {
                max_retries: 0,
                ..RetryConfig::default()
            });
        let request_count = Arc::new(AtomicUsize::new(0));
        let send_reply = async move |_: Bytes| {
            let status = statuses[request_count.fetch_add(1, Ordering::Relaxed)];
            (StatusCode::from_u16(status).unwrap(), [("etag", "0")])
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(send_reply)).into_future());
        Output {
            store: Box::new(store.build().unwrap()),
            is_remote: true,
            retries_writes: false.into(),
        }
    }

    #[tokio::test]
    async fn write_outlasts_an_outage_once_the_store_has_accepted_a_file() {
        let output = start_bucket(&[503, 200, 503, 200]).await;
        for is_written in [false, true, true] {
            let result = output.write_file("file", "video/mp4", "a".into()).await;
            assert_eq!(result.is_ok(), is_written, "{result:?}");
        }
    }

    #[tokio::test]
    async fn denied_read_counts_as_an_absent_file() {
        let output = start_bucket(&[403]).await;
        assert_eq!(output.read_file("file").await.unwrap(), None);
    }

    #[tokio::test]
    async fn creation_replaces_no_other_content() {
        let directory = tempfile::tempdir().unwrap();
        let output = Output::open_directory(directory.path()).unwrap();
        for (content, is_written) in [("a", true), ("a", true), ("b", false)] {
            let result = output.put_file("file", "video/mp4", content.into(), PutMode::Create);
            assert_eq!(result.await.is_ok(), is_written);
        }
    }
}
