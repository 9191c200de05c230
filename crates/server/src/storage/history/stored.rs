//! The part of the index that is on disk. A manifest names it, and is replaced whole.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::recent::Recent;
use super::row::{HEADER_BYTES, Name, Row, Salt, checked_length, decode_checked, encode_checked};
use super::run::{Run, Shape};
use super::steps::Steps;
use crate::storage::files::sync_folder;

const VERSION: u8 = 2;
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

pub struct Stored {
    pub folder: PathBuf,
    manifest: Manifest,
    rows: Arc<File>,
    pub runs: Vec<Arc<Run>>,
}

impl Stored {
    /// Starts afresh unless the folder holds a whole index of this version.
    pub fn open(folder: &Path) -> io::Result<Self> {
        if let Some(stored) = Self::read_manifest(folder).and_then(|found| Self::load(folder, found).ok()) {
            stored.remove_unused_runs()?;
            return Ok(stored);
        }
        Self::blank(folder, Salt::random())
    }

    /// The salt stays, since readers hold it.
    pub fn cleared(&self) -> io::Result<Self> {
        Self::blank(&self.folder, self.salt())
    }

    fn blank(folder: &Path, salt: Salt) -> io::Result<Self> {
        if folder.exists() {
            fs::remove_dir_all(folder)?;
        }
        fs::DirBuilder::new().mode(0o700).create(folder)?;
        Self::load(
            folder,
            Manifest { salt, indexed: 0, rows_bytes: 0, runs: Vec::new(), steps: Steps::default() },
        )
    }

    fn read_manifest(folder: &Path) -> Option<Manifest> {
        let bytes = fs::read(folder.join(MANIFEST)).ok().filter(|_| !folder.join(DAMAGED).exists())?;
        decode_checked(bytes.strip_prefix(&[VERSION])?, 0)
    }

    fn load(folder: &Path, manifest: Manifest) -> io::Result<Self> {
        let rows =
            File::options().read(true).write(true).create(true).truncate(false).open(folder.join(ROWS))?;
        if rows.metadata()?.len() < manifest.rows_bytes {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let runs = manifest.runs.iter().map(|shape| Run::open(folder, manifest.salt, *shape).map(Arc::new));
        Ok(Self {
            folder: folder.into(),
            runs: runs.collect::<io::Result<_>>()?,
            rows: Arc::new(rows),
            manifest,
        })
    }

    pub fn salt(&self) -> Salt {
        self.manifest.salt
    }

    pub fn empty_successor(&self) -> Recent {
        Recent::new(self.manifest.rows_bytes, self.manifest.indexed, self.manifest.steps.clone())
    }

    pub fn locate(&self, name: Name) -> io::Result<Option<u64>> {
        self.runs.iter().for_each(|run| run.prefetch(name));
        let found = self.runs.iter().find_map(|run| run.locate(name).transpose());
        found.transpose().map_err(|error| self.note_damage(error))
    }

    /// None if no sound row starts at `offset`.
    pub fn row(&self, offset: u64) -> io::Result<Option<Row>> {
        let fits = |length: &usize| offset.saturating_add(*length as u64) <= self.manifest.rows_bytes;
        let mut bytes = vec![0; HEADER_BYTES];
        if fits(&HEADER_BYTES) {
            self.read_rows(&mut bytes, offset)?;
        }
        let Some(length) = checked_length(&bytes).filter(fits).filter(|length| *length <= Row::LARGEST_BYTES)
        else {
            return Ok(None);
        };
        bytes.resize(length, 0);
        self.read_rows(&mut bytes, offset)?;
        Ok(Row::decode(&bytes, self.salt()))
    }

    /// At most `most` bytes of rows, from `offset` on.
    pub fn rows_from(&self, offset: u64, most: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.manifest.rows_bytes.saturating_sub(offset).min(most as u64) as usize];
        self.read_rows(&mut bytes, offset).map(|()| bytes)
    }

    fn read_rows(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.rows.read_exact_at(bytes, offset).map_err(|error| self.note_damage(error))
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

    pub fn write_rows(&self, recent: &Recent) -> io::Result<()> {
        self.rows.write_all_at(&recent.rows, recent.start)?;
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
        Self { folder: self.folder.clone(), manifest, rows: self.rows.clone(), runs }
    }

    pub fn write_manifest(&self) -> io::Result<()> {
        let draft = self.folder.join("manifest-draft");
        let mut file = File::create(&draft)?;
        file.write_all(&[&[VERSION][..], &encode_checked(&self.manifest, 0)].concat())?;
        file.sync_data()?;
        fs::rename(draft, self.folder.join(MANIFEST))?;
        sync_folder(&self.folder)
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
