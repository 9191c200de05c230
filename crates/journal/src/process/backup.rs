//! The process's end of its [backup](crate::backup): what it gives the keeper, and what it makes of the store.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::{Now, Time, WallTime};

use super::offsite::Offsite;
use super::roster::Roster;
use super::startup::Stage;
use super::{Live, Process};
use crate::backup::{BackupError, MAX_LAG, News, Reach, Retention, Snapshot, Stock, Stored, Volume};
use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::log::{Mark, Tail};
use crate::{History, Journal, Machine};

/// A start that no witnesses vouch for waits this long for the store, which may show that its books are old.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long damage that has been mended is still reported.
const DAMAGE_SHOWS: Duration = Duration::from_secs(3_600);

/// A run, and the log that it adopted if there was one.
pub type Start = (Epoch, Option<Mark>);

/// What the keeper has said.
#[derive(Default)]
pub struct Watch {
    /// Until the store first answers or fails.
    pub awaited_until: Option<Time>,
    pub latest: Option<Reach>,
    /// Since when there has been something to store.
    since: Time,
    stored: Option<Now>,
    failure: Option<String>,
    tidy_failure: Option<String>,
    shelf_failure: Option<String>,
    objects_lost: u64,
    last_loss: Option<Time>,
    stock: Option<Stock>,
    /// The operator accepts what the next count finds missing.
    accepts_loss: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// This run has stored all that was confirmed before then.
    pub stored_at: Option<WallTime>,
    /// What a restore would lose now. It is zero at an instance that does not serve.
    pub lag: Duration,
    /// Why the last round failed, if it did.
    pub failure: Option<String>,
    /// Those that this run has found missing or damaged, and stored again.
    pub objects_lost: u64,
    pub has_lost_lately: bool,
    /// See [`Retention::days`].
    pub retained_days: Option<u32>,
    /// See [`Retention::needs_store`].
    pub needs_store: bool,
    /// See [`Retention::imprint`].
    pub edition: Option<(u64, u64)>,
    /// What the store has of old history, once this run has looked.
    pub stock: Option<Stock>,
    /// The store alone has this much of the archive, which release 7ee4699c dropped from the disks.
    #[serde(default)]
    pub dropped_bytes: u64,
    /// It has lost some of that, and the operator has not accepted it.
    #[serde(default)]
    pub lacks_archive: bool,
}

/// What a restore may have lost: all that was confirmed between these times. Its layout is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostWindow {
    /// Unknown without a backup.
    pub from: Option<WallTime>,
    pub until: WallTime,
}

impl Watch {
    pub fn new(now: Time) -> Self {
        Self { awaited_until: Some(now + PATIENCE), since: now, ..Self::default() }
    }

    pub fn begin_serving(&mut self, now: Time) {
        self.since = now;
    }

    /// Fails if the store shows that this run has old books, or has been replaced.
    pub fn check(&self, roster: &Roster, start: Start) -> Result<(), Failure> {
        match self.latest {
            Some(latest) if latest.mark.epoch > start.0 => Err(Failure::FencedByBackup),
            Some(latest) if roster.lacks(latest, Some(start)) => Err(Failure::BackupAhead),
            Some(latest) if roster.began_after(latest) => Err(Failure::BackupOfEarlierBooks),
            _ => Ok(()),
        }
    }

    fn hear(&mut self, now: Time, news: News) {
        let note = |last: &mut Option<String>, failure: Option<BackupError>| {
            match (&last, &failure) {
                (None, Some(cause)) => tracing::error!(%cause, "the backup fails"),
                (Some(_), None) => tracing::info!("the backup works again"),
                _ => {}
            }
            *last = failure.map(|cause| cause.to_string());
        };
        match news {
            News::Stored(outcome) => {
                self.awaited_until = None;
                self.stored = outcome.as_ref().ok().copied().flatten().or(self.stored);
                note(&mut self.failure, outcome.err());
            }
            News::Tidied(outcome) => note(&mut self.tidy_failure, outcome.err()),
            News::Shelved(outcome) => note(&mut self.shelf_failure, outcome.err()),
            News::Counted(stock) => self.stock = Some(stock),
            News::Lost(object) => {
                tracing::error!(object, "the store has lost or damaged part of the backup: storing it again");
                (self.objects_lost, self.last_loss) = (self.objects_lost + 1, Some(now));
            }
        }
    }

