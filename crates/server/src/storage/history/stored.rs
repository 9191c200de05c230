//! The part of the index that is on disk. A manifest names it, and is replaced whole.
//!
//! `manifest` has the version, the salt, the runs, and how much of the archive they cover. `rows` has the
//! entries in order, each with a checksum and the offset of its owner's previous row. A large `run-N` has
//! its Bloom filter in `run-N.filter`. A file named `damaged` makes the next start build the index again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallow_journal::Whereabouts;

use super::reach::Reach;
use super::recent::Recent;
use super::row::{HEADER_BYTES, Name, Row, Salt, checked_length, decode_checked, encode_checked, random};
use super::run::{Run, Shape};
use super::shelf::Shelf;
use super::steps::Steps;
use crate::backup::Library;
use crate::storage::files::{drop_before, sync_folder};

const VERSION: u8 = 3;
/// Its runs had no tokens.
const RELEASED_VERSION: u8 = 2;
const MANIFEST: &str = "manifest";
const DAMAGED: &str = "damaged";
const ROWS: &str = "rows";
const DAMAGE_NOTED: &str = "the history's index is damaged: a restart rebuilds it";

/// Whether a process halted at damage that its next start will mend.
pub fn is_index_damage(cause: &str) -> bool {
    cause.ends_with(DAMAGE_NOTED)
}

#[derive(Clone, Serialize, Deserialize)]
struct Manifest {
    salt: Salt,
    indexed: u64,
    rows_bytes: u64,
    /// Newest first, which is by falling id.
    runs: Vec<Shape>,
    steps: Steps,
}

impl Manifest {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut manifest, tokens): (Self, Vec<u64>) = match bytes.split_first()? {
            (&VERSION, rest) => decode_checked(rest, 0)?,
            (&RELEASED_VERSION, rest) => (decode_checked(rest, 0)?, Vec::new()),
            _ => return None,
        };
        let tokens = tokens.into_iter().chain(std::iter::repeat_with(random));
        manifest.runs.iter_mut().zip(tokens).for_each(|(shape, token)| shape.token = token);
        Some(manifest)
    }
}

pub struct Stored {
    pub folder: PathBuf,
    manifest: Manifest,
    rows: Arc<File>,
    pub runs: Vec<Arc<Run>>,
    pub shelf: Arc<Shelf>,
}

impl Stored {
    /// Starts afresh unless the folder holds a whole index of this version.
    pub fn open(folder: &Path, library: &Arc<Library>) -> io::Result<Self> {
        if let Some(stored) =
            Self::read_manifest(folder).and_then(|found| Self::load(folder, library, found).ok())
        {
            stored.remove_unused_runs()?;
            return Ok(stored);
        }
        Self::blank(folder, library, Salt::random())
    }

    /// The salt stays, since readers hold it.
    pub fn cleared(&self) -> io::Result<Self> {
        Self::blank(&self.folder, &self.shelf.library, self.salt())
    }

    fn blank(folder: &Path, library: &Arc<Library>, salt: Salt) -> io::Result<Self> {
        if folder.exists() {
            fs::remove_dir_all(folder)?;
        }
        fs::DirBuilder::new().mode(0o700).create(folder)?;
        Self::load(
            folder,
            library,
            Manifest { salt, indexed: 0, rows_bytes: 0, runs: Vec::new(), steps: Steps::default() },
        )
    }

    fn read_manifest(folder: &Path) -> Option<Manifest> {
        Manifest::decode(&fs::read(folder.join(MANIFEST)).ok().filter(|_| !folder.join(DAMAGED).exists())?)
    }

    /// For a blank one, whose shelf has all that this manifest names.
    pub fn with_manifest(&self, bytes: &[u8]) -> io::Result<Self> {
        let manifest =
            Manifest::decode(bytes).ok_or_else(|| io::Error::other("a newer Tallow has stored the index"))?;
        drop_before(&self.rows, manifest.rows_bytes)?;
        let stored = Self::load(&self.folder, &self.shelf.library, manifest)?;
        stored.write_manifest().map(|()| stored)
    }

