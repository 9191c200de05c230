//! The journal's files.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use tallow_journal::{FileId, Write};

use super::Device;

#[derive(Debug)]
pub struct Files {
    folder: PathBuf,
    /// Only the log stays open: a mirror may have thousands of archives.
    log: [OnceLock<File>; 2],
}

impl Files {
    pub(super) fn new(folder: PathBuf) -> Self {
        Self { folder, log: Default::default() }
    }

    fn open_to_write(&self, file: FileId) -> io::Result<File> {
        let path = self.folder.join(file.to_string());
        let opened = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
        if opened.metadata()?.len() == 0 {
            sync_folder(&self.folder)?;
        }
        Ok(opened)
    }
}

impl Device for Files {
    fn write(&self, write: &Write) -> io::Result<()> {
        let write_to =
            |file: &File| file.write_all_at(&write.bytes, write.offset).and_then(|()| file.sync_data());
        let FileId::Log(turn) = write.file else { return write_to(&self.open_to_write(write.file)?) };
        let kept = &self.log[usize::from(turn)];
        if let Some(file) = kept.get() {
            return write_to(file);
        }
        let file = self.open_to_write(write.file)?;
        write_to(kept.get_or_init(|| file))
    }

    fn read(&self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let Some(mut file) = open_if_present(&self.folder, file)? else { return Ok(Vec::new()) };
        let mut bytes = Vec::with_capacity(length.min(file.metadata()?.len() as usize));
        file.seek(SeekFrom::Start(offset))?;
        file.take(length as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn size(&self, file: FileId) -> io::Result<u64> {
        open_if_present(&self.folder, file)?.map_or(Ok(0), |file| Ok(file.metadata()?.len()))
    }
}

fn open_if_present(folder: &Path, file: FileId) -> io::Result<Option<File>> {
    match File::open(folder.join(file.to_string())) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}

/// A killed process may have left a write that was never synced. Its successor must not take it for durable.
pub(super) fn sync_log(folder: &Path) -> io::Result<()> {
    for turn in 0..2 {
        open_if_present(folder, FileId::Log(turn))?.map_or(Ok(()), |file| file.sync_data())?;
    }
    Ok(())
}

/// Makes the names in a folder durable.
pub(super) fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

pub(super) fn create_folder(folder: &Path) -> io::Result<()> {
    if !folder.is_dir() {
        fs::create_dir_all(folder)?;
        sync_folder(&folder.join(".."))?;
    }
    Ok(())
}