    pub fn status(
        &self,
        now: Time,
        serves: bool,
        retention: Retention,
        history: &dyn History,
    ) -> BackupStatus {
        let since = self.stored.map_or(self.since, |stored| stored.time);
        BackupStatus {
            stored_at: self.stored.map(|stored| stored.wall),
            lag: if serves { now.since(since) } else { Duration::ZERO },
            failure: [&self.failure, &self.tidy_failure, &self.shelf_failure]
                .into_iter()
                .find_map(Option::clone),
            objects_lost: self.objects_lost,
            has_lost_lately: self.last_loss.is_some_and(|at| now < at + DAMAGE_SHOWS),
            retained_days: retention.days,
            needs_store: retention.needs_store() || history.needs_store(),
            edition: retention.imprint(),
            stock: self.stock,
            dropped_bytes: retention.floor().offset,
            lacks_archive: self.stock.is_some_and(|it| it.archive_from > retention.archive_from),
        }
    }
}

impl BackupStatus {
    pub(super) fn problems(&self) -> impl Iterator<Item = String> + use<> {
        let failure = self.failure.as_ref().map(|cause| format!("the backup fails: {cause}. What a restore could repeat waits for its store, or for `tallow backup off`"));
        let lag = (self.lag > MAX_LAG).then(|| format!("the backup is {} s behind", self.lag.as_secs()));
        let damage = self.has_lost_lately.then(|| {
            format!(
                "the backup's store has lost or damaged {} of its objects, which are stored again: run `tallow backup verify`",
                self.objects_lost
            )
        });
        let Stock { lacks_edition, lost_row_bytes, .. } = self.stock.unwrap_or_default();
        let edition = lacks_edition.then(|| {
            "the store lacks old history, so there is no whole backup until the disk's has been stored again".into()
        });
        let rows = (lost_row_bytes > 0).then(|| {
            format!(
                "{lost_row_bytes} bytes of old history are neither in the store nor on the disk: `tallow backup verify` names the objects to put back"
            )
        });
        let archive = self.lacks_archive.then(|| {
            "the store has lost old history that no disk has: put back what `tallow backup verify` names, or accept that with `tallow backup set --old-store-is-lost`".into()
        });
        failure.into_iter().chain(lag).chain(damage).chain(edition).chain(rows).chain(archive)
    }
}

impl Roster {
    /// The number of the last epoch that accepted a loss, or zero.
    pub(super) fn restored_in(&self) -> u64 {
        self.cuts().last().map_or(0, |cut| cut.epoch.number)
    }

    /// Whether these books began empty after the point was stored. They never replace it, whatever loss was accepted.
    pub(crate) fn began_after(&self, Reach { mark, .. }: Reach) -> bool {
        mark.tip > 0 && Some(mark.epoch) < self.began_in
    }

    /// Whether this log lacks some of a stored point, and no operator has accepted that.
    pub(crate) fn lacks(&self, Reach { mark, restored_in }: Reach, own: Option<Start>) -> bool {
        let mut starts = self.doubts().iter().map(|doubt| (doubt.epoch, Some(doubt.adopted))).chain(own);
        let missed =
            |(epoch, adopted): Start| mark.epoch < epoch && Some(mark.end()) > adopted.map(Mark::end);
        let is_accepted = self.restored_in() > mark.epoch.number;
        !is_accepted && (restored_in > self.restored_in() || starts.any(missed))
    }
}

/// A driver calls these within a round.
impl<M: Machine> Process<M> {
    /// A new keeper has begun, or there is none from now on.
    pub fn set_keeper(&mut self, now: Time, has_keeper: bool) {
        self.live.iter_mut().for_each(|live| live.copies.backup = has_keeper.then(|| Watch::new(now)));
        let is_backed_up = self.live.as_ref().is_some_and(|live| live.copies.mirrors.roster.is_backed_up);
        self.writer.offsite = Offsite::of(has_keeper, is_backed_up);
    }

