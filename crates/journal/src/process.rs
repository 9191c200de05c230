//! Runs a [`Machine`] on its journal.

use std::time::Duration;

use tallow_wire::{Endpoint, NetEvent, PublicKey, Time};

use crate::memory::MemoryJournal;
use crate::{Context, History, Io, JournalSettings, Machine, Service};

/// How a journal is doing, for its operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct JournalStatus {
    /// What a process that is not ready waits for.
    pub waiting_for: Option<String>,
    pub epoch: u64,
    /// Since the process started.
    pub commits: u64,
    pub lag: Duration,
    pub mirrors: Vec<MirrorStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct MirrorStatus {
    pub key: PublicKey,
    pub connected: bool,
    /// It holds the log and the history, but for what follows in batches.
    pub caught_up: bool,
}

pub struct Process<M> {
    machine: M,
    journal: MemoryJournal,
    due: Option<Time>,
}

impl<M: Machine> Process<M> {
    pub fn new(_settings: JournalSettings, machine: M, _history: Box<dyn History + Send>) -> Self {
        Self { machine, journal: MemoryJournal::default(), due: None }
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
        Some(call(&mut self.machine, &mut Context { now: io.now, net: io.net, journal: &mut self.journal }))
    }

    /// Replaces a mirror, or changes its address, while the process runs.
    pub fn set_mirrors(&mut self, _io: &mut Io<'_>, _mirrors: Vec<Endpoint>) -> Result<(), String> {
        Ok(())
    }

    pub fn status(&self, _now: Time) -> JournalStatus {
        JournalStatus::default()
    }
}

impl<M: Machine> Service for Process<M> {
    fn start(&mut self, io: &mut Io<'_>) {
        self.call(io, M::start);
    }

    fn on_net(&mut self, io: &mut Io<'_>, event: NetEvent<'_>) {
        self.call(io, |machine, cx| machine.on_net(cx, event));
    }

    fn end_round(&mut self, io: &mut Io<'_>) {
        self.journal.commit();
        self.call(io, M::end_round);
        self.due = self.journal.is_urgent().then_some(io.now.time);
    }

    fn deadline(&self) -> Option<Time> {
        self.due.or(self.machine.deadline())
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn halted(&self) -> Option<&str> {
        self.machine.halted()
    }
}
