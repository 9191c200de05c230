//! A store that is a folder. It is looked for at each call, so that one whose disk is not mounted is never made anew,
//! or taken for empty.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use tallow_journal::backup::Bucket;

use super::store::{MAX_NAMES, MAX_OBJECT_BYTES, failure, in_time};

pub struct Folder {
    pub root: PathBuf,
    pub prefix: String,
}

impl Folder {
    fn object(&self, name: &str) -> io::Result<(LocalFileSystem, object_store::path::Path)> {
        let files = LocalFileSystem::new_with_prefix(&self.root).map_err(failure)?;
        Ok((files.with_fsync(true), format!("{}/{name}", self.prefix).into()))
    }

    /// None if the store is there, and has nothing of this name.
    async fn read<T: Send + 'static>(
        &self,
        (name, bytes): (&str, u64),
        read: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<Option<T>> {
        let (root, path) = (self.root.clone(), self.root.join(&self.prefix).join(name));
        let reading = tokio::task::spawn_blocking(move || match read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => root.metadata().map(|_| None),
            read => read.map(Some),
        });
        in_time(bytes, reading).await??.with_context(|| self.root.display().to_string()).map_err(failure)
    }
}

impl Bucket for Folder {
    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let list = |path: &Path| -> io::Result<Vec<_>> {
            fs::read_dir(path)?.take(MAX_NAMES + 1).map(|entry| Ok(entry?.file_name())).collect()
        };
        let files = self.read((folder, 0), list).await?.unwrap_or_default();
        if files.len() > MAX_NAMES {
            return Err(io::Error::other(format!("{folder}/ has over {MAX_NAMES} files")));
        }
        let names = files.iter().filter_map(|file| Some(format!("{folder}/{}", file.to_str()?)));
        Ok(names.filter(|name| name.as_str() > after).collect())
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        let Some(length) = self.read((name, 0), |path| Ok(path.metadata()?.len())).await? else {
            return Ok(None);
        };
        let length = if length > MAX_OBJECT_BYTES { 0 } else { length };
        let (start, end) = range.map_or((0, length), |it| (it.start.min(length), it.end.min(length)));
        let read = move |path: &Path| {
            let mut bytes = vec![0; (end - start) as usize];
            File::open(path)?.read_exact_at(&mut bytes, start).map(|()| bytes.into())
        };
        self.read((name, end - start), read).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let ((files, path), length) = (self.object(name)?, bytes.len() as u64);
        match in_time(length, files.put_opts(&path, bytes.into(), PutMode::Create.into())).await? {
            Ok(_) | Err(Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(failure(error)),
        }
    }

    async fn delete(&self, name: &str) -> io::Result<()> {
        let (files, path) = self.object(name)?;
        match in_time(0, files.delete(&path)).await? {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(failure(error)),
        }
    }
}
