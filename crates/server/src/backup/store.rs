//! A folder or an S3 bucket, as a [`Bucket`]. Every call has a time limit.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpClient, HttpConnector};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientOptions, Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tallow_journal::backup::Bucket;
use tallow_wire::PublicKey;
use tokio::time::timeout;

use crate::config::{BackupConfig, random_bytes};
use crate::fetch::client_builder;

/// The folder of this layout. A later one goes beside it.
const FORMAT: &str = "v1";
/// For any answer, and on top of that for each megabyte.
const PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE_PER_MIB: Duration = Duration::from_secs(4);
const RETRIES: usize = 3;
/// No real object comes near it. A longer one is read as an empty one, and so as damage.
const MAX_OBJECT_BYTES: u64 = 2 << 30;
/// Of an error's text, which may hold all of a server's answer.
const MAX_CAUSE_CHARS: usize = 600;

pub struct Store {
    backend: Backend,
    prefix: Path,
}

enum Backend {
    Folder(PathBuf),
    S3(Arc<dyn ObjectStore>),
}

/// The same client as for the node's other requests.
#[derive(Debug)]
struct Connector(reqwest::Client);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

impl Store {
    /// The part that belongs to the journal with this key. Nothing is asked of the store yet.
    pub fn new(config: &BackupConfig, journal: PublicKey) -> anyhow::Result<Self> {
        let own = format!("{journal}/{FORMAT}");
        let Some((bucket, prefix)) = config.s3() else {
            return Ok(Self { backend: Backend::Folder(config.store.clone().into()), prefix: own.into() });
        };
        let (id, secret) = config
            .access_key_id
            .as_ref()
            .zip(config.secret_access_key.as_ref())
            .context("S3 needs an access key")?;
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name(bucket)
            .with_access_key_id(id)
            .with_secret_access_key(secret)
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig { max_retries: RETRIES, ..RetryConfig::default() })
            .with_http_connector(Connector(client_builder().build()?));
        if let Some(region) = &config.region {
            builder = builder.with_region(region);
        }
        if let Some(endpoint) = &config.endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        Ok(Self {
            backend: Backend::S3(Arc::new(builder.build()?)),
            prefix: format!("{prefix}/{own}").into(),
        })
    }

    /// Does once all that a keeper will.
    pub async fn try_out(&self) -> anyhow::Result<()> {
        let name = format!("trial/{:x}", u128::from_le_bytes(random_bytes()));
        self.put(&name, name.clone().into()).await.context("cannot write to the store")?;
        let is_read =
            self.get(&name, None).await.context("cannot read from the store")?.is_some_and(|it| it == name);
        let is_listed = self.list("trial", "trial/0").await.context("cannot list the store")?.contains(&name);
        self.delete(&name).await.context("cannot delete from the store")?;
        anyhow::ensure!(is_read && is_listed, "the store does not give back what was just written to it");
        Ok(())
    }

    /// A folder is looked for at each call, so that one whose disk is not mounted is never made anew.
    fn objects(&self) -> io::Result<Arc<dyn ObjectStore>> {
        Ok(match &self.backend {
            Backend::Folder(path) => {
                Arc::new(LocalFileSystem::new_with_prefix(path).map_err(failure)?.with_fsync(true))
            }
            Backend::S3(objects) => objects.clone(),
        })
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }
}

fn failure(error: Error) -> io::Error {
    let error = anyhow::Error::new(error);
    let (text, root) = (error.to_string(), error.root_cause().to_string());
    let text = if text.contains(&root) { text } else { format!("{root}: {text}") };
    let line = text.chars().map(|it| if it.is_control() { ' ' } else { it });
    io::Error::other(String::from_iter(line.take(MAX_CAUSE_CHARS)))
}

async fn in_time<T>(bytes: u64, call: impl Future<Output = T>) -> io::Result<T> {
    let limit = PATIENCE + PATIENCE_PER_MIB * (bytes >> 20) as u32;
    let late =
        |_| io::Error::new(io::ErrorKind::TimedOut, format!("it gave no answer in {} s", limit.as_secs()));
    timeout(limit, call).await.map_err(late)
}

impl Bucket for Store {
    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let (mut listing, mut names) =
            (self.objects()?.list_with_offset(Some(&self.path(folder)), &self.path(after)), Vec::new());
        while let Some(object) = in_time(0, listing.try_next()).await?.map_err(failure)? {
            names.extend(object.location.filename().map(|name| format!("{folder}/{name}")));
        }
        Ok(names)
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let object = match in_time(0, self.objects()?.get_opts(&self.path(name), options)).await? {
            Err(Error::NotFound { .. }) => return Ok(None),
            Ok(object) if object.meta.size > MAX_OBJECT_BYTES => return Ok(Some(Bytes::new())),
            found => found.map_err(failure)?,
        };
        in_time(object.range.end - object.range.start, object.bytes()).await?.map(Some).map_err(failure)
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let (objects, path, length) = (self.objects()?, self.path(name), bytes.len() as u64);
        match in_time(length, objects.put_opts(&path, bytes.into(), PutMode::Create.into())).await? {
            Ok(_) | Err(Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(failure(error)),
        }
    }

    async fn delete(&self, name: &str) -> io::Result<()> {
        match in_time(0, self.objects()?.delete(&self.path(name))).await? {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(failure(error)),
        }
    }
}
