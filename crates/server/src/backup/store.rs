//! A folder or an S3 bucket, as a [`Bucket`]. Every call has a time limit.

use std::io;
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use tallow_journal::backup::{Bucket, Ends, NEW_STORE};
use tallow_wire::PublicKey;
use tokio::time::timeout;

use super::folder::Folder;
use super::s3::S3;
use crate::config::{BackupConfig, random_bytes};

/// The folder of this layout. A later one goes beside it.
const FORMAT: &str = "v1";
/// For any answer, and on top of that for each megabyte.
const PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE_PER_MIB: Duration = Duration::from_secs(4);
/// In one listing.
pub(super) const MAX_NAMES: usize = 1_000_000;
/// No real object comes near it. A longer one is read as an empty one, and so as damage.
pub(super) const MAX_OBJECT_BYTES: u64 = 2 << 30;
/// Of an error's text, which may hold all of a server's answer.
const MAX_CAUSE_CHARS: usize = 600;

pub struct Store(Backend);

enum Backend {
    Folder(Folder),
    S3(S3, Ends),
}

impl Store {
    /// The part that belongs to the journal with this key. Nothing is asked of the store yet.
    pub fn new(config: &BackupConfig, journal: PublicKey, ends: Ends) -> anyhow::Result<Self> {
        let own = format!("{journal}/{FORMAT}");
        Ok(Self(match config.s3() {
            Some((bucket, prefix)) => {
                Backend::S3(S3::new(config, bucket, format!("{prefix}/{own}").into())?, ends)
            }
            None => Backend::Folder(Folder { root: config.store.clone().into(), prefix: own }),
        }))
    }

    /// Does once all that a keeper will, and makes the store ready for one.
    pub async fn try_out(&self) -> anyhow::Result<()> {
        let name = format!("trial/{:x}", u128::from_le_bytes(random_bytes()));
        self.put(&name, name.clone().into()).await.context("cannot write to the store")?;
        let is_read =
            self.get(&name, None).await.context("cannot read from the store")?.is_some_and(|it| it == name);
        let is_listed = self.list("trial", "trial/0").await.context("cannot list the store")?.contains(&name);
        self.delete(&name).await.context("cannot delete from the store")?;
        anyhow::ensure!(is_read && is_listed, "the store does not give back what was just written to it");
        if self.list("log", "log/0").await.is_ok_and(|names| names.is_empty()) {
            self.put(NEW_STORE, NEW_STORE.into()).await.context("cannot write to the store")?;
        }
        Ok(())
    }

    /// So that the listings of a backup by release 7ee4699c can be checked too.
    pub async fn mark_ends(&self) -> io::Result<()> {
        match &self.0 {
            Backend::Folder(_) => Ok(()),
            Backend::S3(bucket, _) => Ends::mark_all(bucket).await,
        }
    }
}

pub(super) fn failure(error: impl Into<anyhow::Error>) -> io::Error {
    let error = error.into();
    let (text, root) = (error.to_string(), error.root_cause().to_string());
    let text = if text.contains(&root) { text } else { format!("{root}: {text}") };
    let line = text.trim().chars().map(|it| if it.is_control() { ' ' } else { it });
    io::Error::other(String::from_iter(line.take(MAX_CAUSE_CHARS)))
}

pub(super) async fn in_time<T>(bytes: u64, call: impl Future<Output = T>) -> io::Result<T> {
    let limit = PATIENCE + PATIENCE_PER_MIB * (bytes >> 20) as u32;
    let late =
        |_| io::Error::new(io::ErrorKind::TimedOut, format!("it gave no answer in {} s", limit.as_secs()));
    timeout(limit, call).await.map_err(late)
}

impl Bucket for Store {
    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        match &self.0 {
            Backend::Folder(files) => files.list(folder, after).await,
            Backend::S3(bucket, ends) => ends.list(bucket, folder, after).await,
        }
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        match &self.0 {
            Backend::Folder(files) => files.get(name, range).await,
            Backend::S3(bucket, _) => bucket.get(name, range).await,
        }
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        match &self.0 {
            Backend::Folder(files) => files.put(name, bytes).await,
            Backend::S3(bucket, _) => bucket.put(name, bytes).await,
        }
    }

    async fn delete(&self, name: &str) -> io::Result<()> {
        match &self.0 {
            Backend::Folder(files) => files.delete(name).await,
            Backend::S3(bucket, _) => bucket.delete(name).await,
        }
    }
}
