//! Moves the index between the disk and the store, on a thread of its own.
//!
//! Each step first writes what it needs, then the list that says so, and only then frees anything.

use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io};

use tallow_journal::History;
use tallow_journal::backup::{PART_BYTES, Retention};
use tallow_wire::WallTime;

use super::kept::Kept;
use super::reach::Reach;
use super::stored::{Stored, replace_file};
use super::upkeep::Upkeep;
use super::{HistoryIndex, editions};
use crate::clock::wall_time;

/// Rows leave in stretches of between these lengths, each of which may leave a file behind.
const STRETCH_BYTES: [u64; 2] = [8 << 20, 64 << 20];
/// Few enough to follow the next edition in time.
const STEPS_AT_ONCE: usize = 32;
/// The folder of an index that is built only for its rows.
const REMADE: &str = "remade";

impl Upkeep {
    /// Returns whether nothing is left to do for now.
    pub fn shelve(&self, retention: Retention) -> io::Result<bool> {
        let stored = self.stored();
        if self.regains_rows.load(Relaxed) {
            // Damage in the second index is none in this one.
            return self
                .regain_rows(&stored)
                .map(|()| false)
                .map_err(|error| io::Error::other(error.to_string()));
        }
        fs::remove_dir_all(stored.folder.join(REMADE)).ok();
        // Its volumes are deleted once two later editions do without them.
        let gone =
            |error: io::Error| if error.kind() == io::ErrorKind::NotFound { stored.damaged() } else { error };
        self.bring_files(&stored).map_err(gone)?;
        if let Some(shelved) = retention.shelved
            && stored.shelf.list().edition != Some(shelved.edition)
            && shelved.indexed <= stored.empty_successor().indexed
        {
            let (volume, edition, contents) = editions::open(&stored.shelf.library, shelved.edition)?;
            stored.shelf.amend(|list| list.follow(volume, edition, contents.salts))?;
        }
        if retention.rests_on_store() && stored.shelf.list().dropped() > 0 {
            return self.take_back_rows(&stored, &stored).map(|()| false);
        }
        let now = wall_time();
        let is_old = |at| retention.is_old(now, at);
        stored.free_dropped_rows()?;
        for _ in 0..STEPS_AT_ONCE {
            if !(self.bring_rows(&stored, is_old)? || self.drop_rows(&stored, is_old)?) {
                return Ok(retention.edition() == stored.shelf.list().edition);
            }
        }
        Ok(false)
    }

    /// Every index of one archive has its rows at the same offsets, so they are taken from a second one.
    fn regain_rows(&self, stored: &Stored) -> io::Result<()> {
        let (end, folder) = (stored.shelf.local_from(), stored.folder.join(REMADE));
        if end == 0 {
            return Ok(());
        }
        let mut second = HistoryIndex::open(&folder)?;
        while second.upkeep.stored().empty_successor().start < end {
            self.check_running()?;
            if second.indexed() >= stored.empty_successor().indexed {
                second.finish_flush().and_then(|()| second.upkeep.flush())?;
                break;
            }
            (self.history.shared.surroundings.index_more)(&mut second)?;
        }
        let remade = second.upkeep.stored();
        drop(second);
        if remade.empty_successor().start != end && remade.row(end, Reach::ANYWHERE)?.is_none() {
            return Err(io::Error::other("the archive gives other rows than the index has"));
        }
        self.take_back_rows(stored, &remade)?;
        fs::remove_dir_all(folder)
    }

    /// Puts all the rows that have left the disk back, as `source` gives them.
    fn take_back_rows(&self, stored: &Stored, source: &Stored) -> io::Result<()> {
        let end = stored.shelf.local_from();
        for offset in (0..end).step_by(PART_BYTES as usize) {
            self.check_running()?;
            stored.write_rows(&source.rows_from(offset, PART_BYTES.min(end - offset) as usize)?, offset)?;
        }
        let kept = stored.shelf.list().kept.clone();
        stored.shelf.amend(|list| {
            list.salts.push(source.salt());
            (list.kept, list.local_from) = (Vec::new(), 0);
        })?;
        kept.iter().for_each(|kept| drop(fs::remove_file(stored.folder.join(kept.file_name()))));
        Ok(())
    }

    /// The shortest first: filters soon make new keys cheap, and small runs are the first to be deleted.
    fn bring_files(&self, stored: &Stored) -> io::Result<()> {
        let (list, library) = (stored.shelf.list(), &stored.shelf.library);
        let absent = stored.runs.iter().filter(|run| !run.is_here());
        let mut wanted =
            Vec::from_iter(absent.flat_map(|run| run.names().map(|name| (list.file(name), run))));
        wanted.sort_by_key(|(volume, _)| volume.map(|it| it.bytes));
        for (volume, run) in wanted {
            volume.map_or(Ok(()), |volume| run.bring(library, volume, &self.is_stopping))?;
        }
        self.history.shared.surroundings.waker.wake_by_ref();
        for kept in list.kept.iter().filter(|_| list.lacks_kept_files) {
            self.check_running()?;
            if let Some(volume) =
                list.file(kept.name).filter(|_| !stored.folder.join(kept.file_name()).exists())
            {
                replace_file(&stored.folder, &kept.file_name(), &library.read(volume, 0..volume.bytes)?)?;
            }
        }
        if list.lacks_kept_files { stored.shelf.amend(|list| list.lacks_kept_files = false) } else { Ok(()) }
    }

    /// The newest first, as far back as they are to be on the disk. Returns whether there were any.
    fn bring_rows(&self, stored: &Stored, is_old: impl Fn(WallTime) -> bool) -> io::Result<bool> {
        let end = stored.shelf.local_from();
        let start = stored.shelf.list().dropped().max(end.saturating_sub(PART_BYTES));
        if start == end {
            return Ok(false);
        }
        self.check_running()?;
        if let Some(oldest) = self.history.row_start_after(end)?
            && is_old(self.history.known_row(oldest)?.entry.at)
        {
            return Ok(false);
        }
        stored.write_rows(&stored.rows_from(start, (end - start) as usize)?, start)?;
        stored.shelf.amend(|list| list.local_from = start).map(|()| true)
    }

    /// Returns whether a stretch was old enough.
    fn drop_rows(&self, stored: &Stored, is_old: impl Fn(WallTime) -> bool) -> io::Result<bool> {
        let (history, start) = (&self.history, stored.shelf.list().dropped());
        let limit = stored.shelf.list().rows_end().min(start + STRETCH_BYTES[1]);
        let (mut end, mut staying) = (start, Vec::new());
        'rows: while end < limit {
            self.check_running()?;
            for (entry, next) in history.after(end, None)?.entries {
                if end >= limit || !is_old(entry.at) {
                    break 'rows;
                }
                if (history.shared.surroundings.stays)(&entry)
                    && history.is_last_version((end, &entry), |_| true)?
                {
                    staying.push((end, stored.rows_from(end, (next - end) as usize)?));
                }
                end = next;
            }
        }
        if end < start + STRETCH_BYTES[0] {
            return Ok(false);
        }
        // The store may have lost them since they were stored, and these would be the last copy.
        for offset in (start..end).step_by(PART_BYTES as usize) {
            self.check_running()?;
            stored.shelf.read_rows(&mut vec![0; PART_BYTES.min(end - offset) as usize], offset)?;
        }
        let kept = Kept::write(&stored.folder, end, &staying)?;
        stored.shelf.amend(|list| {
            list.kept.push(kept);
            list.local_from = list.local_from.max(end);
        })?;
        stored.free_dropped_rows().map(|()| true)
    }
}
