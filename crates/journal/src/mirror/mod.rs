//! Keeps other processes' journals, which it cannot read, with one sync for all.

mod client;
mod gateway;
mod liveness;
mod space;
mod syncs;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_wire::{Conn, NetEvent, PublicKey, Time};

use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::parcel::Parcel;
use crate::protocol::{MachineId, Presence, Run};
use crate::service::Heard;
use crate::store::{Replica, Store};
use crate::{Io, Service, Sizes};
use client::Client;
use gateway::Gateway;
pub use gateway::GatewaySettings;
use liveness::Liveness;
use space::Space;
use syncs::Syncs;

/// A log of this many times [`Sizes::log_bytes`] is [long](Presence::is_long).
const FOLLOWED_LOG: usize = 16;
/// Anybody can call, so strangers are logged no more often than this.
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

pub struct Mirror {
    sizes: Sizes,
    allowed: BTreeSet<PublicKey>,
    store: Option<Store>,
    space: Space,
    liveness: Liveness,
    syncs: Syncs,
    /// By [`PublicKey::of_instance`], as are the three below.
    clients: BTreeMap<PublicKey, Client>,
    keys: BTreeMap<Conn, PublicKey>,
    /// The last two to introduce themselves, which outlast their connections.
    runs: BTreeMap<PublicKey, [Run; 2]>,
    /// The clients with something to be told or to wait for, so that a round costs nothing for the idle ones.
    owed: BTreeSet<PublicKey>,
    gateway: Gateway,
    carried: Heard,
    /// Until the start.
    first_gateway: GatewaySettings,
    warn_at: Time,
    machine: Option<MachineId>,
    halted: Option<String>,
}