    fn load(folder: &Path, library: &Arc<Library>, manifest: Manifest) -> io::Result<Self> {
        let shelf = Arc::new(Shelf::open(folder, library.clone())?);
        let rows =
            File::options().read(true).write(true).create(true).truncate(false).open(folder.join(ROWS))?;
        if rows.metadata()?.len() < manifest.rows_bytes || shelf.list().rows_end() > manifest.rows_bytes {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let runs = manifest
            .runs
            .iter()
            .map(|shape| Run::open(folder, manifest.salt, *shape, Some(&shelf)).map(Arc::new));
        Ok(Self {
            folder: folder.into(),
            runs: runs.collect::<io::Result<_>>()?,
            rows: Arc::new(rows),
            manifest,
            shelf,
        })
    }

    pub fn salt(&self) -> Salt {
        self.manifest.salt
    }

    pub fn empty_successor(&self) -> Recent {
        Recent::new(self.manifest.rows_bytes, self.manifest.indexed, self.manifest.steps.clone())
    }

    /// Until they have, it takes no new rows: each would cost reads of the store.
    pub fn has_its_runs(&self) -> bool {
        self.runs.iter().all(|run| run.is_here())
    }

    pub fn disk_bytes(&self) -> u64 {
        let runs = self.runs.iter().flat_map(|run| run.volumes()).map(|(_, bytes)| bytes).sum::<u64>();
        runs + self.shelf.list().kept.iter().map(|kept| kept.bytes).sum::<u64>()
            + self.manifest.rows_bytes.saturating_sub(self.shelf.local_from())
    }

    pub fn decode(&self, bytes: &[u8]) -> Option<Row> {
        Row::decode(bytes, self.salt())
            .or_else(|| self.shelf.list().salts.iter().find_map(|salt| Row::decode(bytes, *salt)))
    }

    pub fn kept_row(&self, offset: u64, reach: Reach) -> io::Result<Option<Row>> {
        if offset >= self.shelf.local_from() {
            return Ok(None);
        }
        reach.allows(Whereabouts::OnDisk)?;
        let list = self.shelf.list();
        let kept = list.kept.get(list.kept.partition_point(|kept| kept.end <= offset));
        Ok(kept.and_then(|kept| self.decode(&kept.find(&self.folder, offset)?)))
    }

    /// From the row at `start`, to the first end of a row from `end` on, which it returns.
    pub fn check_rows(&self, mut start: u64, end: u64) -> io::Result<u64> {
        while start < end {
            let bytes = self.rows_from(start, Row::LARGEST_BYTES)?;
            let mut rest = &bytes[..];
            while let Some(length) = self.decode(rest).and(checked_length(rest)) {
                rest = &rest[length..];
            }
            if rest.len() == bytes.len() {
                return Err(self.damaged());
            }
            start += (bytes.len() - rest.len()) as u64;
        }
        Ok(start)
    }

    pub fn locate(&self, name: Name, reach: Reach) -> io::Result<Option<u64>> {
        self.runs.iter().for_each(|run| run.prefetch(name));
        let found = self.runs.iter().find_map(|run| run.locate(name, reach).transpose());
        found.transpose().map_err(|error| self.note_damage(error))
    }

    /// None if no sound row starts at `offset`.
    pub fn row(&self, offset: u64, reach: Reach) -> io::Result<Option<Row>> {
        let fits = |length: &usize| offset.saturating_add(*length as u64) <= self.manifest.rows_bytes;
        let mut bytes = vec![0; HEADER_BYTES];
        if fits(&HEADER_BYTES) {
            self.read_rows(&mut bytes, offset, reach)?;
        }
        let Some(length) = checked_length(&bytes).filter(fits).filter(|length| *length <= Row::LARGEST_BYTES)
        else {
            return Ok(None);
        };
        bytes.resize(length, 0);
        self.read_rows(&mut bytes, offset, reach)?;
        Ok(self.decode(&bytes))
    }

    /// At most `most` bytes of rows, from `offset` on.
    pub fn rows_from(&self, offset: u64, most: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.manifest.rows_bytes.saturating_sub(offset).min(most as u64) as usize];
        self.read_rows(&mut bytes, offset, Reach::ANYWHERE).map(|()| bytes)
    }

