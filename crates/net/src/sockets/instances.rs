//! Finds the instance that serves, among several that share a key.
//!
//! One address of a key is dialled. Each of the others gets a *watch*: an idle connection on which that instance
//! greets again when it takes over. So a takeover is noticed at once, however silently the old primary went, and at
//! the cost of no heartbeats. The watch then becomes the connection, since a hub could not make a handshake with
//! each of its members at once.

use std::collections::HashMap;
use std::mem;
use std::task::Waker;

use tallow_wire::{
    Conn, Endpoint, Instance, MAX_INSTANCES, NetEvent, Network, PublicKey, Time, decode, encode,
};

use super::{HANDSHAKE_TIMEOUT, Origin, Sockets, Stage, slot_of};
use crate::Fault;
use crate::arrivals::Arrivals;
use crate::dialler::Dialler;
use crate::greeting::{Capabilities, Greeting, INSTANCE};

/// A host name, and a port.
const MAX_ADDRESS_BYTES: usize = 260;

pub struct Instances {
    /// Only for keys that have several addresses.
    known: HashMap<PublicKey, Addresses>,
    /// Its targets are named by [`PublicKey::of_instance`], with an address's index for the number.
    pub dialler: Dialler,
    watches: HashMap<PublicKey, Watch>,
    pub are_told_apart: bool,
}

struct Addresses {
    configured: String,
    /// As the key has named them, by instance.
    learned: String,
    /// Those that are configured, then those that the key has named itself.
    all: Vec<String>,
    dialled: usize,
}

struct Watch {
    key: PublicKey,
    index: usize,
    conn: Option<Conn>,
}

impl Instances {
    pub fn new(waker: Waker) -> Self {
        Self {
            known: HashMap::new(),
            dialler: Dialler::new(waker),
            watches: HashMap::new(),
            are_told_apart: false,
        }
    }

    pub fn note_lost(&mut self, now: Time, name: PublicKey, fault: &Fault) {
        self.watches.entry(name).and_modify(|watch| watch.conn = None);
        self.dialler.lost(now, name, fault);
    }
}

fn merge(lists: [&str; 2]) -> Vec<String> {
    let mut all = Vec::<String>::new();
    let addresses = lists.into_iter().flat_map(|list| list.split(',')).map(str::trim);
    for address in addresses.filter(|address| (1..=MAX_ADDRESS_BYTES).contains(&address.len())) {
        if all.len() <= MAX_INSTANCES.into() && all.iter().all(|known| known != address) {
            all.push(address.into());
        }
    }
    all
}

/// An instance's config may be older than the last standby, so what it does not reach stays as it was.
fn overlay(old: &str, new: &str) -> String {
    let all = new.split(',').chain(old.split(',').skip(new.split(',').count())).take(MAX_INSTANCES.into());
    Vec::from_iter(all.map(|address| if address.len() > MAX_ADDRESS_BYTES { "" } else { address })).join(",")
}

impl Sockets {
    pub(super) fn keep_addresses(&mut self, endpoint: &Endpoint) {
        let Endpoint { key, address } = endpoint;
        if self.instances.known.get(key).is_none_or(|known| known.configured != *address) {
            self.set_addresses(*key, address.clone(), String::new());
        }
    }

    fn set_addresses(&mut self, key: PublicKey, configured: String, learned: String) {
        let all = merge([&configured, &learned]);
        self.forget_addresses(key);
        if all.len() < 2 {
            let address = all.into_iter().next().unwrap_or(configured);
            return self.dialler.keep(self.now(), &Endpoint { key, address }, self.up.contains_key(&key));
        }
        let dialled = all.iter().position(|address| Some(address.as_str()) == self.dialler.address(key));
        self.instances
            .known
            .insert(key, Addresses { configured, learned, all, dialled: dialled.unwrap_or(0) });
        self.arrange(key);
    }

    pub(super) fn forget_addresses(&mut self, key: PublicKey) {
        let count = self.instances.known.remove(&key).map_or(0, |known| known.all.len());
        (0..count).for_each(|index| self.stop_watching(key.of_instance(index as u8)));
    }

    fn stop_watching(&mut self, name: PublicKey) {
        self.instances.dialler.forget(name);
        if let Some(conn) = self.instances.watches.remove(&name).and_then(|watch| watch.conn) {
            self.remove(conn, Fault::Dismissed);
        }
    }

    /// Dials one of the key's addresses, and watches the others. A key that has called needs no watching, since
    /// its successor will call too.
    pub(super) fn arrange(&mut self, key: PublicKey) {
        let Some(Addresses { all, dialled, .. }) = self.instances.known.get(&key) else { return };
        let (now, all, dialled) = (self.now(), all.clone(), *dialled);
        let origin = self.up.get(&key).map(|(conn, _)| self.slots[slot_of(*conn)].origin);
        for (index, address) in all.into_iter().enumerate() {
            let name = key.of_instance(index as u8);
            if index == dialled {
                self.stop_watching(name);
                self.dialler.keep(now, &Endpoint { key, address }, origin.is_some());
            } else if matches!(origin, Some(Origin::Caller(_))) {
                self.stop_watching(name);
            } else {
                self.instances.watches.entry(name).or_insert(Watch { key, index, conn: None });
                self.instances.dialler.keep(now, &Endpoint { key: name, address }, false);
            }
        }
    }

