//! Carries the commits of the processes on this machine to their mirrors, in one stream for each mirror.
//!
//! A write between machines costs far more than its bytes. With a gateway, a hundred journals share each write, and a
//! process is woken once for all its mirrors' answers. Nothing is kept or sent again here: a process that misses an
//! answer uses its own connection.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tallow_wire::{Conn, Endpoint, Network, PublicKey, Time};

use crate::parcel::{Head, Parcel};

/// One mirror's answer waits this long for the others'.
const HOLD: Duration = Duration::from_millis(10);
/// A heartbeat waits this long for a write to its mirror that it can share.
const HEARTBEATS_GATHER: Duration = Duration::from_millis(20);
/// Parcels are dropped for a connection that is further behind.
const MAX_UNSENT_BYTES: usize = 1 << 20;
/// Three mirrors, and one that replaces another.
const MAX_LEGS: usize = 4;

/// Whose commits a mirror carries, and to whom.
#[derive(Clone, Debug, Default)]
pub struct GatewaySettings {
    /// The processes that use this mirror as their gateway.
    pub users: Vec<PublicKey>,
    /// The mirrors that it carries commits to, and those that carry commits to it.
    pub partners: Vec<Endpoint>,
}

#[derive(Default)]
pub struct Gateway {
    allowed: BTreeSet<PublicKey>,
    partners: BTreeMap<PublicKey, Option<Conn>>,
    /// By [`PublicKey::of_instance`].
    users: BTreeMap<PublicKey, User>,
    names: BTreeMap<Conn, PublicKey>,
    /// In order of time. An entry is spent if its user's answers have left since.
    holds: VecDeque<(Time, PublicKey)>,
    /// For each mirror's connection, with when they leave.
    heartbeats: BTreeMap<Conn, (Time, Vec<Vec<u8>>)>,
}

struct User {
    conn: Conn,
    legs: Vec<Leg>,
    release_at: Option<Time>,
}

/// A user's way to one mirror.
struct Leg {
    mirror: PublicKey,
    carried: u64,
    acknowledged: u64,
    held: Option<Vec<u8>>,
}

impl User {
    /// Whether a mirror has yet to answer for what the others have.
    fn lacks_an_answer(&self) -> bool {
        let held = self.legs.iter().filter(|leg| leg.held.is_some()).map(|leg| leg.acknowledged).min();
        let lags = |leg: &Leg| leg.acknowledged < leg.carried.min(held.unwrap_or(0));
        self.legs.iter().any(|leg| leg.held.is_none() && lags(leg))
    }

    fn release(&mut self, net: &mut dyn Network) {
        self.release_at = None;
        for frame in self.legs.iter_mut().filter_map(|leg| leg.held.take()) {
            net.send(self.conn, &frame);
        }
    }
}

impl Gateway {
    /// Keeps the connections of those who stay.
    pub fn set(&mut self, net: &mut dyn Network, settings: &GatewaySettings) {
        self.allowed = settings.users.iter().copied().collect();
        let mut old = std::mem::take(&mut self.partners);
        for partner in &settings.partners {
            net.keep(partner);
            self.partners.entry(partner.key).or_insert_with(|| old.remove(&partner.key).flatten());
        }
        for (key, conn) in old {
            net.forget(key);
            conn.into_iter().for_each(|conn| net.close(conn));
        }
        let is_gone = |name: &PublicKey, _: &mut User| self.allowed.range(name.instances()).next().is_none();
        self.users.extract_if(.., is_gone).for_each(|(_, user)| net.close(user.conn));
    }

    /// Returns false for a key that is neither a user nor a partner.
    pub fn on_up(&mut self, conn: Conn, name: PublicKey) -> bool {
        if let Some(partner) = self.partners.get_mut(&name) {
            *partner = Some(conn);
        } else if self.allowed.range(name.instances()).next().is_some() {
            self.users.insert(name, User { conn, legs: Vec::new(), release_at: None });
        } else {
            return false;
        }
        self.names.insert(conn, name);
        true
    }

