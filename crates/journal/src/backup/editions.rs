//! Stores the history's index, so that an instance can drop old rows. Every copy keeps the archive that they are made of.
//!
//! First its volumes, then the edition that lists them, then a committed record that names the edition. Only what follows
//! that record drops or deletes anything, so a crash before it leaves nothing but unused objects.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use tallow_wire::{WallTime, encode};

use super::objects::{Anchor, digest};
use super::scrub::{ROUNDS_PER_LISTING, SEGMENTS_PER_ROUND};
use super::stock::{Inventory, Stock};
use super::volumes::{Edition, Part, Shelved, Volume};
use super::{BackupError, Bucket, Keeper, News, Source};

/// An edition follows this many segments.
pub(super) const SEGMENTS_PER_EDITION: u64 = 4;
const DAY: Duration = Duration::from_secs(86_400);

/// What the journal says of its old history. Its layout is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// How long rows stay on an instance's disk. With none, nothing more is dropped.
    pub days: Option<u32>,
    pub shelved: Option<Shelved>,
    /// A restore has fetched back the archive before this, and some mirror may still lack it.
    pub(crate) hollow: u64,
    /// The operator has accepted that the archive just before this was lost with the store, so only the rows have that history.
    pub archive_from: u64,
}

impl Retention {
    pub(crate) fn floor(&self) -> Anchor {
        self.shelved.map(|it| it.floor).unwrap_or_default()
    }

    /// Whether a row of this date may leave the disk. A wrong clock's date in the future must not keep all later rows there.
    /// None may while the disks lack some of the archive, since the store would then have its only usable copy.
    pub fn is_old(&self, now: WallTime, at: WallTime) -> bool {
        self.floor().offset == 0 && self.days.is_some_and(|days| at >= now + DAY || now >= at + DAY * days)
    }

    /// Whether the store has archive that no disk has.
    pub fn rests_on_store(&self) -> bool {
        self.floor().offset > 0 && self.archive_from == 0
    }

    /// Whether some history may be read from the store, or has no other copy beside the data folder's.
    pub fn needs_store(&self) -> bool {
        self.shelved.is_some() || self.hollow > 0
    }

    /// How far the edition reaches, and its name.
    pub fn imprint(&self) -> Option<(u64, u64)> {
        self.shelved.map(|it| (it.indexed, it.edition.name))
    }

    /// The data folder has all the archive again.
    pub(crate) fn unshelve(&mut self) {
        *self = Self { days: self.days, hollow: self.hollow.max(self.floor().offset), ..Self::default() };
    }

    pub fn edition(&self) -> Option<Volume> {
        self.shelved.map(|it| it.edition)
    }
}

pub type ReadVolume = Box<dyn FnMut(Volume, Range<u64>) -> io::Result<Vec<u8>> + Send>;

/// An edition that has yet to be stored.
pub struct Draft {
    pub indexed: u64,
    pub edition: Edition,
    /// Those of its volumes that the store lacks.
    pub new: Vec<Volume>,
    pub read: ReadVolume,
}

impl fmt::Debug for Draft {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Draft").field("indexed", &self.indexed).finish_non_exhaustive()
    }
}

#[derive(Default)]
pub(super) struct Press {
    job: Option<Job>,
    /// No other is begun until the journal has named the one that follows this.
    pub drafted_after: Option<Option<Volume>>,
    /// The store lacks some of this edition.
    pub lacking: Option<Volume>,
    pub lacks_rows: bool,
    /// An edition, and those of its parts that were listed.
    pub listed: Option<(Volume, Vec<Part>)>,
    /// Those that the scrub has found unsound, until they are stored again.
    pub spoilt: BTreeSet<Part>,
    pub rounds_to_stock: usize,
    /// The edition after which the unused volumes were last deleted.
    swept: Option<Volume>,
}

struct Job {
    shelved: Shelved,
    edition: Vec<u8>,
    parts: VecDeque<Part>,
    read: ReadVolume,
}

impl<B: Bucket, S: Source> Keeper<B, S> {
    /// `mould` is of this run.
    pub(super) fn begin_edition(&self, Draft { indexed, edition, new, read }: Draft, mould: Volume) {
        let (known, edition) = (self.known.borrow(), encode(&edition));
        let volume = mould.sibling(digest(&edition)[0], edition.len() as u64, false);
        let floor = known.retention.floor();
        let shelved = Shelved { edition: volume, indexed, previous: known.retention.edition(), floor };
        let parts = new.into_iter().chain([volume]).flat_map(Volume::parts).collect();
        let press = &mut *self.press.borrow_mut();
        (press.job, press.drafted_after) =
            (Some(Job { shelved, edition, parts, read }), Some(shelved.previous));
    }

