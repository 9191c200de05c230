use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;

use crate::backup::{ArchiveFile, Bucket};

/// A store that answers at once.
pub type Objects = Rc<RefCell<BTreeMap<String, Bytes>>>;

impl Bucket for Objects {
    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        Ok(self
            .borrow()
            .keys()
            .filter(|name| name.starts_with(folder) && name.as_str() > after)
            .cloned()
            .collect())
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        Ok(self
            .borrow()
            .get(name)
            .map(|all| all.slice(all.len().min(start as usize)..all.len().min(end as usize))))
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.borrow_mut().entry(name.into()).or_insert(bytes);
        Ok(())
    }

    async fn delete(&self, name: &str) -> io::Result<()> {
        self.borrow_mut().remove(name);
        Ok(())
    }
}

/// A store whose owner decides how long each call takes, and whether it fails.
pub struct MemoryBucket<F> {
    pub objects: Objects,
    /// Awaited on the way there, and again on the way back.
    pub travel: F,
}

impl<F: AsyncFn() -> io::Result<()>> MemoryBucket<F> {
    async fn call<T>(&self, call: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        (self.travel)().await?;
        let answer = call.await;
        (self.travel)().await.and(answer)
    }
}

impl<F: AsyncFn() -> io::Result<()>> Bucket for MemoryBucket<F> {
    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.call(self.objects.list(folder, after)).await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        self.call(self.objects.get(name, range)).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.call(self.objects.put(name, bytes)).await
    }

    async fn delete(&self, name: &str) -> io::Result<()> {
        self.call(self.objects.delete(name)).await
    }
}

impl ArchiveFile for Vec<u8> {
    fn read(&mut self, range: Range<u64>) -> io::Result<Vec<u8>> {
        Ok(self.get(range.start as usize..range.end as usize).unwrap_or_default().to_vec())
    }

    fn write(&mut self, offset: u64, groups: &[u8]) -> io::Result<()> {
        let range = offset as usize..offset as usize + groups.len();
        self.resize(self.len().max(range.end), 0);
        self[range].copy_from_slice(groups);
        Ok(())
    }
}
