//! Runs a [`Machine`] on its journal.
//!
//! A batch is committed once all copies but one hold it, of the own disk and two or three mirrors. With no mirrors
//! it takes the own disk. No committed batch is lost while at most one copy is lost, old or damaged.

mod archive;
mod batch;
mod connection;
mod copies;
mod detour;
mod download;
mod forks;
mod lobby;
mod members;
mod mirrors;
mod pace;
mod preview;
mod recovery;
mod rehearsal;
mod replayer;
mod roster;
mod running;
mod standby;
mod startup;
mod status;
mod verdict;
mod write_offs;
mod writer;

use tallow_wire::{Endpoint, Instance, NetEvent, Network, Time, earliest};

use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::seal::Sealer;
use crate::store::Store;
use crate::{Context, History, Io, JournalSettings, Machine, Service, StandbySettings};
use copies::Copies;
use lobby::Lobby;
use mirrors::Mirrors;
use replayer::Reading;
use standby::Standby;
use startup::{Stage, Startup};
pub use status::{JournalStatus, MirrorStatus, StandbyStatus};
use writer::Writer;

const GAINING_MIRRORS: &str = "it takes a restart to gain the first mirrors";
const GIVING_UP_MIRRORS: &str = "to give up the last mirrors takes one start with accept_loss, which drops what the \
                                 own disk lacks: first let the process idle for a few seconds";

pub struct Process<M> {
    settings: JournalSettings,
    machine: M,
    writer: Writer,
    lobby: Lobby,
    /// None before the start, and after a halt.
    live: Option<Live>,
    halted: Option<String>,
}

struct Live {
    copies: Copies,
    stage: Stage,
}

impl<M: Machine> Process<M> {
    pub fn new(settings: JournalSettings, machine: M, history: Box<dyn History + Send>) -> Self {
        let mut writer = Writer::new(history);
        (writer.has_standbys, writer.has_accepted_loss) = (settings.standby.is_some(), settings.accept_loss);
        Self { settings, machine, writer, lobby: Lobby::default(), live: None, halted: None }
    }

    pub fn machine(&self) -> &M {
        &self.machine
    }

    /// For taking the machine's outputs. What is journalled changes only through [`Process::call`].
    pub fn machine_mut(&mut self) -> &mut M {
        &mut self.machine
    }