    /// Stores the edition that is due, if one is. It may take long, and holds up no point.
    pub async fn shelve(&self) {
        if self.known.borrow().retention != Retention::default() {
            self.source.report(News::Shelved(self.store_edition().await));
        }
    }

    async fn store_edition(&self) -> Result<Option<Shelved>, BackupError> {
        let current = self.known.borrow().retention.shelved;
        if let Some(current) = current.filter(|it| Some(it.edition) != self.press.borrow().swept) {
            match self.sweep(current).await {
                // Nothing is deleted until an edition has taken its place.
                Err(error) if error.is_of_object() => self.press.borrow_mut().rounds_to_stock = 0,
                swept => swept?,
            }
            self.press.borrow_mut().swept = Some(current.edition);
        }
        // A sweep that came after its first part would take that for unused.
        let swept = self.press.borrow().swept;
        let Some(mut job) = self.press.borrow_mut().job.take_if(|job| job.shelved.previous == swept) else {
            return Ok(None);
        };
        let stored = self.store_parts(&mut job).await.map(|()| Some(job.shelved));
        stored.inspect_err(|_| self.press.borrow_mut().job = Some(job))
    }

    /// If that is due, and a point names the edition.
    pub(super) async fn take_stock(&self) -> Result<(), BackupError> {
        let Some(current) = self.known.borrow().retention.shelved else { return Ok(()) };
        let left = self.press.borrow().rounds_to_stock;
        if left > 0 || self.known.borrow().named != Some(current) {
            self.press.borrow_mut().rounds_to_stock = left.saturating_sub(1);
            return Ok(());
        }
        let segments = (current.indexed / self.segment_bytes) as usize;
        self.press.borrow_mut().rounds_to_stock = ROUNDS_PER_LISTING + segments / SEGMENTS_PER_ROUND;
        let spoilt = self.press.borrow().spoilt.clone();
        let inventory = match self.open_edition(current.edition).await {
            Ok(edition) => self.shelf.take_stock(current, edition, &spoilt).await,
            Err(error) => Err(error),
        };
        // Rows can be made again only of a whole archive.
        let can_mend = |it: &Inventory| it.stock.lacks_edition || it.lacks_rows && current.floor.offset == 0;
        let mut press = self.press.borrow_mut();
        if inventory.as_ref().map_or(true, can_mend) {
            press.rounds_to_stock = 0;
        }
        let inventory = inventory?;
        let stock = Stock { lacks_edition: can_mend(&inventory), ..inventory.stock };
        (press.lacking, press.lacks_rows) =
            (stock.lacks_edition.then_some(current.edition), inventory.lacks_rows);
        press.listed = Some((current.edition, inventory.parts));
        drop(press);
        self.source.report(News::Counted(stock));
        Ok(())
    }

    async fn store_parts(&self, job: &mut Job) -> Result<(), BackupError> {
        while let Some(&part) = job.parts.front() {
            let range = part.range();
            let plain = match part.0 == job.shelved.edition {
                true => job.edition[range.start as usize..range.end as usize].to_vec(),
                false => (job.read)(part.0, range).map_err(BackupError::Folder)?,
            };
            self.shelf.put_part(part, plain).await?;
            self.press.borrow_mut().spoilt.remove(&part);
            job.parts.pop_front();
        }
        Ok(())
    }

    /// A later run uses no volume of an earlier one but those of the edition that it found.
    async fn sweep(&self, Shelved { edition, previous, .. }: Shelved) -> Result<(), BackupError> {
        let mut used = BTreeSet::new();
        for edition in previous.into_iter().chain([edition]) {
            match self.shelf.open(edition).await {
                Err(BackupError::Damaged(_) | BackupError::Missing(_)) if Some(edition) == previous => {}
                read => used.extend(read?.volumes),
            }
        }
        let is_unused = |Part(it, _): &Part| it.stored_in <= edition.stored_in && !used.contains(it);
        for part in self.shelf.list().await?.into_iter().filter(is_unused) {
            self.shelf.delete(&part).await?;
        }
        Ok(())
    }
}