    /// That keeper's [store](crate::JournalSettings::store).
    pub fn set_store(&mut self, store: u32) {
        self.writer.store = store;
        self.writer.has_left_store =
            self.live.as_ref().is_some_and(|live| live.copies.mirrors.roster.has_left(store));
    }

    /// The operator's word, to the instance that serves, that the backup is in its keeper's store and no longer `from`.
    pub fn move_store(&mut self, from: Option<u32>) -> Result<(), String> {
        self.leave_store(from, Some(self.writer.store))
    }

    fn leave_store(&mut self, from: Option<u32>, to: Option<u32>) -> Result<(), String> {
        self.amend_roster(|roster| roster.move_store(from, to))?;
        self.writer.has_left_store = false;
        Ok(())
    }

    /// Whether somebody waits for a point that the keeper has yet to begin.
    pub fn wants_point(&self) -> bool {
        self.writer.offsite.as_ref().is_some_and(|offsite| offsite.wants_point(self.writer.committed()))
    }

    /// What the store lacks of the log. There is none unless the process serves, and it halts if the store is ahead.
    ///
    /// It is all of the log, committed or not, since the batches that are in flight may end its only checkpoint.
    pub fn snapshot(&mut self, now: Now, stored: Stored) -> Option<Snapshot> {
        let Live { copies, stage } = self.live.as_mut()?;
        let watch = copies.backup.as_mut()?;
        (watch.latest, watch.awaited_until) = (stored.latest, None);
        let Stage::Ready(running) = stage else { return None };
        let (log, roster) = (copies.store.replica(copies.key)?.log()?, &copies.mirrors.roster);
        if let Err(failure) = watch.check(roster, (log.epoch, log.adopted)) {
            self.live = None;
            self.carry_on(Err(failure));
            return None;
        }
        // Only their times order the points of one batch. So after the clock has fallen, the next one waits for a batch.
        if stored.latest.is_some_and(|it| it.mark.end() == log.mark().end())
            && Some(now.wall) < stored.latest_at
        {
            running.swaps.is_unrecorded = true;
            return None;
        }
        let committed = self.writer.committed();
        self.writer.offsite.as_mut()?.offered = Some(committed);
        let tail = log.tail(stored.own);
        let tail = Tail { batches: tail.batches.into_owned().into(), ..tail };
        let (retention, last) = (running.archive.retention, running.archive.retention.edition());
        let (shelved, mould) = (
            retention.shelved.map_or(0, |it| it.indexed),
            Volume { stored_in: log.epoch, ..Volume::default() },
        );
        let is_lacking = last.is_some() && stored.lacking == last;
        let wants_rows = is_lacking && stored.lacks_rows && retention.floor().offset == 0;
        let has_rows = self.writer.history.regain_rows(wants_rows);
        let draft = match retention.days {
            _ if retention != roster.retention || stored.drafted_after == Some(last) => None,
            _ if wants_rows && !has_rows => None,
            _ if is_lacking => self.writer.history.redraft(mould, shelved),
            // An edition doubles the store, so none is made before it would let a row go.
            _ if last.is_none()
                && !self.writer.history.began_at().is_some_and(|at| retention.is_old(now.wall, at)) =>
            {
                None
            }
            Some(_) => self.writer.history.draft(last, mould, shelved + stored.edition_bytes),
            None => None,
        };
        let (restored_in, settled) = (roster.restored_in(), running.archive.settled);
        Some(Snapshot {
            tail,
            restored_in,
            settled,
            at: now,
            retention,
            is_backed_up: roster.is_backed_up,
            draft,
        })
    }

    pub fn is_committed(&self, snapshot: &Snapshot) -> bool {
        let epoch = self.live.as_ref().and_then(|live| live.copies.mirrors.epoch);
        epoch == Some(snapshot.tail.epoch)
            && self.writer.oldest_in_flight().is_none_or(|oldest| oldest > snapshot.tail.mark().tip)
    }