    /// Calls into the machine in the current round, unless the process is not ready.
    pub fn call<T>(
        &mut self,
        io: &mut Io<'_>,
        call: impl FnOnce(&mut M, &mut Context<'_>) -> T,
    ) -> Option<T> {
        self.is_ready().then(|| call(&mut self.machine, &mut context(io, &mut self.writer)))
    }

    /// Changes the mirrors, their addresses or the spares while the process runs. Mirrors are swapped one at a time.
    pub fn set_mirrors(
        &mut self,
        io: &mut Io<'_>,
        mirrors: Vec<Endpoint>,
        spares: Vec<Endpoint>,
    ) -> Result<(), String> {
        if mirrors.is_empty() != self.settings.mirrors.is_empty() {
            return Err(if mirrors.is_empty() { GIVING_UP_MIRRORS } else { GAINING_MIRRORS }.into());
        }
        if let Some(Live { copies, .. }) = &mut self.live {
            copies.mirrors.set(io.net, &mirrors, &spares).map_err(|failure| failure.to_string())?;
        }
        (self.settings.mirrors, self.settings.spares) = (mirrors, spares);
        Ok(())
    }

    /// Its number, once this run has chosen one.
    pub fn epoch(&self) -> Option<u64> {
        Some(self.live.as_ref()?.copies.mirrors.epoch?.number)
    }

    pub fn status(&self, now: Time) -> JournalStatus {
        let Some(Live { copies, stage }) = &self.live else { return JournalStatus::default() };
        JournalStatus::of(now, &self.settings, &copies.mirrors, stage, &self.writer)
    }

    fn open(&self, io: &mut Io<'_>) -> Result<Live, Failure> {
        let (key, mut mirrors) = (self.settings.key.public(), Mirrors::default());
        self.announce(io.net, None);
        mirrors.set(io.net, &self.settings.mirrors, &self.settings.spares)?;
        mirrors.has_standbys = self.settings.standby.is_some();
        mirrors.instances = self.settings.standby.as_ref().map_or(0, StandbySettings::instances);
        if let Some(endpoint) = &self.settings.gateway {
            mirrors.use_gateway(io.net, endpoint, self.settings.key.derive("gateway"))?;
        }
        let stage = match &self.settings.standby {
            Some(_) if !mirrors.exist() => return Err(Failure::StandbyWithoutMirrors),
            // An operator who accepts a loss has chosen this instance.
            Some(standby) if !self.settings.accept_loss => {
                let sealer = Sealer::new(&self.settings.key, Epoch::default());
                Stage::StandingBy(Box::default(), Box::new(Standby::new(io.now.time, sealer, standby)))
            }
            _ => Stage::Choosing(Box::default(), None),
        };
        let mut store = Store::open(io.disk, self.settings.sizes)?;
        if store.holds_other_than(key) {
            return Err(Failure::WrongKey);
        }
        if let Some(cause) = store.damage.take() {
            if !mirrors.exist() {
                return Err(cause);
            }
            tracing::warn!(%cause, "the journal is damaged: restoring it from the mirrors");
        }
        mirrors.own_tip = store.durable(key).log.map_or(0, |log| log.tip);
        Ok(Live { copies: Copies::new(key, store, mirrors, self.settings.eager), stage })
    }

    fn announce(&self, net: &mut dyn Network, epoch: Option<Epoch>) {
        if let Some(standby) = &self.settings.standby {
            let (epoch, addresses) = (epoch.map(|epoch| epoch.number), standby.addresses.clone());
            net.announce(&Instance { number: standby.instance, epoch, addresses });
        }
    }

    fn round(&mut self, io: &mut Io<'_>, Live { mut copies, mut stage }: Live) -> Result<Live, Failure> {
        copies.store.complete(io.disk)?.failed.pop().map_or(Ok(()), |(_, failure)| Err(failure))?;
        copies.mirrors.claim()?;
        if !matches!(stage, Stage::Ready(_)) {
            stage = self.advance_startup(io, &mut copies, stage)?;
        }
        if let Stage::Ready(running) = &mut stage {
            copies.vet_mirrors(&running.sealer)?;
            running.before_machine(io.now.time, &copies, &mut self.writer)?;
            self.machine.end_round(&mut context(io, &mut self.writer));
            self.writer.failure.take().map_or(Ok(()), Err)?;
            running.after_machine(io, &mut copies, &mut self.writer, &self.machine)?;
        }
        copies.mirrors.end_round(io.now.time, io.net);
        Ok(Live { copies, stage })
    }

    fn advance_startup(
        &mut self,
        io: &mut Io<'_>,
        copies: &mut Copies,
        stage: Stage,
    ) -> Result<Stage, Failure> {
        let (settings, history) = (&self.settings, &mut *self.writer.history);
        let reading = Reading { settings, history, machine: &mut self.machine };
        let stage = Startup { copies, reading }.advance(io, stage)?;
        if matches!(stage, Stage::Ready(_)) {
            copies.mirrors.serves = true;
            self.writer.history_height = self.writer.history.indexed();
            (self.writer.is_witnessed, self.writer.has_mirrors) =
                (copies.mirrors.is_witnessed, copies.mirrors.exist());
            self.announce(io.net, copies.mirrors.epoch);
            let cx = &mut context(io, &mut self.writer);
            self.machine.start(cx);
            self.lobby.release(cx, &mut self.machine);
        }
        Ok(stage)
    }

    fn carry_on(&mut self, outcome: Result<Live, Failure>) {
        match outcome {
            Ok(live) => self.live = Some(live),
            Err(failure) => self.halted = Some(failure.to_string()),
        }
    }
}

fn context<'a>(io: &'a mut Io<'_>, writer: &'a mut Writer) -> Context<'a> {
    writer.now = io.now.time;
    Context { now: io.now, net: io.net, journal: writer }
}

impl<M: Machine> Service for Process<M> {
    fn start(&mut self, io: &mut Io<'_>) {
        self.carry_on(self.open(io));
    }

    fn on_net(&mut self, io: &mut Io<'_>, event: NetEvent<'_>) {
        let Some(live) = &mut self.live else { return };
        self.writer.reading_since.get_or_insert(io.now.time);
        if live.copies.mirrors.on_net(io.now.time, io.net, event) {
            return;
        }
        if self.call(io, |machine, cx| machine.on_net(cx, event)).is_none() {
            self.lobby.hold(io.net, event);
        }
    }

    fn commit_early(&mut self, io: &mut Io<'_>) {
        let is_sound = self.halted().is_none() && self.writer.failure.is_none();
        if is_sound && let Some(Live { copies, stage: Stage::Ready(running) }) = &mut self.live {
            self.machine.before_early_commit();
            running.commit_early(io, copies, &mut self.writer);
            copies.mirrors.beat(io.now.time, io.net);
        }
    }

    fn end_round(&mut self, io: &mut Io<'_>) {
        self.writer.reading_since = None;
        if let Some(live) = self.live.take() {
            let outcome = self.round(io, live);
            self.carry_on(outcome);
        }
    }

    fn awaits_copies(&self) -> bool {
        let Some(Live { copies, stage: Stage::Ready(running) }) = &self.live else { return false };
        self.writer.oldest_in_flight() > running.safe_tip(copies)
    }

    fn deadline(&self) -> Option<Time> {
        let Live { copies, stage } = self.live.as_ref()?;
        let own = match stage {
            Stage::Ready(running) => {
                earliest([running.deadline(copies, &self.writer), self.machine.deadline()])
            }
            starting => starting.startup_deadline(copies),
        };
        earliest([own, copies.mirrors.deadline()])
    }

    fn is_ready(&self) -> bool {
        matches!(self.live, Some(Live { stage: Stage::Ready(_), .. }))
    }

    fn has_committed(&self) -> bool {
        self.writer.commits > 0
    }

    fn halted(&self) -> Option<&str> {
        self.halted.as_deref().or(self.machine.halted())
    }
}
