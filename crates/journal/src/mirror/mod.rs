//! Keeps other processes' journals, which it cannot read, with one sync for all.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use tallow_wire::{Conn, Malformed, NetEvent, PublicKey, Time};

use crate::channel::{Channel, LARGEST_MESSAGE_BYTES};
use crate::failure::Failure;
use crate::log::{Epoch, Tail, total_bytes};
use crate::protocol::{ARCHIVE_PIECE_BYTES, Reply, Report, Request, Source};
use crate::store::{Replica, Store, read_archive};
use crate::{Io, Service, Sizes};

pub struct Mirror {
    sizes: Sizes,
    allowed: BTreeSet<PublicKey>,
    store: Option<Store>,
    clients: BTreeMap<PublicKey, Client>,
    keys: BTreeMap<Conn, PublicKey>,
    /// The clients with something to be told, so that a round costs nothing for the idle ones.
    owed: BTreeSet<PublicKey>,
    halted: Option<String>,
}

struct Client {
    key: PublicKey,
    channel: Channel,
    epoch: Option<Epoch>,
    token: u64,
    report_due: bool,
}

enum Fault {
    Client(Malformed),
    Own(Failure),
}

fn refuse<T>(why: &str) -> Result<T, Fault> {
    Err(Fault::Client(Malformed(why.into())))
}

impl Mirror {
    /// Serves only the journals of `clients`.
    pub fn new(clients: impl IntoIterator<Item = PublicKey>, sizes: Sizes) -> Self {
        let allowed = clients.into_iter().collect();
        let (clients, keys, owed) = Default::default();
        Self { sizes, allowed, store: None, clients, keys, owed, halted: None }
    }

    /// A journal that is no longer listed stays on the disk.
    pub fn set_clients(&mut self, io: &mut Io<'_>, clients: impl IntoIterator<Item = PublicKey>) {
        self.allowed = clients.into_iter().collect();
        for (_, client) in self.clients.extract_if(.., |key, _| !self.allowed.contains(key)) {
            io.net.close(client.channel.conn);
        }
    }

    fn on_up(&mut self, io: &mut Io<'_>, conn: Conn, key: PublicKey) {
        if !self.allowed.contains(&key) {
            tracing::warn!(%key, "refused a process that is not among this mirror's clients");
            return io.net.close(conn);
        }
        self.keys.insert(conn, key);
        let client = Client { key, channel: Channel::new(conn), epoch: None, token: 0, report_due: false };
        self.clients.insert(key, client);
    }

    fn on_frame(&mut self, io: &mut Io<'_>, conn: Conn, frame: &[u8]) {
        let client = self.keys.get(&conn).and_then(|key| self.clients.get_mut(key));
        let (Some(client), Some(store)) = (client, &mut self.store) else { return };
        let key = client.key;
        self.owed.insert(key);
        match client.on_frame(io, store, frame) {
            Ok(()) => {}
            Err(Fault::Own(failure)) => self.halted = Some(failure.to_string()),
            Err(Fault::Client(error)) => {
                tracing::warn!(%key, %error, "closed a client's connection");
                self.clients.remove(&key);
                io.net.close(conn);
            }
        }
    }

    fn round(&mut self, io: &mut Io<'_>) -> Result<(), Failure> {
        let Some(store) = &mut self.store else { return Ok(()) };
        for key in store.complete(io.disk)? {
            if let Some(client) = self.clients.get_mut(&key) {
                client.report_due = true;
                self.owed.insert(key);
            }
        }
        store.flush(io.disk);
        self.owed.retain(|key| self.clients.get_mut(key).is_some_and(|client| client.answer(io, store)));
        Ok(())
    }
}

