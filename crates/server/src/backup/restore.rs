//! Makes a stopped process's data folder ready for a start that accepts a loss.
//!
//! Nothing in the folder changes until the whole backup has been fetched and checked, and what it had is kept. The
//! acceptance is written last, so a restore that is cut short is simply run again.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use tallow_journal::backup::{ArchiveFile, Backup, Extent, Folder, Reader};
use tallow_journal::{FileId, Sizes};
use tallow_wire::{PublicKey, WallTime};

use super::Store;
use crate::config::{read_text, write_private};
use crate::storage::{DataFolder, HISTORY, ThreadedDisk, create_folder, sync_folder};
use crate::wall_time;

const ACCEPTANCE: &str = "restore";
const STAGING: &str = "restoring";

/// The operator's word that the next start may drop confirmed records. That start deletes it at its first commit.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Acceptance {
    /// The time of the backup, if there was one.
    pub lost_from: Option<WallTime>,
    /// The store may have had a later one.
    #[serde(default)]
    pub has_older_point: bool,
}

impl Acceptance {
    pub fn file(data: &Path) -> PathBuf {
        data.join(ACCEPTANCE)
    }

    pub fn find(data: &Path) -> anyhow::Result<Option<Self>> {
        let file = Self::file(data);
        let read = || anyhow::Ok(toml::from_str(&read_text(&file)?)?);
        let cannot = || format!("cannot read {}: run `tallow restore` again", file.display());
        file.exists().then(read).transpose().with_context(cannot)
    }

    fn write(self, data: &Path) -> anyhow::Result<()> {
        let note = "# This lets the next start drop confirmed records. Delete it to call that off.\n";
        write_private(&Self::file(data), note.to_owned() + &toml::to_string(&self)?)
    }
}

/// No process can start while this lives.
pub struct Restore {
    path: PathBuf,
    folder: DataFolder,
    archive: String,
}

pub struct Restored {
    pub backup: Backup,
    /// The folder had all that the backup has, and was left as it was.
    pub was_kept: bool,
    /// Where the folder's older copy went.
    pub set_aside: Option<PathBuf>,
}

struct Staged(File);

impl Staged {
    fn open(path: &Path) -> anyhow::Result<Self> {
        if !path.exists() {
            write_private(path, "")?;
        }
        Ok(Self(File::options().read(true).write(true).open(path)?))
    }
}

impl ArchiveFile for Staged {
    fn read(&mut self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.0.metadata()?.len().min(range.end).saturating_sub(range.start) as usize];
        self.0.read_exact_at(&mut bytes, range.start).map(|()| bytes)
    }

    fn write(&mut self, offset: u64, groups: &[u8]) -> io::Result<()> {
        self.0.write_all_at(groups, offset)
    }
}

impl Restore {
    /// `key_file` belongs to the user that the process runs as.
    pub fn begin(data: &Path, key_file: &Path, journal: PublicKey) -> anyhow::Result<Self> {
        crate::config::check_owner(key_file)?;
        let folder = DataFolder::lock(data).context("a restore needs the process to be stopped")?;
        Ok(Self { path: data.into(), folder, archive: FileId::Archive(journal).to_string() })
    }

    /// The start takes the furthest copy that is left.
    pub fn without_backup(self) -> anyhow::Result<()> {
        Acceptance { lost_from: None, has_older_point: false }.write(&self.path)
    }

    /// `admit` may refuse a point, and `check` replays it.
    pub async fn with_backup(
        self,
        reader: &mut Reader<Store>,
        extent: Extent,
        has_older_point: bool,
        admit: impl Fn(&Backup) -> anyhow::Result<()>,
        check: impl Fn(&Backup) -> anyhow::Result<()>,
    ) -> anyhow::Result<Restored> {
        let mut backup = reader.read_log().await?;
        let own = File::open(self.path.join(&self.archive)).ok().map(Staged);
        if let Some(mut own) = own
            && backup.has_history_in(&mut own)
        {
            // The store may have lost some of it.
            if !self.has_all_of(&backup)? {
                let mut staged = Staged::open(&self.path.join(STAGING).join(&self.archive))?;
                io::copy(&mut io::Read::take(own.0, backup.history_bytes()), &mut staged.0)?;
                staged.0.set_len(backup.history_bytes()).and_then(|()| staged.0.sync_all())?;
            }
        } else if !self.has_all_of(&backup)? {
            // Damage to the history may lead to an earlier point.
            backup = self.stage(reader, extent).await?;
        } else {
            // Only what its archive lacks is fetched.
            let mut own = Staged::open(&self.path.join(&self.archive))?;
            backup = reader.read(&mut own, extent).await?;
            own.0.sync_all()?;
        }
        admit(&backup)?;
        let was_kept = self.has_all_of(&backup)?;
        let set_aside = if was_kept { None } else { check(&backup).and_then(|()| self.install(&backup))? };
        fs::remove_dir_all(self.path.join(STAGING)).ok();
        Acceptance { lost_from: Some(backup.at()), has_older_point }.write(&self.path)?;
        Ok(Restored { backup, was_kept, set_aside })
    }

    fn disk(&self) -> impl tallow_journal::Disk {
        ThreadedDisk::new(Arc::new(self.folder.files()), || ())
    }

    fn has_all_of(&self, backup: &Backup) -> anyhow::Result<bool> {
        match backup.compare(&mut self.disk(), Sizes::REAL)? {
            Folder::HasParted => bail!(
                "the data folder has gone on from older books than the backup's, so each has records that the other \
                 lacks. To keep the folder's, add --without-backup. To take the backup's, first empty the data folder \
                 and every mirror"
            ),
            folder => Ok(folder == Folder::HasAll),
        }
    }

    async fn stage(&self, reader: &mut Reader<Store>, extent: Extent) -> anyhow::Result<Backup> {
        let mut staged = Staged::open(&self.path.join(STAGING).join(&self.archive))?;
        let backup = reader.read(&mut staged, extent).await?;
        staged.0.set_len(backup.history_bytes()).and_then(|()| staged.0.sync_all())?;
        Ok(backup)
    }

    /// A folder with only some of the old files is behind the backup too.
    fn install(&self, backup: &Backup) -> anyhow::Result<Option<PathBuf>> {
        let names = [FileId::Log(0).to_string(), FileId::Log(1).to_string(), self.archive.clone()];
        let old = Vec::from_iter(names.iter().filter(|name| self.path.join(name).exists()));
        let aside = self.path.join(format!("before-restore-{}", wall_time().0));
        for name in &old {
            create_folder(&aside)?;
            fs::rename(self.path.join(name), aside.join(name))?;
        }
        if self.path.join(HISTORY).exists() {
            fs::remove_dir_all(self.path.join(HISTORY))?;
        }
        fs::rename(self.path.join(STAGING).join(&self.archive), self.path.join(&self.archive))?;
        sync_folder(&self.path)?;
        for (file, bytes) in backup.log_files(Sizes::REAL) {
            write_private(&self.path.join(file.to_string()), bytes)?;
        }
        Ok((!old.is_empty()).then_some(aside))
    }
}
