//! The order of a start. Nothing is answered until the last stage is over.

use tallow_wire::{Time, earliest};

use super::archive::{Restore, index_groups, read_sound};
use super::backup::LostWindow;
use super::batch::Replayed;
use super::copies::Copies;
use super::forks::Vetting;
use super::mirrors::{Link, Mirrors};
use super::recovery::{Hearing, choose_epoch};
use super::replayer::Reading;
use super::roster::{Cut, Doubt, cut_for};
use super::running::Running;
use super::standby::Standby;
use super::verdict::Lack;
use crate::day_keys::FirstKey;
use crate::failure::Failure;
use crate::log::Log;
use crate::seal::{Sealer, sealed_by};
use crate::store::Summary;
use crate::{Io, Machine};

pub enum Stage {
    StandingBy(Box<Hearing>, Box<Standby>),
    /// Hearing from the mirrors, and fetching the furthest log. A standby may yet go back to standing by.
    Choosing(Box<Hearing>, Option<Box<Standby>>),
    /// The machine has replayed this log; the archive and the history catch up with it.
    Restoring(Running, Box<Log>, Restore),
    /// Writing the log to the copies under the new epoch, which commits whatever tail it has.
    Installing(Running),
    Ready(Running),
}

pub struct Startup<'a, M> {
    pub copies: &'a mut Copies,
    pub reading: Reading<'a, M>,
}

impl Stage {
    pub fn lack(&self, mirrors: &Mirrors) -> Option<Lack> {
        match self {
            Self::StandingBy(hearing, _) | Self::Choosing(hearing, _) => hearing.lack,
            Self::Restoring(..) | Self::Installing(_) | Self::Ready(_) => {
                mirrors.awaited_by_poll().map(|link| Lack::Proof(link.endpoint.key))
            }
        }
    }

    pub fn waiting_for(&self) -> Option<String> {
        Some(match self {
            Self::StandingBy(hearing, _) => {
                hearing.lack.map_or("its primary to fail: it is a standby".into(), |lack| lack.to_string())
            }
            Self::Choosing(hearing, _) => hearing.lack.unwrap_or(Lack::Answers).to_string(),
            Self::Restoring(..) => "the history to be restored".into(),
            Self::Installing(_) => "the journal to reach enough copies".into(),
            Self::Ready(_) => return None,
        })
    }

    pub fn startup_deadline(&self, copies: &Copies) -> Option<Time> {
        match self {
            Self::StandingBy(hearing, standby) => {
                earliest([hearing.deadline(&copies.mirrors), standby.deadline()])
            }
            Self::Choosing(hearing, _) => {
                let store = copies.backup.as_ref().and_then(|watch| watch.awaited_until);
                earliest([hearing.deadline(&copies.mirrors), store])
            }
            Self::Restoring(.., restore) if restore.is_busy => Some(Time(0)),
            Self::Installing(_) => copies.deadline(true),
            _ => None,
        }
    }
}

