//! The directory or the S3 prefix of an archive.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use object_store::{
    Attribute, Attributes, Error, ObjectStore, ObjectStoreExt, PutOptions,
    aws::{AmazonS3Builder, Checksum},
    local::LocalFileSystem,
    prefix::PrefixStore,
};
use reqwest::Url;

/// Each write is atomic, and durable when it returns. The text of the store's errors includes their causes.
pub(crate) struct Output {
    store: Box<dyn ObjectStore>,
    /// A file system stores none.
    has_content_types: bool,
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
                // The server verifies each object against this checksum.
                let builder = AmazonS3Builder::from_env().with_checksum_algorithm(Checksum::SHA256);
                let prefix = object_store::path::Path::from_url_path(url.path())?;
                Ok(Self {
                    store: Box::new(PrefixStore::new(
                        builder.with_url(location).build()?,
                        prefix,
                    )),
                    has_content_types: true,
                })
            }
            _ => bail!("it must be a directory, or begin with s3://"),
        }
    }

    /// Returns `None` if the file does not exist.
    pub async fn read_file(&self, path: &str) -> Result<Option<Bytes>> {
        match async { self.store.get(&path.into()).await?.bytes().await }.await {
            Err(Error::NotFound { .. }) => Ok(None),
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
        let attribute = self
            .has_content_types
            .then_some((Attribute::ContentType, content_type));
        let options = PutOptions::from(Attributes::from_iter(attribute));
        let result = self
            .store
            .put_opts(&path.into(), bytes.into(), options)
            .await;
        result
            .map(drop)
            .map_err(|error| anyhow!("cannot write {path}: {error}"))
    }

    fn open_directory(path: &Path) -> Result<Self> {
        std::fs::create_dir_all(path)?;
        Ok(Self {
            store: Box::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)),
            has_content_types: false,
        })
    }
}
