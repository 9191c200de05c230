//! The part of the index that is in the store: which volumes hold it, and how much has left the disk.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use tallow_journal::backup::{Edition, Volume};

use super::kept::Kept;
use super::lock;
use super::row::{Salt, decode_checked, encode_checked};
use super::stored::replace_file;
use crate::backup::Library;

pub const SHELF: &str = "shelf";

pub struct Shelf {
    folder: PathBuf,
    pub library: Arc<Library>,
    list: Mutex<Arc<List>>,
    local_from: AtomicU64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct List {
    /// The last edition that was followed, and its runs, filters and kept rows.
    pub edition: Option<Volume>,
    pub files: Vec<Volume>,
    /// The file of rows from its start, each volume with where it ends.
    pub rows: Vec<(u64, Volume)>,
    /// So many of those are [`Edition::relics`].
    pub relics: usize,
    /// Of the indexes that stored those. A row passes with the checksum of any.
    pub salts: Vec<Salt>,
    /// What stays of each stretch of rows that has left the disk, from the start.
    pub kept: Vec<Kept>,
    pub lacks_kept_files: bool,
    /// The disk has the rows from here on. It is beyond the kept ones while rows are still arriving.
    pub local_from: u64,
}

impl List {
    pub fn file(&self, name: u64) -> Option<Volume> {
        self.files.binary_search_by_key(&name, |volume| volume.name).ok().map(|at| self.files[at])
    }

    pub fn rows_end(&self) -> u64 {
        self.rows.last().map_or(0, |(end, _)| *end)
    }

    /// The volumes that lead to `end`, each with how much of it does.
    pub fn rows_before(&self, end: u64) -> Vec<(Volume, u64)> {
        let mut start = 0;
        let used = self
            .rows
            .iter()
            .map(|&(next, volume)| (volume, next.min(end) - std::mem::replace(&mut start, next.min(end))));
        used.filter(|(_, bytes)| *bytes > 0).collect()
    }

    pub fn dropped(&self) -> u64 {
        self.kept.last().map_or(0, |kept| kept.end)
    }

    /// An edition that was never committed may have had more rows, which stay in the store.
    pub fn follow(&mut self, edition: Volume, Edition { volumes, relics, .. }: Edition, salts: Vec<Salt>) {
        let (rows, mut files): (Vec<_>, Vec<_>) = volumes.into_iter().partition(|it| it.is_lasting);
        files.sort_unstable();
        (self.edition, self.files) = (Some(edition), files);
        let rows = relics.iter().copied().chain(rows.iter().map(|it| (*it, it.bytes)));
        if rows.clone().map(|(_, bytes)| bytes).sum::<u64>() >= self.rows_end() {
            (self.rows, self.relics) = (Vec::new(), relics.len());
            rows.for_each(|(volume, bytes)| self.rows.push((self.rows_end() + bytes, volume)));
        }
        self.salts.extend(salts);
        self.salts.sort_unstable();
        self.salts.dedup();
    }
}

impl Shelf {
    pub fn open(folder: &Path, library: Arc<Library>) -> io::Result<Self> {
        let list: List = match fs::read(folder.join(SHELF)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => List::default(),
            bytes => decode_checked(&bytes?, 0).ok_or(io::ErrorKind::InvalidData)?,
        };
        Ok(Self {
            folder: folder.into(),
            library,
            local_from: list.local_from.into(),
            list: Arc::new(list).into(),
        })
    }

    pub fn list(&self) -> Arc<List> {
        lock(&self.list).clone()
    }

    pub fn local_from(&self) -> u64 {
        self.local_from.load(SeqCst)
    }

    /// Only one thread at a time may.
    pub fn amend(&self, amend: impl FnOnce(&mut List)) -> io::Result<()> {
        let mut list = List::clone(&self.list());
        amend(&mut list);
        replace_file(&self.folder, SHELF, &encode_checked(&list, 0))?;
        let local_from = list.local_from;
        *lock(&self.list) = list.into();
        self.local_from.store(local_from, SeqCst);
        Ok(())
    }

    pub fn read_rows(&self, mut bytes: &mut [u8], mut offset: u64) -> io::Result<()> {
        let list = self.list();
        let (earlier, later) = list.rows.split_at(list.rows.partition_point(|(end, _)| *end <= offset));
        let mut start = offset - earlier.last().map_or(0, |(end, _)| *end);
        for (end, volume) in later {
            if bytes.is_empty() {
                break;
            }
            let length = (end - offset).min(bytes.len() as u64);
            let (filled, rest) = bytes.split_at_mut(length as usize);
            filled.copy_from_slice(&self.library.read(*volume, start..start + length)?);
            (bytes, offset, start) = (rest, *end, 0);
        }
        Ok(())
    }
}