impl Client {
    fn on_frame(&mut self, io: &mut Io<'_>, store: &mut Store, frame: &[u8]) -> Result<(), Fault> {
        let Some(request) = self.channel.receive(frame).map_err(Fault::Client)? else { return Ok(()) };
        let promised = self.promised(store);
        match request {
            Request::Ask { token } => (self.token, self.report_due) = (token, true),
            Request::Claim(epoch) => {
                self.epoch = Some(epoch);
                if epoch > promised {
                    store.change(self.key).promised = epoch;
                } else {
                    self.report_due = true;
                }
            }
            // The report tells a fenced process so.
            _ if self.epoch != Some(promised) => self.report_due = true,
            Request::Extend(tail) => extend(store.change(self.key), tail)?,
            Request::WriteArchive { offset, source } => self.write_archive(io, store, offset, source)?,
            Request::ReadLog | Request::ReadArchive { .. } if self.channel.backlog() > 0 => {
                return refuse("a read before the last was answered");
            }
            Request::ReadLog => match store.replica(self.key).and_then(Replica::log) {
                Some(log) => self.channel.queue(&Reply::Log(Cow::Borrowed(log))),
                None => return refuse("a read of a log that is not here"),
            },
            Request::ReadArchive { offset } => {
                let end = store.durable(self.key).archived.min(offset.saturating_add(ARCHIVE_PIECE_BYTES));
                let bytes = read_archive(io.disk, self.key, offset.min(end)..end).map_err(Fault::Own)?;
                self.channel.queue(&Reply::Archive { offset, bytes: bytes.into() });
            }
        }
        Ok(())
    }

    fn write_archive(
        &self,
        io: &mut Io<'_>,
        store: &mut Store,
        offset: u64,
        source: Source,
    ) -> Result<(), Fault> {
        if offset > store.durable(self.key).archived {
            return refuse("a gap in the archive");
        }
        let bytes = match (source, store.replica(self.key).and_then(Replica::log)) {
            (Source::Bytes(bytes), _) => Some(bytes.into_vec()),
            (Source::Groups { skip, length }, log) => {
                log.map(|log| log.read_groups(skip, length)).filter(|bytes| bytes.len() == length)
            }
        };
        let Some(bytes) = bytes else { return refuse("groups that are not in the log") };
        store.write_archive(io.disk, self.key, offset, bytes);
        Ok(())
    }

    fn promised(&self, store: &Store) -> Epoch {
        store.replica(self.key).map(|replica| replica.promised).unwrap_or_default()
    }

    /// Returns whether something is still owed.
    fn answer(&mut self, io: &mut Io<'_>, store: &Store) -> bool {
        if self.report_due && self.channel.backlog() == 0 {
            self.report_due = false;
            let report =
                Report { token: self.token, claimed: self.promised(store), durable: store.durable(self.key) };
            self.channel.queue(&Reply::Report(report));
        }
        self.channel.send(io.now.time, io.net);
        self.report_due || self.channel.backlog() > 0
    }
}

fn extend(replica: &mut Replica, tail: Tail<'_>) -> Result<(), Fault> {
    if tail.epoch != replica.promised {
        return refuse("a log of another epoch");
    }
    if !tail.is_whole() && !replica.log().is_some_and(|log| log.reaches(tail.epoch, tail.after)) {
        return refuse("a gap in the log");
    }
    if !tail.is_whole() && replica.log_bytes() + total_bytes(&tail.batches) > LARGEST_MESSAGE_BYTES {
        return refuse("a log that is too long");
    }
    replica.extend(tail);
    Ok(())
}

impl Service for Mirror {
    fn start(&mut self, io: &mut Io<'_>) {
        match Store::open(io.disk, self.sizes) {
            Ok(store) => {
                if store.was_damaged {
                    tracing::warn!("the disk is damaged: starting empty, for the clients to fill again");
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
        // A client without a backlog is owed only a report, which can go at once.
        let clients = self.owed.iter().filter_map(|key| self.clients.get(key));
        clients.map(|client| client.channel.deadline().unwrap_or(Time(0))).min()
    }

    fn is_ready(&self) -> bool {
        self.store.is_some() && self.halted.is_none()
    }

    fn halted(&self) -> Option<&str> {
        self.halted.as_deref()
    }
}

#[cfg(test)]
mod tests;