impl<M: Machine> Startup<'_, M> {
    /// Goes as far as it can in this round.
    pub fn advance(&mut self, io: &mut Io<'_>, stage: Stage) -> Result<Stage, Failure> {
        match stage {
            Stage::StandingBy(mut hearing, mut standby) => {
                if !standby.step(io, self.copies, &mut hearing, &mut self.reading)? {
                    return Ok(Stage::StandingBy(hearing, standby));
                }
                tracing::info!("no other instance has the journal: starting as the primary");
                self.choose(io, hearing, Some(standby))
            }
            Stage::Choosing(hearing, standby) => self.choose(io, hearing, standby),
            Stage::Restoring(running, log, mut restore) => {
                if self.copies.store.is_saving_tail()
                    || !restore.step(
                        io.disk,
                        self.copies,
                        (self.reading.history, &running.sealer),
                        running.archive.settled,
                    )?
                {
                    return Ok(Stage::Restoring(running, log, restore));
                }
                self.copies.store.change(self.copies.key).install(*log);
                self.copies.note_committed(0);
                self.advance(io, Stage::Installing(running))
            }
            Stage::Installing(running) => {
                self.copies.vet_mirrors(io.disk, &running)?;
                if self.is_installed(&running) {
                    return self.index_tail(running).map(Stage::Ready);
                }
                self.copies.write_log(io, true);
                Ok(Stage::Installing(running))
            }
            Stage::Ready(running) => Ok(Stage::Ready(running)),
        }
    }

    fn choose(
        &mut self,
        io: &mut Io<'_>,
        mut hearing: Box<Hearing>,
        standby: Option<Box<Standby>>,
    ) -> Result<Stage, Failure> {
        let settings = self.reading.settings;
        let is_free =
            |copies: &Copies, token| standby.as_ref().is_none_or(|it| it.is_free(copies, settings, token));
        let awaits_store = self.awaits_store(io.now.time);
        if self.copies.mirrors.epoch.is_none()
            && let Some(token) = hearing.rehearse(io, self.copies, &mut self.reading)?
            && is_free(self.copies, token)
            && !awaits_store
        {
            if let Some(own) = settings.resumes.filter(|_| standby.is_none()) {
                let is_later = |link: &&Link| link.report().is_some_and(|it| it.claimed.number > own);
                if let Some(link) = self.copies.mirrors.voters().find(is_later) {
                    return Err(Failure::Fenced(link.endpoint.key));
                }
            }
            self.copies.mirrors.epoch = Some(choose_epoch(self.copies, settings, io.now.wall));
        }
        let has_claimed = self.copies.mirrors.epoch.is_some();
        if has_claimed && let Some((log, replayed)) = hearing.adopt(io, self.copies, &mut self.reading)? {
            self.copies.mirrors.is_witnessed = self.copies.mirrors.have_witnesses(Link::granted);
            self.copies.mirrors.commit_to_log(io.now);
            self.copies.mirrors.claim(io.now.time)?;
            let stage = self.restore(io, log, replayed)?;
            return self.advance(io, stage);
        }
        let is_taken = !has_claimed && !is_free(self.copies, 0);
        let is_final = hearing.lack.is_some_and(|lack| !lack.passes());
        match (standby, hearing.lack) {
            (Some(standby), _) if is_taken || is_final => {
                tracing::info!("standing by again");
                hearing.withdraw(io.net, &mut self.copies.mirrors);
                Ok(Stage::StandingBy(hearing, standby))
            }
            (None, Some(Lack::SecondCopy)) => Err(Failure::TwoCopiesLost),
            (None, Some(Lack::Journal)) => Err(Failure::NoJournal),
            (standby, _) => Ok(Stage::Choosing(hearing, standby)),
        }
    }

    /// Copies that no witnesses vouch for may have gone back together, which a backup would show.
    fn awaits_store(&mut self, now: Time) -> bool {
        let Some(watch) = &mut self.copies.backup else { return false };
        watch.awaited_until.take_if(|until| now >= *until);
        watch.awaited_until.is_some() && !self.copies.mirrors.have_witnesses(Link::report)
    }

    fn restore(&mut self, io: &mut Io<'_>, log: Log, replayed: Replayed) -> Result<Stage, Failure> {
        let (copies, Reading { settings, history, .. }) = (&mut *self.copies, &mut self.reading);
        let (end, sealer) = (replayed.archive.end(), Sealer::new(&settings.key, log.epoch));
        let instance = copies.key.of_instance(settings.instance());
        copies.vet_own(io.disk, &sealer, (&log, end), instance)?;
        if settings.accept_loss {
            copies.mirrors.add_cut(Cut { epoch: log.epoch, end });
            // Its operator has named the store anew.
            copies.mirrors.roster.move_store(None, Some(settings.store));
            let unfinished = &mut copies.mirrors.roster.restore;
            let from = unfinished.map_or(settings.lost_from, |earlier| earlier.from.min(settings.lost_from));
            // A clock that was ahead says nothing of when the loss began.
            let from = from.filter(|from| *from <= io.now.wall);
            *unfinished = Some(LostWindow { from, until: io.now.wall });
            // A restore that has fetched all the history depends on no edition.
            let (archived, retention) = (copies.own().archived, &mut copies.mirrors.roster.retention);
            if retention.shelved.is_some_and(|it| archived >= it.floor.offset)
                && read_sound(io.disk, copies.key, &sealer, 0..archived)?.is_some()
            {
                retention.unshelve();
                history.clear().map_err(Failure::History)?;
            }
        }
        if log.adopted.is_none_or(|adopted| adopted.tip == 0) {
            copies.mirrors.roster.began_in = Some(log.epoch);
        }
        copies.mirrors.roster.day_key.get_or_insert(FirstKey::new(settings.first_day_key));
        if let Some(watch) = &copies.backup {
            watch.check(&copies.mirrors.roster, (log.epoch, log.adopted))?;
        }
        // A standby has an archive and no log, and has read only what was not abandoned.
        let own = Some(copies.own().summary()).filter(|own| own.log.is_some() || settings.accept_loss);
        let reach = own.map(|own| Summary { archived: own.archived.max(history.indexed()), ..own });
        if let Some(end) = reach.and_then(|own| cut_for(copies.mirrors.roster.cuts(), own)) {
            tracing::warn!(offset = end, "dropping the history that a restore has abandoned");
            copies.store.change(copies.key).cut_archive(end);
            history.clear().map_err(Failure::History)?;
        }
        let archives = copies.mirrors.voters().filter_map(Link::granted).map(|copy| copy.archived);
        if archives.chain([copies.own().archived, history.indexed()]).any(|length| length > end) {
            return Err(Failure::HistoryAhead);
        }
        let has_witnesses = copies.mirrors.is_witnessed;
        copies.mirrors.was_vouched = std::mem::take(&mut copies.mirrors.is_vouched);
        // A run that died before its first batch made witnesses of its mirrors, and recorded no doubt of its own.
        let has_written =
            log.batches.last().and_then(|last| sealed_by(last)) == log.adopted.map(|it| it.epoch);
        copies.mirrors.is_witnessed = has_witnesses && has_written;
        // Even then they hold all that it committed, and a doubt reaches no further back than that run.
        let has_other_copies = log.mirrored || copies.backup.is_some();
        if let Some(adopted) = log.adopted.filter(|_| has_other_copies && !has_witnesses) {
            // An empty mirror may only lack its volume, which is then as unheard as any that was down.
            let has_log = |link: &&Link| link.granted().is_some_and(|copy| copy.log.is_some());
            let granted = copies.mirrors.voters().filter(has_log);
            let heard = granted.map(|link| link.endpoint.key).chain([instance]).collect();
            copies.mirrors.roster.add_doubt(Doubt { epoch: log.epoch, adopted, heard });
        }
        copies.mirrors.release_spares(io.net);
        let restore =
            Restore::new(history.indexed(), copies.store.archive_end(copies.key), replayed.archive.settled);
        Ok(Stage::Restoring(
            Running::new(sealer, replayed, settings.sizes, io.now.time),
            Box::new(log),
            restore,
        ))
    }

    /// A first start waits for every copy, so that from then on a copy without a log is known to have lost it.
    fn is_installed(&self, running: &Running) -> bool {
        let (mark, mirrors) = (self.copies.own().summary().log, &self.copies.mirrors);
        let log_at = |link: &Link| link.granted()?.log;
        let everywhere =
            self.copies.own().durable.log == mark && mirrors.voters().all(|it| log_at(it).is_some());
        let tip = mark.map_or(0, |mark| mark.tip);
        let mut connections = mirrors.voters().flat_map(|link| &link.connection);
        let is_vetted = !connections.any(|to| matches!(to.vetting, Vetting::Reading { .. }));
        running.safe_tip(self.copies) == Some(tip) && is_vetted && (everywhere || tip > 0)
    }

    /// The end of the archive came with the log, and only now is it known to be committed.
    fn index_tail(&mut self, mut running: Running) -> Result<Running, Failure> {
        let archive = &mut running.archive;
        (archive.committed, archive.retention) = (archive.end(), self.copies.mirrors.roster.retention);
        if self.copies.own().archived > archive.settled {
            // So that the first scrub covers all that the files hold.
            archive.wanted = archive.committed;
        }
        let unindexed = &archive.tail[(self.reading.history.indexed() - archive.settled) as usize..];
        index_groups(self.reading.history, &running.sealer, unindexed)?;
        match self.reading.history.indexed() {
            indexed if indexed == archive.end() => Ok(running),
            indexed => Err(Failure::ArchiveLost(indexed)),
        }
    }
}