    fn read_rows(&self, bytes: &mut [u8], offset: u64, reach: Reach) -> io::Result<()> {
        let local_from = self.shelf.local_from();
        let (far, near) =
            bytes.split_at_mut(local_from.saturating_sub(offset).min(bytes.len() as u64) as usize);
        if !far.is_empty() {
            reach.allows(Whereabouts::InStore)?;
            self.shelf.read_rows(far, offset)?;
        }
        reach.read(&self.rows, near, offset + far.len() as u64).map_err(|error| self.note_damage(error))?;
        let has_left_meanwhile = self.shelf.local_from() > local_from.max(offset);
        if has_left_meanwhile { self.read_rows(bytes, offset, reach) } else { Ok(()) }
    }

    pub fn free_dropped_rows(&self) -> io::Result<()> {
        drop_before(&self.rows, self.shelf.list().dropped())
    }

    /// Has the next start build the index again.
    pub fn damaged(&self) -> io::Error {
        tracing::error!("{DAMAGE_NOTED}");
        let noted = File::create(self.folder.join(DAMAGED));
        noted.err().unwrap_or_else(|| io::Error::new(io::ErrorKind::InvalidData, DAMAGE_NOTED))
    }

    pub fn note_damage(&self, error: io::Error) -> io::Error {
        if tallow_journal::is_damage(&error) { self.damaged() } else { error }
    }

    pub fn write_rows(&self, rows: &[u8], offset: u64) -> io::Result<()> {
        self.rows.write_all_at(rows, offset)?;
        self.rows.sync_data()
    }

    pub fn note_rows(&mut self, written: &Recent) {
        let Manifest { indexed, rows_bytes, steps, .. } = &mut self.manifest;
        (*indexed, *rows_bytes, *steps) = (written.indexed, written.end(), written.steps.clone());
    }

    pub fn with_run(&self, merged: Run, replaced: &[Arc<Run>]) -> Self {
        let mut runs = self.runs.clone();
        runs.retain(|run| replaced.iter().all(|old| old.shape.id != run.shape.id));
        runs.insert(runs.partition_point(|run| run.shape.id > merged.shape.id), Arc::new(merged));
        let manifest = Manifest { runs: runs.iter().map(|run| run.shape).collect(), ..self.manifest.clone() };
        Self {
            folder: self.folder.clone(),
            manifest,
            rows: self.rows.clone(),
            runs,
            shelf: self.shelf.clone(),
        }
    }

    pub fn manifest_bytes(&self) -> Vec<u8> {
        let tokens = Vec::from_iter(self.manifest.runs.iter().map(|shape| shape.token));
        [&[VERSION][..], &encode_checked(&(&self.manifest, tokens), 0)].concat()
    }

    pub fn write_manifest(&self) -> io::Result<()> {
        replace_file(&self.folder, MANIFEST, &self.manifest_bytes())
    }

    fn remove_unused_runs(&self) -> io::Result<()> {
        for file in fs::read_dir(&self.folder)? {
            let name = file?.file_name().to_string_lossy().into_owned();
            let stem = name.trim_end_matches(".filter");
            if stem.starts_with("run-") && self.runs.iter().all(|run| run.shape.file_name() != stem) {
                fs::remove_file(self.folder.join(name))?;
            }
        }
        Ok(())
    }
}

pub fn replace_file(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let draft = folder.join(format!("{name}-draft"));
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(draft, folder.join(name))?;
    sync_folder(folder)
}
