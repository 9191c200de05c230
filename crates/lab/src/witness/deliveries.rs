//! What the wire has brought to the addresses that a world has asked about.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};
use tallow_engine::frame::{Bundle, Frame, Timing};
use tallow_ilp::Code;
use tallow_money::{Amount, Method, Total};

use super::arrivals::Conditions;
use super::record::Key;

/// A node's answers about a bundle that it does not know: with whole books, and without.
const NEVER_ARRIVED: [Code; 2] = [Code::T01_PEER_UNREACHABLE, Code::R00_TRANSFER_TIMED_OUT];

/// Whether a packet may have arrived in spite of this Reject.
pub fn leaves_open(code: Code) -> bool {
    matches!(code, Code::R00_TRANSFER_TIMED_OUT | Code::T00_INTERNAL_ERROR)
}

#[derive(Default)]
pub struct Deliveries {
    watched: BTreeSet<String>,
    /// Those that the node has not rejected.
    packets: BTreeMap<Key, Packet>,
    /// By destination: the conditions of all that the node was sent, whatever it answered.
    had: BTreeMap<String, BTreeSet<[u8; 32]>>,
    /// How often a hostile peer has sent each condition under an id for which the node need have had no answer.
    sent_anew: BTreeMap<[u8; 32], usize>,
    known: FxHashSet<Key>,
    /// What it sent, and whether it has surely charged a customer for a Fulfill.
    sent: FxHashMap<Conditions, bool>,
    /// Those of its customers' packets that it was told had not arrived.
    refused: FxHashSet<Conditions>,
    /// The conditions that it has rejected, or has passed on as a hostile hop.
    dealt_with: BTreeSet<[u8; 32]>,
    /// Those of them that it has sent after that, as a hostile hop.
    replayed: BTreeSet<[u8; 32]>,
    /// A fulfilled and forgotten packet that is coming again, and what its lane had earned before.
    replay: Option<(Key, Total)>,
}

struct Packet {
    destination: String,
    condition: [u8; 32],
    method: Method,
    amount: Amount,
    is_fulfilled: bool,
    /// Its sender has had the node forget the answer too soon.
    is_forgotten: bool,
    /// The same, until the packet is next charged for.
    may_be_recharged: bool,
    /// It has then asked for that answer, so the node may say that the packet never arrived.
    is_asked_again: bool,
    /// How often its sender has paid for it again, after having the node forget a Fulfill.
    repaid: usize,
    /// The same, by its lane's `earned`. That also shows one whose link closed before the Fulfill could leave.
    recharged: usize,
}

impl Deliveries {
    pub fn watch(&mut self, destination: &str) {
        self.watched.insert(destination.into());
    }

    pub fn has_had_any(&self, destination: &str) -> bool {
        self.had.contains_key(destination)
    }

    pub fn has_had(&self, destination: &str, condition: [u8; 32]) -> bool {
        self.had.get(destination).is_some_and(|all| all.contains(&condition))
    }

    pub fn has_paid(&self, condition: [u8; 32]) -> bool {
        self.sent.get(&Conditions::of_packet(condition)) == Some(&true)
    }

    pub fn times_sent_anew(&self, condition: [u8; 32]) -> usize {
        self.sent_anew.get(&condition).copied().unwrap_or(0)
    }

    pub fn has_replayed(&self, condition: [u8; 32]) -> bool {
        self.replayed.contains(&condition)
    }

    pub fn was_refused(&self, condition: [u8; 32]) -> bool {
        self.refused.contains(&Conditions::of_packet(condition))
    }

    /// By condition, so a packet counts once, however often it came.
    pub fn most_brought(
        &self,
        destination: &str,
        worth: impl Fn(Method, Total) -> Total,
    ) -> BTreeMap<[u8; 32], Total> {
        let mut amounts = BTreeMap::<_, Total>::new();
        for packet in self.packets.values().filter(|it| it.destination == destination) {
            let amount = amounts.entry(packet.condition).or_default();
            *amount = worth(packet.method, packet.amount.total()).max(*amount);
        }
        amounts
    }

    pub(super) fn send(&mut self, bundle: &Bundle<'_>) {
        if self.watched.contains(bundle.destination) {
            self.sent.entry(Conditions::of(bundle)).or_default();
        }
    }