    /// Takes the addresses that a key names for itself, so that a standby can be added without telling its peers.
    pub(super) fn learn_addresses(&mut self, key: PublicKey, instance: Option<Instance>) {
        let known = self.instances.known.get(&key);
        let configured = known.map(|known| known.configured.as_str()).or(self.dialler.address(key));
        let learned = instance.map(|it| overlay(known.map_or("", |known| &known.learned), &it.addresses));
        let Some((configured, learned)) = configured.zip(learned) else { return self.arrange(key) };
        if known.is_none_or(|known| known.all != merge([configured, &learned])) {
            return self.set_addresses(key, configured.into(), learned);
        }
        self.instances.known.entry(key).and_modify(|known| known.learned = learned);
        self.arrange(key);
    }

    pub(super) fn dial_watches(&mut self, now: Time) {
        while let Some((name, address)) = self.instances.dialler.next_due(now) {
            let origin = Origin::Watch { name, key: self.instances.watches[&name].key };
            match self.connect(now, address, origin) {
                Ok(conn) => {
                    self.instances.dialler.dialling(name, conn);
                    self.instances.watches.entry(name).and_modify(|watch| watch.conn = Some(conn));
                }
                Err(fault) => self.instances.dialler.lost(now, name, &fault),
            }
        }
    }

    /// Takes what has come on a watch that this end dialled.
    pub(super) fn hear_watched(
        &mut self,
        now: Time,
        conn: Conn,
        name: PublicKey,
        frames: &Arrivals,
    ) -> Result<(), Fault> {
        let slot = &mut self.slots[slot_of(conn)];
        if slot.stage == Stage::Handshaking {
            slot.stage = Stage::Greeted;
            self.send(conn, &self.greeting.to_watch(Capabilities::default()));
            return Ok(());
        }
        let Some(NetEvent::Frame(_, last)) = frames.iter().last() else { return Ok(()) };
        let greeting: Greeting = decode(last).map_err(|_| Fault::BadGreeting)?;
        if mem::replace(&mut slot.stage, Stage::Watch) != Stage::Watch {
            self.coming_up.remove(&(slot.deadline, conn));
            self.instances.dialler.up(now, name);
        }
        let Watch { key, index, .. } = self.instances.watches[&name];
        let current = self.up.get(&key);
        if greeting.is_from_standby()
            || current.is_some_and(|(_, current)| current.epoch() >= greeting.epoch())
        {
            return Ok(());
        }
        if !self.by_key.take(now, key) {
            return Err(Fault::Storm);
        }
        tracing::info!(?key, epoch = greeting.epoch(), "another instance serves: dialling it");
        if let Some(old) = current.map(|(conn, _)| *conn).or(self.dialler.attempt(key)) {
            self.remove(old, Fault::Superseded);
        }
        self.instances.known.entry(key).and_modify(|known| known.dialled = index);
        if greeting.is_watch() {
            self.promote(now, conn, name, key);
        } else {
            // The previous release takes no second greeting on a watch, and so is dialled afresh.
            self.arrange(key);
        }
        Ok(())
    }

    /// Makes a watch the call to its key, as if it had just finished its handshake.
    fn promote(&mut self, now: Time, conn: Conn, name: PublicKey, key: PublicKey) {
        self.instances.watches.remove(&name);
        self.arrange(key);
        self.dialler.dialling(key, conn);
        let slot = &mut self.slots[slot_of(conn)];
        (slot.origin, slot.key) = (Origin::Dialled(key), Some(key));
        (slot.stage, slot.deadline) = (Stage::Greeted, now + HANDSHAKE_TIMEOUT);
        self.coming_up.insert((slot.deadline, conn));
        self.greet(conn);
    }

    /// Takes a caller's watch. A process with no other instances has nothing more to say, and so keeps its watchers
    /// as it does unfinished handshakes.
    pub(super) fn accept_watch(&mut self, now: Time, conn: Conn) {
        let slot = &mut self.slots[slot_of(conn)];
        slot.stage = Stage::Watch;
        if let (Origin::Caller(from), Some(_)) = (slot.origin, self.greeting.instance()) {
            self.coming_up.remove(&(slot.deadline, conn));
            self.strangers.remove(conn);
            self.strangers.watchers.insert(conn, from.ip().into(), now);
        }
        self.greet_watcher(conn);
    }

    fn greet_watcher(&mut self, conn: Conn) {
        self.send(conn, &self.greeting.to_watch(self.greeting.capabilities.clone()));
    }

    pub(super) fn announce_instance(&mut self, instance: &Instance) {
        let mut capabilities = self.greeting.capabilities.clone();
        capabilities.extensions.insert(INSTANCE, encode(instance));
        self.advertise(capabilities);
        let watchers: Vec<_> = self.strangers.watchers.ids().collect();
        watchers.into_iter().for_each(|conn| self.greet_watcher(conn));
    }

    /// The name under which the logic knows a caller.
    pub(super) fn name_of(&self, key: PublicKey, greeting: &Greeting) -> PublicKey {
        let instance = greeting.instance().filter(|_| self.instances.are_told_apart);
        instance.map_or(key, |instance| key.of_instance(instance.number))
    }
}
