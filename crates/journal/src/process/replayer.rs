//! Gives a machine its log: on trial before a claim, ahead of time for a standby, and for good at a start.
//!
//! What was replayed ahead may never be committed. It is kept only if the adopted log begins with it, so the machine
//! starts from the same records, in the same order, as if it had read them all then.

use tallow_wire::Network;

use super::batch::{Replayed, read_log};
use super::mirrors::Mirrors;
use super::preview::Preview;
use crate::failure::Failure;
use crate::log::Log;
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
    preview: Preview,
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
        let (goes_on, mut looked) = (earlier.is_some(), Ok(()));
        let read = read_log(&sealer, log, earlier, |records, read| {
            self.preview.take_tail(&read.archive, goes_on);
            mirrors.follow(net, &read.roster, settings);
            if tries {
                match self.preview.look(&sealer, *history, |find| machine.check(records, find)) {
                    Ok(checked) => checked?,
                    Err(failure) => looked = Err(failure),
                }
            }
            if follows {
                records.iter().try_for_each(|record| machine.replay(record))?;
                machine.check_replayed()?;
            }
            Ok(())
        });
        let read = looked.and(read)?;
        let everywhere = read.everywhere;
        self.ahead = follows.then_some(read);
        self.show_history(&sealer, *history, *machine).map(|()| everywhere)
    }

    pub fn show_history(
        &mut self,
        sealer: &Sealer,
        history: &mut dyn History,
        machine: &mut impl Machine,
    ) -> Result<(), Failure> {
        self.preview.look(sealer, history, |find| machine.preview(find))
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
