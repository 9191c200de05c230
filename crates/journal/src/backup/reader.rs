//! Finds the latest point of which every object is sound, while a keeper may be adding and deleting others.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use tallow_wire::{SecretKey, WallTime, decode};

use super::catalog::Catalog;
use super::objects::{Anchor, Object, Point, Segment, Slice, digest};
use super::shelf::Shelf;
use super::volumes::Part;
use super::{BackupError, Bucket, Reach, Retention};
use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::log::{Log, Tail};
use crate::memory::MemoryDisk;
use crate::process::{read_log, sound_groups};
use crate::protocol::COPIED_PIECE_BYTES;
use crate::seal::{Place, Sealer};
use crate::store::{Replica, Store};
use crate::{Disk, Entry, FileId, Machine, Sizes};

/// Where a backup's history goes, in any order.
pub trait ArchiveFile {
    /// What an earlier attempt has left there, if anything.
    fn read(&mut self, range: Range<u64>) -> io::Result<Vec<u8>>;

    fn write(&mut self, offset: u64, groups: &[u8]) -> io::Result<()>;
}

/// Keeps nothing.
impl ArchiveFile for () {
    fn read(&mut self, _: Range<u64>) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn write(&mut self, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

pub struct Reader<B> {
    shelf: Shelf<B>,
    key: SecretKey,
    unsound_slices: BTreeSet<Slice>,
    unsound_segments: BTreeSet<Segment>,
    /// No sound segments lead to these.
    dead_ends: BTreeSet<Anchor>,
    /// The latest point that any listing has shown.
    latest: Option<Slice>,
    /// The last object that the store did not give, and whether it has given any.
    unreadable: Option<BackupError>,
    has_read: bool,
    /// What it has met, in sentences.
    pub damage: BTreeSet<String>,
}

/// A point's log.
pub struct Backup {
    key: SecretKey,
    log: Log,
    point: Point,
    pub retention: Retention,
    /// The time of a point with more records, which is not whole.
    pub passes_over: Option<WallTime>,
}

/// How much of a backup is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    /// All the history, or as much as a start needs: that from the floor on, if the index is sound.
    Needed,
    History,
    HistoryAndIndex,
}

/// How a data folder stands to a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Folder {
    /// Or empty, or without the archive that its later log needs.
    IsBehind,
    HasAll,
    /// It went on from books that lacked some of the backup.
    HasParted,
}

impl<B: Bucket> Reader<B> {
    pub fn new(key: &SecretKey, bucket: B) -> Self {
        let (unsound_slices, unsound_segments, dead_ends, damage) = Default::default();
        let shelf = Shelf::new(key, bucket);
        Self {
            shelf,
            key: key.clone(),
            unsound_slices,
            unsound_segments,
            dead_ends,
            latest: None,
            unreadable: None,
            has_read: false,
            damage,
        }
    }

    /// The latest point that is whole. Its history is checked, and goes to `archive`.
    pub async fn read(
        &mut self,
        archive: &mut impl ArchiveFile,
        extent: Extent,
    ) -> Result<Backup, BackupError> {
        loop {
            let backup = self.read_log().await?;
            let (retention, mut way) = (backup.retention, vec![backup.point.history]);
            let start = if extent == Extent::History { 0 } else { retention.archive_from };
            let reached = self.read_history(start, &mut way, archive).await?;
            let least = if extent == Extent::History { 0 } else { retention.floor().offset.max(start) };
            if reached > least {
                self.dead_ends.extend(way);
            } else if extent == Extent::HistoryAndIndex {
                return self.check_index().await.map(|()| backup);
            } else if reached == 0 || self.has_index(&backup).await? {
                return Ok(backup);
            } else {
                self.dead_ends.insert(backup.point.history);
            }
        }
    }