    pub fn on_down(&mut self, conn: Conn) {
        if let Some(name) = self.names.remove(&conn) {
            self.users.remove(&name);
            self.partners.entry(name).and_modify(|partner| *partner = None);
        }
    }

    /// Returns a parcel that a partner has brought for this mirror's own store.
    pub fn on_frame<'a>(
        &mut self,
        now: Time,
        net: &mut dyn Network,
        conn: Conn,
        frame: &'a [u8],
    ) -> Option<Parcel<'a>> {
        let (from, parcel) = (*self.names.get(&conn)?, Parcel::read(frame)?);
        match (self.partners.contains_key(&from), parcel.head()?) {
            (true, Head::Append { .. }) => return Some(parcel),
            (true, Head::Ack { tip }) => self.carry_back(now, net, from, parcel, tip),
            (false, Head::Append { tip }) => self.carry_out(now, net, from, parcel, tip),
            (false, Head::Ack { .. }) => None,
        };
        None
    }

    fn carry_out(
        &mut self,
        now: Time,
        net: &mut dyn Network,
        name: PublicKey,
        mut parcel: Parcel<'_>,
        tip: u64,
    ) -> Option<()> {
        let mirror = std::mem::replace(&mut parcel.party, name);
        let conn = (*self.partners.get(&mirror)?).filter(|conn| net.unsent(*conn) <= MAX_UNSENT_BYTES)?;
        if parcel.is_heartbeat() {
            self.heartbeats
                .entry(conn)
                .or_insert((now + HEARTBEATS_GATHER, Vec::new()))
                .1
                .push(parcel.to_bytes());
            return Some(());
        }
        self.heartbeats.entry(conn).and_modify(|(leave_at, _)| *leave_at = now);
        let legs = &mut self.users.get_mut(&name)?.legs;
        match legs.iter().position(|leg| leg.mirror == mirror) {
            Some(index) => legs[index].carried = tip,
            None => {
                legs.drain(..(legs.len() + 1).saturating_sub(MAX_LEGS));
                legs.push(Leg { mirror, carried: tip, acknowledged: 0, held: None });
            }
        }
        parcel.forward(net, conn);
        Some(())
    }

    fn carry_back(
        &mut self,
        now: Time,
        net: &mut dyn Network,
        mirror: PublicKey,
        mut parcel: Parcel<'_>,
        tip: u64,
    ) -> Option<()> {
        let name = std::mem::replace(&mut parcel.party, mirror);
        let user = self.users.get_mut(&name)?;
        let leg = user.legs.iter_mut().find(|leg| leg.mirror == mirror)?;
        (leg.acknowledged, leg.held) = (tip, Some(parcel.to_bytes()));
        if !user.lacks_an_answer() {
            user.release(net);
        } else if user.release_at.is_none() {
            self.holds.push_back((*user.release_at.insert(now + HOLD), name));
        }
        Some(())
    }

    pub fn end_round(&mut self, now: Time, net: &mut dyn Network) {
        for (conn, (_, frames)) in self.heartbeats.extract_if(.., |_, (leave_at, _)| now >= *leave_at) {
            frames.iter().for_each(|frame| net.send(conn, frame));
        }
        while let Some(&(at, name)) = self.holds.front() {
            match self.users.get_mut(&name).filter(|user| user.release_at == Some(at)) {
                Some(_) if now < at => break,
                Some(user) => {
                    // Or a mirror that has gone would hold up every later answer.
                    user.legs.iter_mut().for_each(|leg| leg.carried = leg.acknowledged);
                    user.release(net);
                }
                None => {}
            }
            self.holds.pop_front();
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.heartbeats.values().map(|(at, _)| *at).chain(self.holds.front().map(|(at, _)| *at)).min()
    }
}
