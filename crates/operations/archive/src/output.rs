//! The directory or the S3 prefix of an archive.

use std::{
    fs::{File, TryLockError},
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use object_store::{
    Attribute, Attributes, Error, ObjectStore, ObjectStoreExt, PutMode, PutOptions, UpdateVersion,
    aws::{AmazonS3Builder, Checksum},
    local::LocalFileSystem,
    prefix::PrefixStore,
};
use reqwest::Url;
use tokio::time::{Instant, sleep};

use crate::origins::RETRY_TIMEOUT;

const LOCK_PATH: &str = "timeline.lock";
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Each write is atomic, and durable when it returns. The text of the store's errors includes their causes.
pub(crate) struct Output {
    store: Box<dyn ObjectStore>,
    /// A file system stores no content types, and has no outages.
    is_remote: bool,
    /// Set by the first write, so that a wrong endpoint gets a quick error.
    retries_writes: AtomicBool,
    /// Excludes other commands from a directory, which has no conditional writes.
    _lock: Option<File>,
}

#[derive(Debug)]
pub(crate) struct StoredFile {
    pub bytes: Bytes,
    /// A write with this mode fails if another command has replaced the file meanwhile.
    pub update_mode: PutMode,
}

pub(crate) enum WriteResult {
    /// Has the file's [`StoredFile::update_mode`].
    Written(PutMode),
    /// The precondition has failed, because this file is stored.
    Conflict(StoredFile),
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
                    _lock: None,
                })
            }
            _ => bail!("it must be a directory, or begin with s3://"),
        }
    }

    /// Returns `None` if the file does not exist. S3 then denies the request of a role that may not
    /// list the bucket, so only [`PutMode::Create`] proves that there was none.
    pub async fn read_file(&self, path: &str) -> Result<Option<StoredFile>> {
        match self.get_file(path).await {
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
        (self
            .put_file(path, content_type, bytes, PutMode::Overwrite)
            .await)
            .map(drop)
    }

    /// Waits for up to [`RETRY_TIMEOUT`] during an outage of a store that has accepted a file.
    pub async fn put_file(
        &self,
        path: &str,
        content_type: &'static str,
        bytes: Bytes,
        mode: PutMode,
    ) -> Result<WriteResult> {
        let attribute = (self.is_remote).then_some((Attribute::ContentType, content_type));
        let mut options = PutOptions {
            mode,
            ..Attributes::from_iter(attribute).into()
        };
        let (location, deadline) = (path.into(), Instant::now() + RETRY_TIMEOUT);
        let update_mode = loop {
            let payload = bytes.clone().into();
            let result = (self.store.put_opts(&location, payload, options.clone())).await;
            let result = match result {
                Ok(result) => break self.get_update_mode(result.e_tag),
                Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => {
                    self.get_file(path).await
                }
                Err(error) => Err(error),
            };
            match result {
                // An earlier attempt has succeeded without a reply.
                Ok(file) if file.bytes == bytes => break file.update_mode,
                // The server has refused a precondition that holds, and would do so at every attempt.
                Ok(file) if file.update_mode == options.mode => options.mode = PutMode::Overwrite,
                Ok(file) => return Ok(WriteResult::Conflict(file)),
                Err(error @ Error::Generic { .. })
                    if self.retries_writes.load(Ordering::Relaxed) && Instant::now() < deadline =>
                {
                    tracing::warn!("writing {path} again: {error}");
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => bail!("cannot write {path}: {error}"),
            }
        };
        self.retries_writes.store(self.is_remote, Ordering::Relaxed);
        Ok(WriteResult::Written(update_mode))
    }

    /// Makes the next write fail during an outage, as the first one does.
    pub fn disable_retries(&self) {
        self.retries_writes.store(false, Ordering::Relaxed);
    }

    #[cfg(test)]
    pub fn open_memory() -> Self {
        Self {
            store: Box::new(object_store::memory::InMemory::new()),
            is_remote: true,
            retries_writes: false.into(),
            _lock: None,
        }
    }

    async fn get_file(&self, path: &str) -> Result<StoredFile, Error> {
        let object = self.store.get(&path.into()).await?;
        Ok(StoredFile {
            update_mode: self.get_update_mode(object.meta.e_tag.clone()),
            bytes: object.bytes().await?,
        })
    }

    fn get_update_mode(&self, e_tag: Option<String>) -> PutMode {
        match self.is_remote && e_tag.is_some() {
            true => PutMode::Update(UpdateVersion {
                e_tag,
                version: None,
            }),
            false => PutMode::Overwrite,
        }
    }

    fn open_directory(path: &Path) -> Result<Self> {
        std::fs::create_dir_all(path)?;
        // NFS shares the lock of a file between machines, but not that of a directory.
        let lock = File::create(path.join(LOCK_PATH))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another command is writing it; stop that one first")
            }
            result => result.with_context(|| format!("cannot lock {LOCK_PATH}"))?,
        }
        Ok(Self {
            store: Box::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)),
            is_remote: false,
            retries_writes: false.into(),
            _lock: Some(lock),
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
            _lock: None,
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
        assert!(output.read_file("file").await.unwrap().is_none());
    }

    #[test]
    fn directory_has_one_writer_at_a_time() {
        let directory = tempfile::tempdir().unwrap();
        let first = Output::open_directory(directory.path()).unwrap();
        assert!(Output::open_directory(directory.path()).is_err());
        drop(first);
        assert!(Output::open_directory(directory.path()).is_ok());
    }

    #[tokio::test]
    async fn creation_replaces_no_other_content() {
        let directory = tempfile::tempdir().unwrap();
        let output = Output::open_directory(directory.path()).unwrap();
        for (content, is_written) in [("a", true), ("a", true), ("b", false)] {
            let result = output.put_file("file", "video/mp4", content.into(), PutMode::Create);
            let result = result.await.unwrap();
            assert_eq!(matches!(result, WriteResult::Written(_)), is_written);
        }
    }
}