enum Input<'a> {
    Frame(&'a [u8]),
    /// With the gateway's connection.
    Parcel(Conn, Parcel<'a>),
}

/// What a mirror carries, for its operator. The counts are of journals.
#[derive(Clone, Copy, Debug)]
pub struct MirrorLoad {
    pub listed: usize,
    pub connected: usize,
    pub refused: usize,
    pub log_bytes: usize,
    pub free_bytes: u64,
}

impl Mirror {
    /// Serves only the journals of `clients`.
    pub fn new(clients: impl IntoIterator<Item = PublicKey>, sizes: Sizes) -> Self {
        let allowed: BTreeSet<_> = clients.into_iter().collect();
        let (space, (liveness, clients, keys, owed, gateway, first_gateway)) =
            (Space::new(allowed.len()), Default::default());
        Self {
            sizes,
            allowed,
            store: None,
            space,
            liveness,
            syncs: Syncs::default(),
            clients,
            keys,
            runs: BTreeMap::new(),
            owed,
            gateway,
            carried: Heard::default(),
            first_gateway,
            warn_at: Time(0),
            machine: None,
            halted: None,
        }
    }

    /// Refuses logs before they would exhaust this much memory.
    pub fn with_memory(mut self, bytes: u64) -> Self {
        self.space.memory_bytes = bytes;
        self
    }

    /// Lets its clients know which of their voters share a machine.
    pub fn on_machine(self, machine: Option<MachineId>) -> Self {
        Self { machine, ..self }
    }

    /// A journal that is no longer listed stays on the disk.
    pub fn set_clients(&mut self, io: &mut Io<'_>, clients: impl IntoIterator<Item = PublicKey>) {
        self.allowed = clients.into_iter().collect();
        self.space.journals = self.allowed.len();
        for (_, client) in self.clients.extract_if(.., |_, client| !self.allowed.contains(&client.key)) {
            io.net.close(client.conn());
        }
    }

    pub fn with_gateway(self, settings: GatewaySettings) -> Self {
        Self { first_gateway: settings, ..self }
    }

    pub fn set_gateway(&mut self, io: &mut Io<'_>, settings: &GatewaySettings) {
        self.gateway.set(io.net, settings);
    }

    pub fn load(&self, io: &mut Io<'_>) -> MirrorLoad {
        let count = |is_counted: fn(&Client) -> bool| {
            BTreeSet::from_iter(self.clients.values().filter(|it| is_counted(it)).map(|it| it.key)).len()
        };
        MirrorLoad {
            listed: self.allowed.len(),
            connected: count(|client| !client.is_standby()),
            refused: count(Client::is_refused),
            log_bytes: self.store.as_ref().map_or(0, Store::log_bytes),
            free_bytes: io.disk.free_bytes(),
        }
    }

    fn on_up(&mut self, io: &mut Io<'_>, conn: Conn, name: PublicKey) {
        let Some(&key) = self.allowed.range(name.instances()).next() else {
            if !self.gateway.on_up(conn, name) {
                if io.now.time >= self.warn_at {
                    self.warn_at = io.now.time + WARNING_INTERVAL;
                    tracing::warn!(key = %name, "refused a process that is not among this mirror's clients");
                }
                io.net.close(conn);
            }
            return;
        };
        self.keys.insert(conn, name);
        self.clients.insert(name, Client::new(key, conn, self.machine));
        if let Some(store) = self.store.as_ref().filter(|_| name != key) {
            let is_new = !self.liveness.is_tracked(key);
            self.liveness.track(key, store.durable(key).promised != Epoch::default());
            if let Some(sole) = self.clients.get(&key).filter(|sole| is_new && sole.holds_journal(store)) {
                self.liveness.expect_within(key, sole.patience());
            }
        }
    }

    fn on_down(&mut self, conn: Conn) {
        self.gateway.on_down(conn);
        let client = self.keys.remove(&conn).and_then(|name| self.clients.remove(&name));
        if let Some((client, store)) = client.zip(self.store.as_ref())
            && client.holds_journal(store)
        {
            self.liveness.primary_left(client.key);
        }
    }

    /// Tells a journal's instances what has changed about the others.
    fn note_presence(&mut self, key: PublicKey) {
        let warm = self.clients.range(key.instances()).filter(|(_, it)| it.is_warm_standby(&self.liveness));
        let warm_standbys = warm.count() as u8;
        let is_vacant = self.liveness.is_vacant(key);
        let serves = |client: &Client| {
            self.store.as_ref().is_some_and(|store| client.is_primary() && client.holds_journal(store))
        };
        let is_served = !is_vacant && self.clients.range(key.instances()).any(|(_, client)| serves(client));
        let log_bytes =
            self.store.as_ref().and_then(|store| store.replica(key)).map_or(0, Replica::log_bytes);
        let is_long = log_bytes >= FOLLOWED_LOG * self.sizes.log_bytes;
        let is_full = self.clients.range(key.instances()).any(|(_, client)| client.is_refused());
        for (name, client) in self.clients.range_mut(key.instances()) {
            let presence = Presence { is_vacant, is_served, warm_standbys, is_long };
            if (client.presence, client.condition.is_full) != (presence, is_full) || client.report_waits {
                (client.presence, client.condition.is_full) = (presence, is_full);
                client.report_due = true;
                self.owed.insert(*name);
            }
            if self.liveness.is_half_silent(key) && client.warn_of_silence() {
                self.owed.insert(*name);
            }
        }
    }

    fn on_frame(&mut self, io: &mut Io<'_>, conn: Conn, frame: &[u8]) {
        if let Some(&name) = self.keys.get(&conn) {
            self.on_input(io, name, Input::Frame(frame));
        } else if let Some(parcel) = self.gateway.on_frame(io.now.time, io.net, conn, frame) {
            self.on_input(io, parcel.party, Input::Parcel(conn, parcel));
        }
    }

    fn on_input(&mut self, io: &mut Io<'_>, name: PublicKey, input: Input<'_>) {
        let (Some(client), Some(store)) = (self.clients.get_mut(&name), &mut self.store) else { return };
        let (key, conn, was_introduced) = (client.key, client.conn(), client.introduced.is_some());
        let taken = match input {
            Input::Frame(frame) => client.on_frame(io, store, &mut self.space, &self.liveness, frame),
            Input::Parcel(via, parcel)
                if client.on_parcel(
                    io,
                    store,
                    &mut self.space,
                    self.liveness.uptime.counted,
                    (via, parcel),
                ) =>
            {
                self.carried = self.carried.and(conn);
                Ok(())
            }
            Input::Parcel(..) => return,
        };
        self.owed.insert(name);
        if let Some(run) = client.introduced.filter(|_| !was_introduced) {
            let [earlier, last] = self.runs.entry(name).or_insert([run; 2]);
            if *earlier == run && *last != run {
                client.tell_of_twin(*last);
            }
            *earlier = std::mem::replace(last, run);
        }
        let said = client.said.take();
        if let Err(error) = taken {
            tracing::warn!(%key, %error, "closed a client's connection");
            self.clients.remove(&name);
            io.net.close(conn);
        } else if self.liveness.is_tracked(key) && client.holds_journal(store) {
            let was_vacant = self.liveness.is_vacant(key);
            self.liveness.expect_within(key, client.patience());
            client.is_warned = false;
            if was_vacant {
                self.note_presence(key);
            }
        }
        if let Some(word) = said {
            for (other, client) in self.clients.range_mut(key.instances()).filter(|(it, _)| **it != name) {
                client.tell(word);
                self.owed.insert(*other);
            }
        }
    }

    fn round(&mut self, io: &mut Io<'_>) -> Result<(), Failure> {
        self.liveness.uptime.count(io.now.time);
        self.liveness.tick(io.now.time).into_iter().for_each(|key| self.note_presence(key));
        self.gateway.end_round(io.now.time, io.net);
        let Some(store) = &mut self.store else { return Ok(()) };
        let completed = store.complete(io.disk)?;
        self.syncs.observe(io.now.time, store.is_writing());
        for key in completed.advanced {
            for (name, client) in self.clients.range_mut(key.instances()) {
                client.has_advanced = client.wants_news(store);
                client.sync_time = self.syncs.time();
                if client.end_trial(store) || client.has_advanced || client.awaits_sync {
                    self.owed.insert(*name);
                }
            }
        }
        for (key, failure) in completed.failed {
            for (name, client) in writers(&mut self.clients, key) {
                client.refuse_after(io.now.time, &failure);
                self.owed.insert(*name);
            }
        }
        store.flush(io.disk);
        self.syncs.observe(io.now.time, store.is_writing());
        self.owed.retain(|key| {
            let Some(client) = self.clients.get_mut(key) else { return false };
            if client.may_try_again(io, store, &mut self.space) {
                // A new connection learns what is here, and sends the rest.
                io.net.close(client.conn());
                self.clients.remove(key);
                return false;
            }
            client.answer(io, store, &mut self.space, self.liveness.uptime.counted);
            client.deadline().is_some()
        });
        Ok(())
    }
}

fn writers(
    clients: &mut BTreeMap<PublicKey, Client>,
    journal: PublicKey,
) -> impl Iterator<Item = (&PublicKey, &mut Client)> {
    clients.range_mut(journal.instances()).filter(|(_, client)| !client.is_standby())
}

impl Service for Mirror {
    fn start(&mut self, io: &mut Io<'_>) {
        io.net.tell_instances_apart();
        self.gateway.set(io.net, &std::mem::take(&mut self.first_gateway));
        match Store::open(io.disk, self.sizes) {
            Ok(store) => {
                if let Some(cause) = &store.damage {
                    tracing::warn!(%cause, "the disk is damaged: starting empty, for the clients to fill again");
                }
                self.store = Some(store);
            }
            Err(failure) => self.halted = Some(failure.to_string()),
        }
    }

    fn on_net(&mut self, io: &mut Io<'_>, event: NetEvent<'_>) {
        self.liveness.uptime.count(io.now.time);
        match event {
            NetEvent::Up(conn, key) => self.on_up(io, conn, key),
            NetEvent::Frame(conn, frame) => self.on_frame(io, conn, frame),
            NetEvent::Down(conn) => self.on_down(conn),
        }
    }

    fn end_round(&mut self, io: &mut Io<'_>) {
        if self.halted.is_none() {
            self.halted = self.round(io).err().map(|failure| failure.to_string());
        }
    }

    fn take_carried(&mut self) -> Heard {
        std::mem::take(&mut self.carried)
    }

    fn deadline(&self) -> Option<Time> {
        let clients = self.owed.iter().filter_map(|name| self.clients.get(name)?.deadline());
        clients
            .chain([self.liveness.uptime.deadline()])
            .chain(self.liveness.deadline())
            .chain(self.gateway.deadline())
            .min()
    }

    fn is_ready(&self) -> bool {
        self.store.is_some() && self.halted.is_none()
    }

    fn halted(&self) -> Option<&str> {
        self.halted.as_deref()
    }
}
