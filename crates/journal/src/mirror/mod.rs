//! Keeps other processes' journals, which it cannot read, with one sync for all.

mod client;
mod space;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tallow_wire::{Conn, NetEvent, PublicKey, Time};

use crate::failure::Failure;
use crate::store::Store;
use crate::{Io, Service, Sizes};
use client::Client;
use space::Space;

pub struct Mirror {
    sizes: Sizes,
    allowed: BTreeSet<PublicKey>,
    store: Option<Store>,
    space: Space,
    clients: BTreeMap<PublicKey, Client>,
    keys: BTreeMap<Conn, PublicKey>,
    /// The clients with something to be told or to wait for, so that a round costs nothing for the idle ones.
    owed: BTreeSet<PublicKey>,
    halted: Option<String>,
}

impl Mirror {
    /// Serves only the journals of `clients`.
    pub fn new(clients: impl IntoIterator<Item = PublicKey>, sizes: Sizes) -> Self {
        let allowed: BTreeSet<_> = clients.into_iter().collect();
        let (space, (clients, keys, owed)) = (Space::new(allowed.len()), Default::default());
        Self { sizes, allowed, store: None, space, clients, keys, owed, halted: None }
    }

    /// Refuses logs before they would exhaust this much memory.
    pub fn with_memory(mut self, bytes: u64) -> Self {
        self.space.memory_bytes = bytes;
        self
    }

    /// A journal that is no longer listed stays on the disk.
    pub fn set_clients(&mut self, io: &mut Io<'_>, clients: impl IntoIterator<Item = PublicKey>) {
        self.allowed = clients.into_iter().collect();
        self.space.journals = self.allowed.len();
        for (_, client) in self.clients.extract_if(.., |key, _| !self.allowed.contains(key)) {
            io.net.close(client.conn());
        }
    }

    fn on_up(&mut self, io: &mut Io<'_>, conn: Conn, key: PublicKey) {
        if !self.allowed.contains(&key) {
            tracing::warn!(%key, "refused a process that is not among this mirror's clients");
            return io.net.close(conn);
        }
        self.keys.insert(conn, key);
        self.clients.insert(key, Client::new(key, conn));
    }

    fn on_frame(&mut self, io: &mut Io<'_>, conn: Conn, frame: &[u8]) {
        let client = self.keys.get(&conn).and_then(|key| self.clients.get_mut(key));
        let (Some(client), Some(store)) = (client, &mut self.store) else { return };
        let key = client.key;
        self.owed.insert(key);
        if let Err(error) = client.on_frame(io, store, &mut self.space, frame) {
            tracing::warn!(%key, %error, "closed a client's connection");
            self.clients.remove(&key);
            io.net.close(conn);
        }
    }

    fn round(&mut self, io: &mut Io<'_>) -> Result<(), Failure> {
        let Some(store) = &mut self.store else { return Ok(()) };
        let completed = store.complete(io.disk)?;
        for key in completed.advanced {
            if let Some(client) = self.clients.get_mut(&key) {
                client.report_due = true;
                self.owed.insert(key);
            }
        }
        for (key, failure) in completed.failed {
            if let Some(client) = self.clients.get_mut(&key) {
                client.refuse_after(io.now.time, &failure);
                self.owed.insert(key);
            }
        }
        store.flush(io.disk);
        self.owed.retain(|key| {
            let Some(client) = self.clients.get_mut(key) else { return false };
            if client.may_try_again(io, store, &mut self.space) {
                // A new connection learns what is here, and sends the rest.
                io.net.close(client.conn());
                self.clients.remove(key);
                return false;
            }
            client.answer(io, store);
            client.deadline().is_some()
        });
        Ok(())
    }
}

impl Service for Mirror {
    fn start(&mut self, io: &mut Io<'_>) {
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
        match event {
            NetEvent::Up(conn, key) => self.on_up(io, conn, key),
            NetEvent::Frame(conn, frame) => self.on_frame(io, conn, frame),
            NetEvent::Down(conn) => drop(self.keys.remove(&conn).map(|key| self.clients.remove(&key))),
        }
    }

    fn end_round(&mut self, io: &mut Io<'_>) {
        if self.halted.is_none() {
            self.halted = self.round(io).err().map(|failure| failure.to_string());
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.owed.iter().filter_map(|key| self.clients.get(key)?.deadline()).min()
    }

    fn is_ready(&self) -> bool {
        self.store.is_some() && self.halted.is_none()
    }

    fn halted(&self) -> Option<&str> {
        self.halted.as_deref()
    }
}
