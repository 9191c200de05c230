//! Gives a machine its log: on trial before a claim, ahead of time for a standby, and for good at a start.
//!
//! What was replayed ahead may never be committed. It is kept only if the adopted log begins with it, so the machine
//! starts from the same records, in the same order, as if it had read them all then.

use std::cell::LazyCell;

use tallow_wire::Network;

use super::archive::index_groups;
use super::batch::{Replayed, read_log};
use super::mirrors::Mirrors;
use crate::failure::Failure;
use crate::log::Log;
use crate::memory::MemoryHistory;
use crate::seal::Sealer;
use crate::{History, JournalSettings, Machine};

/// What takes a log, besides the mirrors.
pub struct Reading<'a, M> {
    pub settings: &'a JournalSettings,
    pub history: &'a mut dyn History,
    pub machine: &'a mut M,
}

#[derive(Default)]
pub struct Replayer {
    /// Logs are replayed as they are checked.
    pub follows: bool,
    /// What the machine holds.
    ahead: Option<Replayed>,
    has_tried: bool,
}

impl Replayer {
    /// Fails if the machine could not start from this log. Returns the last batch that every copy has synced.
    pub fn check(
        &mut self,
        net: &mut dyn Network,
        mirrors: &mut Mirrors,
        log: &Log,
        Reading { settings, history, machine }: &mut Reading<'_, impl Machine>,
    ) -> Result<u64, Failure> {
        let sealer = Sealer::new(&settings.key, log.epoch);
        let earlier = self.resume(self.follows.then_some(log), *machine);
        let follows = self.follows && (earlier.is_some() || machine.forget());
        let tries = !std::mem::replace(&mut self.has_tried, true) || !follows;
        let read = read_log(&sealer, log, earlier, |records, read| {
            mirrors.follow(net, &read.roster, settings);
            if tries {
                let mut recent = LazyCell::new(|| index_tail(&sealer, read));
                let mut find = |key: &_| {
                    let recent = LazyCell::force_mut(&mut recent).find(key).ok().flatten();
                    recent.or_else(|| history.find(key).ok().flatten())
                };
                machine.check(records, &mut find)?;
            }
            if follows {
                records.iter().try_for_each(|record| machine.replay(record))?;
                machine.check_replayed()?;
            }
            Ok(())
        })?;
        let everywhere = read.everywhere;
        self.ahead = follows.then_some(read);
        Ok(everywhere)
    }

    /// Replays the log for good if `accepts` what it says of the copies. Otherwise it returns None.
    pub fn adopt(
        &mut self,
        log: &Log,
        Reading { settings, machine, .. }: &mut Reading<'_, impl Machine>,
        accepts: impl FnOnce(&Replayed) -> bool,
    ) -> Result<Option<Replayed>, Failure> {
        let (earlier, mut is_accepted) = (self.resume(Some(log), *machine), false);
        let is_ahead = earlier.is_some();
        let read = read_log(&Sealer::new(&settings.key, log.epoch), log, earlier, |records, read| {
            is_accepted = accepts(read);
            records.iter().filter(|_| is_ahead || is_accepted).try_for_each(|record| machine.replay(record))
        })?;
        if !is_accepted {
            self.ahead = is_ahead.then_some(read);
            return Ok(None);
        }
        Ok(Some(read))
    }

    /// What the machine already holds of `log`. It forgets anything else.
    fn resume(&mut self, log: Option<&Log>, machine: &mut impl Machine) -> Option<Replayed> {
        let ahead = self.ahead.take()?;
        if log.is_some_and(|log| ahead.leads_to(log)) {
            return Some(ahead);
        }
        assert!(machine.forget(), "only a machine that can forget is replayed ahead");
        None
    }
}

/// The history that only the log has yet. A group that cannot be read is left for the start to report.
fn index_tail(sealer: &Sealer, read: &Replayed) -> MemoryHistory {
    let mut recent = MemoryHistory::default();
    recent.add(Vec::new(), read.archive.settled).ok();
    index_groups(&mut recent, sealer, &read.archive.tail).ok();
    recent
}
