//! Runs a [`Machine`] on its journal.
//!
//! A batch is committed once most voters hold it. They are the mirrors, and without standbys the data folder too.
//! No committed batch is lost while at most one voter is emptied, damaged or put back.

mod archive;
mod backup;
mod batch;
mod claims;
mod connection;
mod copies;
mod detour;
mod download;
mod folder;
mod forks;
mod growth;
mod lists;
mod lobby;
mod members;
mod mirrors;
mod offsite;
mod pace;
mod preview;
mod quorum;
mod reads;
mod recovery;
mod rehearsal;
mod relief;
mod replayer;
mod roster;
mod running;
mod standby;
mod startup;
mod status;
mod tails;
mod verdict;
mod writer;

use tallow_wire::{Instance, NetEvent, Network, Time, earliest};

use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::protocol::Run;
use crate::seal::Sealer;
use crate::store::Store;
use crate::{Boot, Context, History, Io, JournalSettings, Machine, Service};
pub(crate) use archive::{index_groups, sound_groups};
use backup::Watch;
pub use backup::{BackupStatus, LostWindow};
pub(crate) use batch::read_log;
use copies::Copies;
pub use folder::{host_of, mirrors_needed};
pub use growth::DiskStatus;
pub use lists::{MirrorChange, MirrorLists};
use lobby::Lobby;
use mirrors::Mirrors;
use relief::Relief;
use replayer::Reading;
use standby::Standby;
use startup::{Stage, Startup};
pub use status::{JournalStatus, MirrorStatus, StandbyStatus};
pub use tails::read_tail;
use verdict::{Lack, LackLog};
use writer::Writer;

const STOPPED: &str = "the process has stopped";
const GAINING_MIRRORS: &str = "it takes a restart to gain the first mirrors";
const GIVING_UP_MIRRORS: &str = "to give up the last mirrors takes `tallow restore --without-backup`, which drops \
                                 what the own disk lacks: first let the process idle for a few seconds";

pub struct Process<M> {
    settings: JournalSettings,
    machine: M,
    writer: Writer,
    lobby: Lobby,
    lack_log: LackLog,
    relief: Relief,
    /// None before the start, and after a halt.
    live: Option<Live>,
    halted: Option<String>,
}

struct Live {
    copies: Copies,
    stage: Stage,
}

