//! What the wire has brought to the addresses that a world has asked about.

use std::collections::{BTreeMap, BTreeSet};

use tallow_engine::frame::Bundle;
use tallow_ilp::Code;
use tallow_money::{Amount, Method, Total};

use super::record::Key;

/// A node's answers about a bundle that it does not know: with whole books, and without.
const NEVER_ARRIVED: [Code; 2] = [Code::T01_PEER_UNREACHABLE, Code::R00_TRANSFER_TIMED_OUT];

#[derive(Default)]
pub struct Deliveries {
    watched: BTreeSet<String>,
    /// Those that the node has not rejected.
    packets: BTreeMap<Key, Packet>,
}

struct Packet {
    destination: String,
    condition: [u8; 32],
    method: Method,
    amount: Amount,
    is_fulfilled: bool,
    /// Its sender has had the node forget the answer too soon.
    is_forgotten: bool,
    /// It has then asked for that answer, so the node may say that the packet never arrived.
    is_asked_again: bool,
}

impl Deliveries {
    pub fn watch(&mut self, destination: &str) {
        self.watched.insert(destination.into());
    }

    /// A packet counts once, however often it came.
    pub fn most_brought(&self, destination: &str, worth: impl Fn(Method, Total) -> Total) -> Total {
        let mut amounts = BTreeMap::<_, Total>::new();
        for packet in self.packets.values().filter(|it| it.destination == destination) {
            let amount = amounts.entry(packet.condition).or_default();
            *amount = worth(packet.method, packet.amount.total()).max(*amount);
        }
        amounts.into_values().sum()
    }

    pub(super) fn receive(&mut self, key: Key, bundle: &Bundle<'_>) {
        if let [part] = &bundle.parts[..]
            && self.watched.contains(bundle.destination)
        {
            let (destination, condition, amount) = (bundle.destination.into(), part.condition, part.amount);
            let new = Packet {
                destination,
                condition,
                method: bundle.method,
                amount,
                is_fulfilled: false,
                is_forgotten: false,
                is_asked_again: false,
            };
            let packet = self.packets.entry(key).or_insert(new);
            if !packet.is_fulfilled {
                packet.amount = packet.amount.max(amount);
            }
        }
    }

    pub(super) fn fulfil(&mut self, key: Key) {
        self.packets.entry(key).and_modify(|packet| packet.is_fulfilled = true);
    }

    pub(super) fn forget(&mut self, key: Key) {
        self.packets.entry(key).and_modify(|packet| packet.is_forgotten = true);
    }

    pub(super) fn ask(&mut self, key: Key) {
        self.packets.entry(key).and_modify(|packet| packet.is_asked_again = packet.is_forgotten);
    }

    pub(super) fn reject(&mut self, key: Key, code: Code) {
        let is_unknown = |packet: &Packet| packet.is_asked_again && NEVER_ARRIVED.contains(&code);
        if self.packets.get(&key).is_some_and(|packet| !packet.is_fulfilled && !is_unknown(packet)) {
            self.packets.remove(&key);
        }
    }
}