    /// It sends floods, so a frame is read only if it may hold a packet that it has had.
    pub(super) fn send_as_hostile(&mut self, frame: &[u8]) {
        if !self.had.is_empty()
            && let Ok(Some(Frame::Prepare(bundle))) = Frame::read(frame)
            && let [part] = &bundle.parts[..]
            && bundle.timing != Timing::Resent
            && self.has_had(bundle.destination, part.condition)
            && !self.dealt_with.insert(part.condition)
        {
            self.replayed.insert(part.condition);
        }
    }

    pub(super) fn pay(&mut self, flights: impl Iterator<Item = Conditions>) {
        if !self.sent.is_empty() {
            flights.for_each(|it| _ = self.sent.entry(it).and_modify(|is_paid| *is_paid = true));
        }
    }

    pub(super) fn hear_refusal(&mut self, flight: Conditions, code: Code) {
        if !leaves_open(code) && self.sent.contains_key(&flight) {
            self.refused.insert(flight);
        }
    }

    pub(super) fn receive(&mut self, key: Key, bundle: &Bundle<'_>, is_honest: bool) {
        if let [part] = &bundle.parts[..]
            && self.watched.contains(bundle.destination)
        {
            self.had.entry(bundle.destination.into()).or_default().insert(part.condition);
            if !is_honest && self.known.insert(key) {
                *self.sent_anew.entry(part.condition).or_default() += 1;
            }
            let (destination, condition, amount) = (bundle.destination.into(), part.condition, part.amount);
            let new = Packet {
                destination,
                condition,
                method: bundle.method,
                amount,
                is_fulfilled: false,
                is_forgotten: false,
                may_be_recharged: false,
                is_asked_again: false,
                repaid: 0,
                recharged: 0,
            };
            let packet = self.packets.entry(key).or_insert(new);
            if !packet.is_fulfilled {
                packet.amount = packet.amount.max(amount);
            }
            self.replay = (packet.is_fulfilled && packet.may_be_recharged).then_some((key, Total::ZERO));
        }
    }

    /// The node is about to deal with what it has just been sent. `earned` gives a lane's counter.
    pub(super) fn hand(&mut self, earned: impl Fn(usize, Method) -> Total) {
        if let Some((key, before)) = &mut self.replay {
            *before = self.packets.get(key).map_or(Total::ZERO, |it| earned(key.peer, it.method));
        }
    }

    pub(super) fn handled(&mut self, earned: impl Fn(usize, Method) -> Total) {
        let Some((key, before)) = self.replay.take() else { return };
        self.packets.entry(key).and_modify(|it| {
            let is_charged = earned(key.peer, it.method) == before + it.amount.total();
            it.recharged += usize::from(is_charged && std::mem::take(&mut it.may_be_recharged));
        });
    }

    pub(super) fn fulfil(&mut self, key: Key) {
        if let Some(packet) = self.packets.get_mut(&key) {
            packet.repaid += usize::from(packet.is_fulfilled && std::mem::take(&mut packet.is_forgotten));
            packet.is_fulfilled = true;
        }
    }

    /// The packets that the node has fulfilled anew, since their sender had it forget the first time.
    pub fn repaid(&self, destination: &str, method: Method) -> Vec<Total> {
        let own = self.packets.values().filter(|it| it.destination == destination && it.method == method);
        own.flat_map(|it| std::iter::repeat_n(it.amount.total(), it.repaid.max(it.recharged))).collect()
    }

    pub(super) fn forget(&mut self, key: Key) {
        self.known.remove(&key);
        self.packets.entry(key).and_modify(|it| (it.is_forgotten, it.may_be_recharged) = (true, true));
    }

    pub(super) fn ask(&mut self, key: Key) {
        self.packets.entry(key).and_modify(|packet| packet.is_asked_again = packet.is_forgotten);
    }

    pub(super) fn reject(&mut self, key: Key, code: Code) {
        self.dealt_with.extend(self.packets.get(&key).map(|it| it.condition));
        let is_unknown = |packet: &Packet| packet.is_asked_again && NEVER_ARRIVED.contains(&code);
        if self.packets.get(&key).is_some_and(|packet| !packet.is_fulfilled && !is_unknown(packet)) {
            self.packets.remove(&key);
        }
    }
}