impl<M: Machine> Process<M> {
    pub fn new(settings: JournalSettings, machine: M, history: Box<dyn History>) -> Self {
        let mut writer = Writer::new(history);
        writer.has_accepted_loss = settings.accept_loss;
        (writer.has_older_point, writer.store) = (settings.has_older_point, settings.store);
        writer.boot =
            settings.machine.zip(settings.started).map(|(machine, started)| Boot { machine, started });
        let (lobby, lack_log) = Default::default();
        Self {
            settings,
            machine,
            writer,
            lobby,
            lack_log,
            relief: Relief::default(),
            live: None,
            halted: None,
        }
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

    /// Looks a key up in the history, between rounds.
    pub fn find(&mut self, key: &crate::EntryKey) -> Option<Vec<u8>> {
        crate::Journal::find(&mut self.writer, key)
    }

    /// Takes an edited config's lists, for their addresses.
    pub fn look_for_mirrors(&mut self, io: &mut Io<'_>, config: MirrorLists) -> Result<(), String> {
        let mirrors = &mut self.live.as_mut().ok_or(STOPPED)?.copies.mirrors;
        check_stays_mirrored(mirrors, &config)?;
        mirrors.look_at(io.net, config).map_err(|failure| failure.to_string())
    }

    /// Those in the journal. A standby gives what it knew, and then reads the log again.
    pub fn mirror_lists(&mut self) -> Result<MirrorLists, String> {
        let Live { copies: Copies { mirrors, .. }, stage } = self.live.as_mut().ok_or(STOPPED)?;
        if let Stage::StandingBy(_, standby) = stage {
            standby.catches_up_to = Some(mirrors.ask_again());
        }
        Ok(mirrors.wanted.clone())
    }

    /// The operator's command. Mirrors are then swapped one at a time. Returns what the config is to say.
    pub fn change_mirrors(
        &mut self,
        io: &mut Io<'_>,
        change: Option<MirrorChange>,
    ) -> Result<MirrorLists, String> {
        let Live { copies: Copies { mirrors, .. }, stage } = self.live.as_mut().ok_or(STOPPED)?;
        match (change, stage) {
            (None, _) => {}
            (Some(_), _) if !mirrors.exist() => return Err(GAINING_MIRRORS.into()),
            (Some(change), Stage::Ready(running)) => {
                if let MirrorChange::Set(lists) = &change {
                    check_stays_mirrored(mirrors, lists)?;
                }
                running.swaps.is_unrecorded |=
                    mirrors.change_lists(io.net, change).map_err(|it| it.to_string())?;
                mirrors.release_spares(io.net);
            }
            (Some(_), stage) => {
                let what = stage.waiting_for().unwrap_or_default();
                return Err(format!(
                    "only the instance that serves can change the mirrors, and this one is waiting for {what}"
                ));
            }
        }
        Ok(mirrors.lists_for_config())
    }

    /// The operator's word that no disk went back, so a majority is enough. It counts for the present wait alone, and is
    /// refused if it would end none.
    pub fn vouch(&mut self, io: &mut Io<'_>) -> Result<(), String> {
        let has_ended_wait = self.call(io, M::vouch) == Some(true);
        let Live { copies: Copies { mirrors, .. }, stage } = self.live.as_mut().ok_or(STOPPED)?;
        let is_needed = matches!(stage.lack(mirrors), Some(Lack::Proof(_)));
        if !is_needed && !has_ended_wait {
            let what = stage.waiting_for().map(|what| format!("it is waiting for {what}"));
            return Err(format!(
                "that would change nothing: {}",
                what.as_deref().unwrap_or("it waits for no proof")
            ));
        }
        tracing::warn!("the operator vouches that no disk went back");
        mirrors.is_vouched = is_needed;
        Ok(())
    }

    /// Its number, once this run has chosen one.
    pub fn epoch(&self) -> Option<u64> {
        Some(self.live.as_ref()?.copies.mirrors.epoch?.number)
    }

    pub fn status(&self, now: Time) -> JournalStatus {
        let Some(Live { copies, stage }) = &self.live else { return JournalStatus::default() };
        let starved_percent = self.relief.lost_share.map(|share| (share * 100.0) as u8);
        JournalStatus {
            starved_percent,
            ..JournalStatus::of(now, &self.settings, copies, stage, &self.writer)
        }
    }

    /// Whether this primary is starved, and a standby would do better. It also tells the watch what to look for, so it
    /// is called in each round.
    pub fn should_hand_over(&mut self, now: Time, watch: &mut crate::Watch) -> bool {
        let (Some(Live { copies, stage }), Some(own)) = (&mut self.live, &self.settings.standby) else {
            return false;
        };
        if let Stage::StandingBy(..) = stage {
            self.relief.stand_by(now, &mut copies.mirrors, watch, own.instance);
        }
        matches!(stage, Stage::Ready(_))
            && self.relief.serve(now, &mut copies.mirrors, watch, self.writer.commits)
    }

    fn open(&self, io: &mut Io<'_>) -> Result<Live, Failure> {
        let (key, mut mirrors) = (self.settings.key.public(), Mirrors::default());
        self.announce(io.net, None);
        let JournalSettings { mirrors: listed, spares, .. } = &self.settings;
        mirrors.look_at(io.net, MirrorLists { mirrors: listed.clone(), spares: spares.clone() })?;
        mirrors.has_standbys = self.settings.standby.is_some();
        mirrors.run =
            mirrors.has_standbys.then_some(Run { began: io.now.wall, entropy: self.settings.entropy });
        mirrors.folder = mirrors.seat_of_folder();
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
        let mut copies = Copies::new(key, store, mirrors, self.settings.eager);
        copies.backup = self.settings.has_backup.then(|| Watch::new(io.now.time));
        Ok(Live { copies, stage })
    }

    fn announce(&self, net: &mut dyn Network, epoch: Option<Epoch>) {
        if let Some(standby) = &self.settings.standby {
            let (epoch, addresses) = (epoch.map(|epoch| epoch.number), standby.addresses.clone());
            net.announce(&Instance { number: standby.instance, epoch, addresses });
        }
    }

    fn round(&mut self, io: &mut Io<'_>, Live { mut copies, mut stage }: Live) -> Result<Live, Failure> {
        copies.store.complete(io.disk)?.failed.pop().map_or(Ok(()), |(_, failure)| Err(failure))?;
        copies.mirrors.check_for_twin(self.settings.instance())?;
        copies.mirrors.claim(io.now.time)?;
        self.relief.hear(io.now.time, &mut copies.mirrors);
        if !matches!(stage, Stage::Ready(_)) {
            stage = self.advance_startup(io, &mut copies, stage)?;
        }
        if let Stage::Ready(running) = &mut stage {
            copies.vet_mirrors(io.disk, running)?;
            running.before_machine(io.now.time, &mut copies, &mut self.writer)?;
            self.machine.end_round(&mut context(io, &mut self.writer));
            self.writer.failure.take().map_or(Ok(()), Err)?;
            running.after_machine(io, &mut copies, &mut self.writer, &self.machine)?;
        }
        self.lack_log.note(io.now.time, stage.lack(&copies.mirrors));
        let is_starting = !matches!(stage, Stage::StandingBy(..) | Stage::Ready(_));
        copies.mirrors.end_round(io.now.time, io.net, is_starting);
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
            copies.backup.iter_mut().for_each(|watch| watch.begin_serving(io.now.time));
            self.writer.offsite =
                offsite::Offsite::of(copies.backup.is_some(), copies.mirrors.roster.is_backed_up);
            copies
                .mirrors
                .roster
                .day_key
                .into_iter()
                .for_each(|first| self.writer.use_day_keys(first.into()));
            (self.writer.restore, self.writer.restored_in) =
                (copies.mirrors.roster.restore, copies.mirrors.roster.restored_in());
            self.writer.has_left_store = copies.mirrors.roster.has_left(self.writer.store);
            self.writer.history_height = self.writer.history.indexed();
            (self.writer.is_witnessed, self.writer.has_mirrors) =
                (copies.mirrors.is_witnessed, copies.mirrors.exist());
            self.writer.is_on_one_machine = copies.mirrors.share_a_machine(self.settings.machine);
            self.announce(io.net, copies.mirrors.epoch);
            let cx = &mut context(io, &mut self.writer);
            self.machine.start(cx);
            if copies.mirrors.was_vouched {
                self.machine.vouch(cx);
            }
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

fn check_stays_mirrored(mirrors: &Mirrors, lists: &MirrorLists) -> Result<(), &'static str> {
    match (mirrors.exist(), lists.mirrors.is_empty()) {
        (true, true) => Err(GIVING_UP_MIRRORS),
        (false, false) => Err(GAINING_MIRRORS),
        _ => Ok(()),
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

    fn dozes_until(&self) -> Option<Time> {
        let Some(Live { stage: Stage::StandingBy(_, standby), .. }) = &self.live else { return None };
        Some(standby.dozes_until())
    }

    fn deadline(&self) -> Option<Time> {
        let Live { copies, stage } = self.live.as_ref()?;
        let own = match stage {
            Stage::Ready(running) => {
                earliest([running.deadline(copies, &self.writer), self.machine.deadline()])
            }
            starting => starting.startup_deadline(copies),
        };
        earliest([own, self.lack_log.due_at, copies.mirrors.deadline()])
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
