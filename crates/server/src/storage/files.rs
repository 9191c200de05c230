//! The journal's files.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate, open, seek, statvfs};
use rustix::io::Errno;
use tallow_journal::{FileId, Sizes, Write};

use super::Device;

const SECTOR_BYTES: usize = Sizes::REAL.sector_bytes;
/// A longer block is written in parts, so that it is not held in memory twice.
const MAX_DIRECT_BYTES: usize = 16 << 20;
/// Freeing many more blocks at once would hold up every sync on the file system.
const BYTES_PER_HOLE: u64 = 64 << 20;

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

    /// Each write to the file is durable when it returns.
    fn open_to_write(&self, file: FileId, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::WRONLY | OFlags::CREATE | OFlags::DSYNC | OFlags::CLOEXEC;
        let opened = File::from(open(self.folder.join(file.to_string()), flags, Mode::RUSR | Mode::WUSR)?);
        if opened.metadata()?.len() == 0 {
            sync_folder(&self.folder)?;
        }
        Ok(opened)
    }

    /// The log bypasses the page cache, where the file system allows it.
    fn log(&self, turn: u8) -> io::Result<&File> {
        let (kept, file) = (&self.log[usize::from(turn)], FileId::Log(turn));
        if let Some(opened) = kept.get() {
            return Ok(opened);
        }
        let opened = match self.open_to_write(file, OFlags::DIRECT) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                self.open_to_write(file, OFlags::empty())
            }
            opened => opened,
        }?;
        Ok(kept.get_or_init(|| opened))
    }

    /// A write to a file that has lost its name succeeds, and no start would find it.
    fn check_named(&self, file: FileId, open: &File) -> io::Result<()> {
        let (named, open) = (fs::metadata(self.folder.join(file.to_string()))?, open.metadata()?);
        if (named.dev(), named.ino()) == (open.dev(), open.ino()) {
            Ok(())
        } else {
            Err(io::Error::other("the file was replaced while this process ran"))
        }
    }
}

impl Device for Files {
    fn write(&self, write: &Write) -> io::Result<()> {
        let FileId::Log(turn) = write.file else {
            let file = self.open_to_write(write.file, OFlags::empty())?;
            return if write.drops {
                drop_before(&file, write.offset)
            } else {
                file.write_all_at(&write.bytes, write.offset)
            };
        };
        let log = self.log(turn)?;
        if write.truncates {
            log.set_len(write.offset)?;
            log.sync_data()?;
        }
        // A direct write needs memory that is aligned as its sectors are.
        let mut aligned = Vec::<u8>::with_capacity(write.bytes.len().min(MAX_DIRECT_BYTES) + SECTOR_BYTES);
        let start = aligned.as_ptr().align_offset(SECTOR_BYTES);
        let offsets = (write.offset..).step_by(MAX_DIRECT_BYTES);
        for (offset, part) in offsets.zip(write.bytes.chunks(MAX_DIRECT_BYTES)) {
            aligned.resize(start, 0);
            aligned.extend_from_slice(part);
            log.write_all_at(&aligned[start..], offset)?;
        }
        self.check_named(write.file, log)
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

    fn dropped(&self, file: FileId) -> u64 {
        open_if_present(&self.folder, file).ok().flatten().map_or(0, |file| first_data(&file))
    }

    /// A file system that does not say is taken to have room, until a write fails.
    fn free_bytes(&self) -> u64 {
        let known = statvfs(&self.folder).ok().filter(|space| space.f_blocks > 0);
        known.map_or(u64::MAX, |space| space.f_bavail.saturating_mul(space.f_frsize))
    }
}

/// Frees the blocks before `end`, and makes the file reach there. Every offset stays as it was.
pub(super) fn drop_before(file: &File, end: u64) -> io::Result<()> {
    if file.metadata()?.len() < end {
        file.set_len(end)?;
    }
    for start in (first_data(file)..end).step_by(BYTES_PER_HOLE as usize) {
        match fallocate(
            file,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            start,
            BYTES_PER_HOLE.min(end - start),
        ) {
            Err(Errno::OPNOTSUPP) => {
                tracing::warn!("this file system has no sparse files, so old history stays on it");
                break;
            }
            punched => punched?,
        }
        file.sync_all()?;
    }
    file.sync_all()
}

fn first_data(file: &File) -> u64 {
    seek(file, rustix::fs::SeekFrom::Data(0)).unwrap_or(u64::MAX)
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
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Only its owner may enter it, since the index of a history is not sealed.
pub fn create_folder(folder: &Path) -> io::Result<()> {
    if !folder.is_dir() {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        sync_folder(&folder.join(".."))?;
    }
    Ok(())
}
