//! The order of a start. Nothing is answered until the last stage is over.

use tallow_wire::Time;

use super::archive::{Restore, index_groups};
use super::copies::Copies;
use super::recovery::{Choice, Hearing, is_last_copy};
use super::replayer::Reading;
use super::running::Running;
use super::standby::Standby;
use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::log::Log;
use crate::seal::Sealer;
use crate::store::Summary;
use crate::{Io, Machine};

pub enum Stage {
    StandingBy(Box<Standby>),
    /// Hearing from the mirrors, and fetching the furthest log.
    Choosing(Box<Hearing>),
    /// The machine has replayed this log; the archive and the history catch up with it.
    Restoring(Running, Log, Restore),
    /// Writing the log to the copies under the new epoch, which commits whatever tail it has.
    Installing(Running),
    Ready(Running),
}

pub struct Startup<'a, M> {
    pub copies: &'a mut Copies,
    pub reading: Reading<'a, M>,
}

impl Stage {
    pub fn waiting_for(&self) -> Option<&'static str> {
        match self {
            Self::StandingBy(_) => Some("its primary to fail: it is a standby"),
            Self::Choosing(_) => Some("the mirrors to answer"),
            Self::Restoring(..) => Some("the history to be restored"),
            Self::Installing(_) => Some("the journal to reach enough copies"),
            Self::Ready(_) => None,
        }
    }

    pub fn startup_deadline(&self, copies: &Copies) -> Option<Time> {
        match self {
            Self::StandingBy(standby) => standby.deadline(),
            Self::Choosing(hearing) => hearing.deadline,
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
            Stage::StandingBy(mut standby) => {
                if !standby.step(io, self.copies, &mut self.reading)? {
                    return Ok(Stage::StandingBy(standby));
                }
                tracing::info!("no other instance has the journal: starting as the primary");
                self.advance(io, Stage::Choosing(Box::new(standby.hearing)))
            }
            Stage::Choosing(mut hearing) => {
                if let Some(heard) = hearing.hear(self.copies, &mut self.reading, io)?
                    && let Some(choice) = hearing.choose_log(self.copies, &heard)
                {
                    let next = self.adopt(io, choice, &heard, &mut hearing)?;
                    return self.advance(io, next.unwrap_or(Stage::Choosing(hearing)));
                }
                Ok(Stage::Choosing(hearing))
            }
            Stage::Restoring(running, log, mut restore) => {
                if !restore.step(
                    io.disk,
                    self.copies,
                    (self.reading.history, &running.sealer),
                    running.archive.settled,
                )? {
                    return Ok(Stage::Restoring(running, log, restore));
                }
                self.copies.store.change(self.copies.key).install(log);
                self.advance(io, Stage::Installing(running))
            }
            Stage::Installing(running) if self.is_installed(&running) => {
                self.index_tail(running).map(Stage::Ready)
            }
            Stage::Installing(running) => {
                self.copies.write_log(io, true);
                Ok(Stage::Installing(running))
            }
            Stage::Ready(running) => Ok(Stage::Ready(running)),
        }
    }

    /// None if the log names other mirrors, whose promises are needed too.
    fn adopt(
        &mut self,
        io: &mut Io<'_>,
        choice: Choice,
        heard: &[Summary],
        hearing: &mut Hearing,
    ) -> Result<Option<Stage>, Failure> {
        let epoch = self.copies.mirrors.epoch.expect("a log is chosen under an epoch");
        let (sealer, mirrored) =
            (Sealer::new(&self.reading.settings.key, epoch), self.copies.mirrors.exist());
        let log = match choice {
            Choice::Blank => Log { epoch, mirrored, base: 0, batches: Vec::new(), adopted: None },
            Choice::Adopt(log) => Log { epoch, mirrored, adopted: Some(log.mark()), ..log },
        };
        let Some(replayed) =
            hearing.replayer.adopt(io.net, &mut self.copies.mirrors, &log, &mut self.reading)?
        else {
            return Ok(None);
        };
        // With one instance, a later promise than the own log's is only that of a start which failed.
        let since = if self.reading.settings.standby.is_some() { hearing.previous } else { Epoch::default() };
        if is_last_copy(self.copies, &log, replayed.everywhere, since) && !self.reading.settings.accept_loss {
            return Err(Failure::TwoCopiesLost);
        }
        let archived = heard.iter().map(|copy| copy.archived).fold(self.copies.own().archived, u64::max);
        if archived.max(self.reading.history.indexed()) > replayed.archive.end() {
            return Err(Failure::HistoryAhead);
        }
        self.copies.mirrors.committed_to_log = true;
        self.copies.mirrors.release_spares(io.net);
        let archived = self.copies.store.archive_end(self.copies.key);
        let restore = Restore::new(self.reading.history.indexed(), archived, replayed.archive.settled);
        Ok(Some(Stage::Restoring(
            Running::new(sealer, replayed, self.reading.settings.sizes, io.now.time),
            log,
            restore,
        )))
    }

    /// A first start waits for every copy, so that from then on a copy without a log is known to have lost it.
    fn is_installed(&self, running: &Running) -> bool {
        let mark = self.copies.own().summary().log;
        let mut mirrors = self.copies.mirrors.voters().map(|link| link.granted().and_then(|copy| copy.log));
        let everywhere = self.copies.own().durable.log == mark && mirrors.all(|log| log.is_some());
        let tip = mark.map_or(0, |mark| mark.tip);
        running.safe_tip(self.copies) == Some(tip) && (everywhere || tip > 0)
    }

    /// The end of the archive came with the log, and only now is it known to be committed.
    fn index_tail(&mut self, mut running: Running) -> Result<Running, Failure> {
        let archive = &mut running.archive;
        archive.committed = archive.end();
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