    pub fn hear_keeper(&mut self, now: Time, news: News) {
        let Some(Live { copies, stage }) = &mut self.live else { return };
        let Some(watch) = &mut copies.backup else { return };
        if let Stage::Ready(running) = stage {
            match news {
                News::Stored(Ok(Some(_))) if !copies.mirrors.roster.is_backed_up => {
                    copies.mirrors.roster.move_store(None, Some(self.writer.store));
                    (copies.mirrors.roster.is_backed_up, running.swaps.is_unrecorded) = (true, true);
                }
                News::Shelved(Ok(Some(shelved))) => {
                    (copies.mirrors.roster.retention.shelved, running.swaps.is_unrecorded) =
                        (Some(shelved), true)
                }
                News::Counted(Stock { archive_from, .. }) => {
                    let recorded = &mut copies.mirrors.roster.retention.archive_from;
                    let accepted = if std::mem::take(&mut watch.accepts_loss) {
                        archive_from
                    } else {
                        archive_from.min(*recorded)
                    };
                    running.swaps.is_unrecorded |= std::mem::replace(recorded, accepted) != accepted;
                }
                News::Stored(Err(BackupError::OwnArchive(offset)))
                | News::Tidied(Err(BackupError::OwnArchive(offset))) => {
                    // An edition has let that part go since the keeper began its round.
                    if offset < running.archive.floor() {
                        return;
                    }
                    running.repair_archive(now, offset)
                }
                _ => {}
            }
        }
        if let (Some(offsite), News::Stored(outcome @ (Ok(Some(_)) | Err(_)))) =
            (&mut self.writer.offsite, &news)
        {
            offsite.end_point(outcome.is_ok());
        }
        watch.hear(now, news);
    }

    /// As the log last said, committed or not.
    pub fn retention(&self) -> Retention {
        self.live.as_ref().map(|live| live.copies.mirrors.roster.retention).unwrap_or_default()
    }

    /// See [`Retention::needs_store`].
    pub fn needs_store(&self) -> bool {
        self.retention().needs_store() || self.writer.history.needs_store()
    }

    /// See [`Retention::days`].
    pub fn retain(&mut self, days: Option<u32>) -> Result<(), String> {
        if days.is_some() && self.live.as_ref().is_some_and(|live| live.copies.backup.is_none()) {
            return Err("old history can move only to a backup's store: run `tallow backup set` first".into());
        }
        self.amend_roster(|roster| roster.retention.days = days)
    }

    /// Destroys the [keys](crate::DayKeys) of the days before that of `at`. Returns how far all are destroyed.
    pub fn erase(&mut self, at: WallTime) -> Result<Option<WallTime>, String> {
        let first = self.writer.day_keys().first_from(at);
        self.amend_roster(|roster| roster.day_key = Some(first))?;
        self.writer.use_day_keys(first.into());
        if let Some(Live { stage: Stage::Ready(running), .. }) = &mut self.live {
            running.must_checkpoint = true;
        }
        Ok(first.erased_before())
    }

    /// The operator's word that the old archive which the store lacks is gone for good.
    pub fn accept_lost_store(&mut self) {
        let watch = self.live.as_mut().and_then(|live| live.copies.backup.as_mut());
        watch.into_iter().for_each(|watch| watch.accepts_loss = true);
    }

    /// The operator's word that the journal is to have no backup. Its keeper, which stored in `from`, has been ended.
    pub fn give_up_backup(&mut self, from: Option<u32>) -> Result<(), String> {
        self.amend_roster(|roster| (roster.is_backed_up, roster.retention.days) = (false, None))?;
        self.leave_store(from, None)?;
        self.writer.offsite = None;
        Ok(())
    }

    /// Returns what the restore may have lost, or None if there is none to finish.
    pub fn finish_restore(&mut self) -> Result<Option<LostWindow>, String> {
        self.amend_roster(|roster| roster.restore.take()).inspect(|_| self.writer.restore = None)
    }

    fn amend_roster<T>(&mut self, amend: impl FnOnce(&mut Roster) -> T) -> Result<T, String> {
        match self.live.as_mut().ok_or(super::STOPPED)? {
            Live { copies, stage: Stage::Ready(running) } => {
                running.swaps.is_unrecorded = true;
                Ok(amend(&mut copies.mirrors.roster))
            }
            Live { stage, .. } => Err(format!(
                "only the instance that serves can do that, and this one is waiting for {}",
                stage.waiting_for().unwrap_or_default()
            )),
        }
    }
}
