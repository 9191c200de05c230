//! A bucket that need not be trusted. Each name is signed, and holds the digest of its object.
//!
//! So a name never stands for two things, and a store can only lose objects: it cannot make one up.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use tallow_wire::{SecretKey, hmac};

use super::objects::{Object, digest};
use super::{BackupError, Bucket};

pub struct Shelf<B> {
    pub(super) bucket: B,
    pub(super) secret: [u8; 32],
}

impl<B: Bucket> Shelf<B> {
    pub fn new(key: &SecretKey, bucket: B) -> Self {
        Self { bucket, secret: key.derive("backup") }
    }

    pub fn name<O: Object>(&self, object: &O) -> String {
        let fields = object.fields().into_iter().chain(object.digest());
        let signed =
            format!("{}/{}", object.folder(), String::from_iter(fields.map(|it| format!("{it:016x}-"))));
        let signature = u128::from_be_bytes(hmac(&self.secret, signed.as_bytes()).as_chunks().0[0]);
        format!("{signed}{signature:032x}")
    }

    fn parse<O: Object>(&self, name: &str) -> Option<O> {
        let (fields, _signature) = name.split_once('/')?.1.rsplit_once('-')?;
        let fields = fields.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        let fields: Vec<_> = fields.collect::<Option<_>>()?;
        let (fields, digest) = fields.split_last_chunk()?;
        O::from_fields(fields, *digest).filter(|object| self.name(object) == name)
    }

    /// Any other file is left out, and so left alone.
    pub async fn list<O: Object>(&self) -> Result<BTreeSet<O>, BackupError> {
        self.list_from(O::FOLDER, 0).await
    }

    /// Those whose first field is at least `least`.
    pub async fn list_from<O: Object>(&self, folder: &str, least: u64) -> Result<BTreeSet<O>, BackupError> {
        let names =
            self.bucket.list(folder, &format!("{folder}/{least:016x}")).await.map_err(BackupError::Store)?;
        Ok(names.iter().filter_map(|name| self.parse(name)).collect())
    }

    pub async fn get(&self, object: &impl Object) -> Result<Bytes, BackupError> {
        self.confirm(object, || self.get_once(object)).await
    }

    /// One answer proves nothing, since it may not be the store's. A listing shows that the store speaks, and a second
    /// read then decides. An object is missing only if both lack it.
    pub(super) async fn confirm<T, F: Future<Output = Result<T, BackupError>>>(
        &self,
        object: &impl Object,
        read: impl Fn() -> F,
    ) -> Result<T, BackupError> {
        match read().await {
            Err(BackupError::Store(cause)) if cause.kind() == io::ErrorKind::TimedOut => {
                return Err(BackupError::Store(cause));
            }
            Err(_) => {}
            sound => return sound,
        }
        let name = self.name(object);
        let listing = self.bucket.list(object.folder(), &name[..name.len() - 1]).await;
        let is_listed = listing.map_err(BackupError::Store)?.contains(&name);
        read().await.map_err(|error| match error {
            BackupError::Missing(_) if is_listed => {
                BackupError::Unreadable(name, "it says that there is none".into())
            }
            BackupError::Store(cause) if is_listed => BackupError::Unreadable(name, cause.to_string()),
            error => error,
        })
    }

    async fn get_once(&self, object: &impl Object) -> Result<Bytes, BackupError> {
        let name = self.name(object);
        match self.bucket.get(&name, None).await.map_err(BackupError::Store)? {
            Some(bytes) if digest(&bytes) == object.digest() => Ok(bytes),
            Some(_) => Err(BackupError::Damaged(name)),
            None => Err(BackupError::Missing(name)),
        }
    }

    /// It counts as stored only once it has been read back.
    pub async fn put(&self, object: &impl Object, bytes: Vec<u8>) -> Result<(), BackupError> {
        self.put_checked(object, bytes, self.get(object)).await
    }

    pub(super) async fn put_checked<T>(
        &self,
        object: &impl Object,
        bytes: Vec<u8>,
        read: impl Future<Output = Result<T, BackupError>>,
    ) -> Result<(), BackupError> {
        self.bucket.put(&self.name(object), bytes.into()).await.map_err(BackupError::Store)?;
        let read = read.await;
        if let Err(BackupError::Damaged(_)) = read {
            self.delete(object).await?;
        }
        read.map(drop)
    }

    pub async fn delete(&self, object: &impl Object) -> Result<(), BackupError> {
        self.bucket.delete(&self.name(object)).await.map_err(BackupError::Store)
    }
}
