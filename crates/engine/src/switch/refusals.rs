//! The paths that have given an account's packets only temporary Rejects since they last delivered.
//!
//! A Reject does not say which lane was at fault, and its distance is hearsay. So the whole path is remembered, and only
//! for that destination, whose receiver may itself be the cause.

use std::collections::BTreeMap;

use tallow_ilp::Code;
use tallow_money::Name;
use tallow_wire::{NodeId, Time, sha256};

use super::Flight;
use super::exits::{AVOIDED_FOR, is_about_packet, nodes};
use crate::frame::Rejection;
use crate::routes::Path;
use crate::types::upstream::Upstream;

const MAX_DESTINATIONS: usize = 4_096;

/// An account, and the hash of a destination.
type Key = (Name, [u8; 32]);

#[derive(Debug, Default)]
pub(super) struct Refusals(BTreeMap<Key, BTreeMap<Vec<NodeId>, Spell>>);

/// From the first of a path's Rejects to the latest.
#[derive(Clone, Copy, Debug)]
struct Spell {
    first: Time,
    last: Time,
}

impl Spell {
    /// For as long again as it has been refusing, so a moment's crowding turns nobody away.
    fn lasts(self, now: Time) -> bool {
        now < self.last + self.last.since(self.first).min(AVOIDED_FOR)
    }
}

fn key(account: Name, destination: &str) -> Key {
    (account, sha256(destination.as_bytes()))
}

impl Flight {
    fn key_and_path(&self) -> Option<(Key, &Path)> {
        let Upstream::Client { account, .. } = self.passage.upstream else { return None };
        self.path.as_ref().map(|path| (key(account, self.bundle().destination), path))
    }
}

impl Refusals {
    pub fn note_reject(&mut self, now: Time, flight: &Flight, rejection: &Rejection) {
        let (code, distance) = (rejection.reject.code, rejection.distance);
        let is_about_packet = is_about_packet(code);
        let counts = distance > 0 && (code.is_temporary() || is_about_packet);
        let Some((key, path)) = flight.key_and_path().filter(|_| counts) else { return };
        // A way round that cannot carry the packet is no better than the path that it replaces.
        if is_about_packet && !self.0.get(&key).is_some_and(|it| it.values().any(|spell| spell.lasts(now))) {
            return;
        }
        // A direct peer has no relay to go round, but it may not see the credit on this lane.
        if path.steps.len() <= 1 && (code, distance) != (Code::T04_INSUFFICIENT_LIQUIDITY, 1) {
            return;
        }
        if self.0.len() >= MAX_DESTINATIONS {
            self.0.clear();
        }
        let spells = self.0.entry(key).or_default();
        spells.retain(|_, spell| now < spell.last + AVOIDED_FOR * 2);
        spells.entry(nodes(path)).or_insert(Spell { first: now, last: now }).last = now;
    }

    /// If a path that was refusing delivers, the cause may have lain at the far end, where all the paths meet.
    pub fn note_fulfill(&mut self, flight: &Flight) {
        if !self.0.is_empty()
            && let Some((key, path)) = flight.key_and_path()
            && self.spell(key, path).is_some()
        {
            self.0.remove(&key);
        }
    }

    pub fn avoids(&self, now: Time, (account, destination): (Name, &str), path: &Path) -> bool {
        !self.0.is_empty()
            && self.spell(key(account, destination), path).is_some_and(|spell| spell.lasts(now))
    }

    fn spell(&self, key: Key, path: &Path) -> Option<Spell> {
        self.0.get(&key)?.get(&nodes(path)).copied()
    }
}