    /// Whether every part of its edition is sound, but for rows that nothing could build again.
    async fn has_index(&mut self, backup: &Backup) -> Result<bool, BackupError> {
        let Some(edition) = backup.retention.edition() else { return Ok(true) };
        let read = self.shelf.open(edition).await;
        let Some(edition) = self.unless_unsound(read)? else { return Ok(false) };
        for part in edition.volumes.iter().flat_map(|volume| volume.parts()) {
            let read = self.shelf.read(part.0, part.range()).await;
            if self.unless_unsound(read)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// What has gone is no damage if the latest edition does without it.
    async fn check_index(&mut self) -> Result<(), BackupError> {
        let mut unsound = Vec::new();
        for part in self.latest_parts().await? {
            match self.shelf.read(part.0, part.range()).await {
                Err(cause) if cause.is_of_object() => unsound.push((part, cause)),
                read => drop(read?),
            }
        }
        let needed = if unsound.is_empty() { Vec::new() } else { self.latest_parts().await? };
        unsound.retain(|(part, _)| needed.contains(part));
        self.damage.extend(unsound.iter().map(|(_, cause)| cause.to_string()));
        Ok(())
    }

    /// Whether the store has all of the edition of this name, though no point may name it yet.
    pub async fn has_edition(&mut self, name: u64) -> Result<bool, BackupError> {
        let parts: BTreeSet<Part> = self.shelf.list().await?;
        let Some(Part(volume, _)) = parts.into_iter().find(|part| part.0.name == name) else {
            return Ok(false);
        };
        for part in self.shelf.open(volume).await?.parts() {
            self.shelf.read(part.0, part.range()).await?;
        }
        Ok(true)
    }

    async fn latest_parts(&mut self) -> Result<Vec<Part>, BackupError> {
        let Some(edition) = self.read_log().await?.retention.edition() else { return Ok(Vec::new()) };
        let read = self.shelf.open(edition).await;
        let Some(edition) = self.unless_unsound(read)? else { return Ok(edition.parts().collect()) };
        Ok(edition.parts().collect())
    }

    /// The same, with the files of a [`MemoryDisk`] that has it.
    pub async fn read_to_memory(
        &mut self,
        sizes: Sizes,
    ) -> Result<(Backup, BTreeMap<FileId, Vec<u8>>), BackupError> {
        let mut archive = Vec::new();
        let backup = self.read(&mut archive, Extent::Needed).await?;
        archive.resize(backup.history_bytes() as usize, 0);
        let mut files = backup.log_files(sizes);
        files.insert(FileId::Archive(self.key.public()), archive);
        Ok((backup, files))
    }

    /// The latest point whose log is sound, and whose history may be.
    pub async fn read_log(&mut self) -> Result<Backup, BackupError> {
        loop {
            // A listing may show a new point and miss what was stored just before it. The next one has that.
            let points = Catalog(self.shelf.list().await?);
            let mut catalog = Catalog(self.shelf.list().await?);
            catalog.0.retain(|slice| !self.unsound_slices.contains(slice));
            self.latest = self.latest.max(points.points().next().map(|(last, _)| last));
            let (chain, point) = self.choose(&points, &catalog).ok_or_else(|| self.why_none())?;
            if let Some(log) = self.read_chain(&chain, point.base).await? {
                let read = read_log(&Sealer::new(&self.key, log.epoch), &log, None, |_, _| Ok(()));
                let retention = read.map_err(unusable)?.roster.retention;
                let later = self.latest.filter(|it| (it.epoch, it.tip) > (log.epoch, log.mark().tip));
                let passes_over = later.and_then(|it| Some(it.point?.at));
                return Ok(Backup { key: self.key.clone(), log, point, retention, passes_over });
            }
        }
    }

    /// A store that refuses its objects may well have a backup.
    fn why_none(&mut self) -> BackupError {
        let Some(refusal) = self.unreadable.take() else { return BackupError::NoBackup };
        if !self.has_read {
            self.damage.clear();
        }
        refusal
    }

    fn choose(&mut self, points: &Catalog, catalog: &Catalog) -> Option<(Vec<Slice>, Point)> {
        for (last, point) in points.points() {
            if catalog.0.contains(&last) && !self.dead_ends.contains(&point.history) {
                if let Some(chain) = catalog.chain(last) {
                    return Some((chain, point));
                }
                if self.damage.is_empty() {
                    self.damage.insert(format!("a slice that {} needs is missing", self.shelf.name(&last)));
                }
            }
        }
        None
    }

    async fn read_chain(&mut self, chain: &[Slice], base: u64) -> Result<Option<Log>, BackupError> {
        let mut replica = Replica::default();
        for slice in chain {
            let read = self.shelf.get(slice).await;
            let Some(bytes) = self.unless_unsound(read)? else {
                self.unsound_slices.insert(*slice);
                return Ok(None);
            };
            replica.extend(Tail { base, ..decode(&bytes).map_err(unusable)? });
        }
        Ok(replica.into_log())
    }

    /// One that has gone since it was listed is no damage, unless nothing has taken its place.
    fn unless_unsound<T>(&mut self, read: Result<T, BackupError>) -> Result<Option<T>, BackupError> {
        self.has_read |= matches!(read, Ok(_) | Err(BackupError::Damaged(_)));
        match read {
            Err(damage @ BackupError::Damaged(_)) => _ = self.damage.insert(damage.to_string()),
            Err(refusal @ BackupError::Unreadable(..)) => {
                _ = self.damage.insert(self.unreadable.insert(refusal).to_string())
            }
            Err(BackupError::Missing(_)) => {}
            read => return read.map(Some),
        }
        Ok(None)
    }

    /// From the end backwards, since the newest segments are the ones that a keeper joins. Returns how far back it got.
    async fn read_history(
        &mut self,
        floor: u64,
        way: &mut Vec<Anchor>,
        archive: &mut impl ArchiveFile,
    ) -> Result<u64, BackupError> {
        let (mut segments, mut listings, mut end) = (BTreeSet::new(), 0, way[0]);
        while end.offset > floor && !self.dead_ends.contains(&end) {
            if let Some(start) = self.read_segment(&segments, end, archive).await? {
                (end, listings) = (start, 0);
                way.push(end);
            } else if listings < 2 {
                // One listing may miss both a segment that is being joined and its pieces.
                (segments, listings) = (self.shelf.list_from(Segment::FOLDER, floor).await?, listings + 1);
            } else {
                self.damage
                    .insert(format!("no sound segment has the history just before byte {}", end.offset));
                break;
            }
        }
        Ok(end.offset)
    }

    /// Reads a segment that leads to `end`, and returns its start.
    async fn read_segment(
        &mut self,
        segments: &BTreeSet<Segment>,
        end: Anchor,
        archive: &mut impl ArchiveFile,
    ) -> Result<Option<Anchor>, BackupError> {
        let reaching = segments.range(Segment { end, ..Segment::default() }..);
        for segment in reaching.filter(|segment| segment.start.offset < end.offset) {
            let start = segment.start.offset;
            let held = archive.read(start..end.offset).map_err(BackupError::Folder)?;
            if segment.end == end && digest(&held) == segment.digest {
                return Ok(Some(segment.start));
            }
            if self.unsound_segments.contains(segment) {
                continue;
            }
            let read = self.shelf.get(segment).await;
            let Some(bytes) = self.unless_unsound(read)? else {
                self.unsound_segments.insert(*segment);
                continue;
            };
            let groups = &bytes[..(end.offset - start) as usize];
            if Anchor::after(groups, end.offset) == end {
                self.check_groups(start, groups)?;
                archive.write(start, groups).map_err(BackupError::Folder)?;
                return Ok(Some(segment.start));
            }
        }
        Ok(None)
    }

    fn check_groups(&self, start: u64, groups: &[u8]) -> Result<(), BackupError> {
        let (sealer, mut rest) = (Sealer::new(&self.key, Epoch::default()), groups);
        while !rest.is_empty() {
            let offset = start + (groups.len() - rest.len()) as u64;
            let opened = sealer.open(Place::Archive { offset }, rest);
            let (plain, later) = opened.ok_or_else(|| unusable(format!("byte {offset} of the history")))?;
            decode::<Vec<Entry>>(&plain).map_err(unusable)?;
            rest = later;
        }
        Ok(())
    }
}

pub(super) fn unusable(cause: impl std::fmt::Display) -> BackupError {
    BackupError::Unusable(format!("this program cannot use the backup: {cause}"))
}

impl Retention {
    /// What a stopped process's own log says, if it has a sound one.
    pub fn on_disk(key: &SecretKey, disk: &mut dyn Disk, sizes: Sizes) -> Option<Self> {
        let store = Store::open(disk, sizes).ok()?;
        let log = store.replica(key.public())?.log()?;
        Some(read_log(&Sealer::new(key, log.epoch), log, None, |_, _| Ok(())).ok()?.roster.retention)
    }
}

impl Backup {
    /// It holds all that was confirmed before this.
    pub fn at(&self) -> WallTime {
        self.point.at
    }

    pub fn log_bytes(&self) -> u64 {
        self.log.batches.bytes() as u64
    }

    pub fn history_bytes(&self) -> u64 {
        self.point.history.offset
    }

    /// Gives a new machine all the records.
    pub fn replay(&self, machine: &mut impl Machine) -> Result<(), BackupError> {
        let read = read_log(&Sealer::new(&self.key, self.log.epoch), &self.log, None, |records, _| {
            records.iter().try_for_each(|record| machine.replay(record))?;
            machine.check_replayed()
        });
        read.map(drop).map_err(unusable)
    }

    /// Whether `archive` has all of its history already. The seals prove each group, and the anchor that they are its own.
    pub fn has_history_in(&self, archive: &mut impl ArchiveFile) -> bool {
        let (sealer, end, mut reached) =
            (Sealer::new(&self.key, self.log.epoch), self.point.history, Anchor::default());
        while reached.offset < end.offset {
            let start = reached.offset;
            let read = |length| archive.read(start..start + length);
            let Ok(Some(groups)) = sound_groups(read, &sealer, start..end.offset, COPIED_PIECE_BYTES) else {
                return false;
            };
            reached = Anchor::after(&groups, start + groups.len() as u64);
        }
        reached == end
    }

    pub fn compare(&self, disk: &mut dyn Disk, sizes: Sizes) -> Result<Folder, BackupError> {
        let failed = |failure| BackupError::Folder(io::Error::other(failure));
        let store = Store::open(disk, sizes).map_err(failed)?;
        let own = store.replica(self.key.public()).and_then(Replica::log);
        let Some(own) = own.filter(|own| own.mark().end() >= self.log.mark().end()) else {
            return Ok(Folder::IsBehind);
        };
        let read = read_log(&Sealer::new(&self.key, own.epoch), own, None, |_, _| Ok(())).map_err(failed)?;
        let reach = Reach { mark: self.log.mark(), restored_in: self.point.restored_in };
        if read.roster.began_after(reach) {
            return Err(BackupError::Unusable(Failure::BackupOfEarlierBooks.to_string()));
        }
        if read.roster.lacks(reach, None) {
            return Ok(Folder::HasParted);
        }
        let (sealer, file) = (Sealer::new(&self.key, own.epoch), FileId::Archive(self.key.public()));
        let mut rest = self.history_bytes().max(read.roster.retention.floor().offset)..read.archive.settled;
        while !rest.is_empty() {
            let read = |length| disk.read(file, rest.start, length as usize);
            match sound_groups(read, &sealer, rest.clone(), COPIED_PIECE_BYTES) {
                Ok(Some(groups)) => rest.start += groups.len() as u64,
                Err(error) if !crate::is_damage(&error) => return Err(BackupError::Folder(error)),
                _ => return Ok(Folder::IsBehind),
            }
        }
        Ok(Folder::HasAll)
    }

    /// The files of a data folder that has this log. The archive goes beside them.
    pub fn log_files(&self, sizes: Sizes) -> BTreeMap<FileId, Vec<u8>> {
        let mut disk = MemoryDisk::default();
        let mut store = Store::open(&mut disk, sizes).expect("an empty disk opens");
        let replica = store.change(self.key.public());
        replica.archived = self.history_bytes();
        replica.install(self.log.clone());
        store.flush(&mut disk);
        assert!(disk.finish_write() && disk.in_flight.is_empty(), "a log is written as one block");
        disk.files
    }
}
