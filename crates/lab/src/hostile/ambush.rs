//! `jam`, `squeeze`, `dust` and `queue-ahead`: bundles sent across an honest lane to an accomplice on its far side.
//! `pump-and-capture` sends its own the same way, to a peer and straight back.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::frame::{self, Bundle, BundleId, Frame, Hop, Proof, Timing};
use tallow_engine::{Address, MARGIN};
use tallow_money::{Amount, Method};
use tallow_wire::{Conn, NetEvent, PublicKey, Time, WallTime, decode, encode, sha256};

use super::peers::Peers;
use super::victims::{Victim, victims};
use super::{Cue, Part};
use crate::layer::{Layer, Verdict, Wire};
use crate::plan::{Plan, customer};
use crate::scenario::Act;

const ACCOMPLICE: &str = "g.accomplice";
const MAX_TARGETS: usize = 8;
const VOLLEY_GAP: Duration = Duration::from_millis(100);
/// A squeezing accomplice answers up to this long before its deadline.
const LAST_INSTANT: Duration = Duration::from_millis(4);
/// What `queue-ahead` puts on the honest line before a Fulfill: most of a second at 8 Mbit/s.
const QUEUED_BUNDLES: u64 = 24;
const QUEUED_BYTES: usize = 32_000;
const QUEUE_GAP: Duration = Duration::from_secs(1);
/// Its accomplice fulfils this long before the deadline, so that the honest hop counts it.
const QUEUE_LEAD: Duration = Duration::from_millis(100);

/// An honest lane, and the way round it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ambush {
    pub(super) act: Act,
    /// The peer that pays on the honest lane.
    pub(super) victim: PublicKey,
    method: Method,
    /// The lane's payee, and then the accomplice.
    route: Vec<Hop>,
    /// The victim's address, if the act is aimed at its client or its accomplice must know it.
    destination: String,
    pub(super) largest_packet: Amount,
}

impl Ambush {
    pub(super) fn bundle<'a>(
        &'a self,
        id: BundleId,
        deadline: Time,
        parts: Vec<frame::Part<'a>>,
    ) -> Bundle<'a> {
        let (method, route, destination) = (self.method, self.route.clone(), &*self.destination);
        Bundle {
            id,
            deadline,
            timing: Timing::Durable,
            handover: Default::default(),
            method,
            route,
            destination,
            parts,
        }
    }
}

pub(super) fn preimage_of(act: Act) -> [u8; 32] {
    sha256(&encode(&act))
}

pub(super) fn fresh_id(act: Act, wall: WallTime, number: u64) -> BundleId {
    decode(&sha256(&encode(&(act, wall, number)))[..8]).expect("an id is 8 bytes")
}

/// Sends on its ambushes, and is the accomplice of every other node with the same act.
pub struct Ambusher {
    act: Act,
    cue: Cue,
    peers: Peers,
    ambushes: Vec<Ambush>,
    preimage: [u8; 32],
    /// Accomplices know their bundles by it.
    condition: [u8; 32],
    withheld: BTreeMap<(Time, Conn, BundleId), Vec<u8>>,
    /// For `queue-ahead`: when to fill the line from the peer on this connection to that address.
    queues: BTreeMap<Time, (Conn, Address)>,
    next_volley: Time,
    sent: u64,
}

/// Where `node` sends bundles of its own for this act.
pub fn ambushes(plan: &Plan, node: usize, act: Act) -> Vec<Ambush> {
    match act {
        Act::Jam | Act::Squeeze | Act::Dust | Act::ReuseId => {
            surrounded(plan, node, act).take(MAX_TARGETS).collect()
        }
        Act::QueueAhead => surrounded(plan, node, act).take(1).collect(),
        Act::RobClient => clients(plan, node).take(MAX_TARGETS).collect(),
        Act::PumpAndCapture => {
            let ambush = |Victim { key, method, largest_packet, .. }| {
                let method = plan.methods[method].name;
                let route = vec![Hop { node: plan.nodes[node].id, method, least: Amount::ZERO }];
                Ambush { act, victim: key, method, route, destination: ACCOMPLICE.into(), largest_packet }
            };
            victims(plan, node).into_iter().map(ambush).collect()
        }
        _ => Vec::new(),
    }
}

/// The ILP clients of `node`'s neighbours.
fn clients(plan: &Plan, node: usize) -> impl Iterator<Item = Ambush> {
    plan.nodes[node].lanes.iter().filter_map(move |&place| {
        let (lane, victim) = (&plan.lanes[place], plan.lanes[place].peer_of(node));
        plan.client_lanes(victim).find(|other| *other == place)?;
        let settings = plan.node_settings(victim, &|_| String::new(), "");
        let account = settings.accounts.get(&customer())?;
        Some(Ambush {
            act: Act::RobClient,
            victim: plan.nodes[victim].key,
            method: account.method,
            route: Vec::new(),
            destination: format!("{}.client", plan.address(victim)),
            largest_packet: plan.limits(lane, victim).largest_packet.min(account.largest_packet),
        })
    })
}

/// The honest lanes that `node` can surround, if need be as its own accomplice. The busiest come first.
fn surrounded(plan: &Plan, node: usize, act: Act) -> impl Iterator<Item = Ambush> {
    let performs = |node| plan.schedule.ever_performs(node, act);
    let lanes = |node: usize| {
        plan.nodes[node].lanes.iter().map(move |&lane| (&plan.lanes[lane], plan.lanes[lane].peer_of(node)))
    };
    let honest = |node| lanes(node).filter(|(_, peer)| !plan.schedule.is_hostile(*peer));
    let mut found = Vec::new();
    for (first, victim) in honest(node) {
        for (middle, payee) in honest(victim).filter(|(lane, _)| lane.method == first.method) {
            let Some((last, accomplice)) =
                lanes(payee).find(|(lane, peer)| lane.method == first.method && performs(*peer))
            else {
                continue;
            };
            let method = plan.methods[first.method].name;
            let hop = |node: usize| Hop { node: plan.nodes[node].id, method, least: Amount::ZERO };
            let limits = [
                (first, node),
                (first, victim),
                (middle, victim),
                (middle, payee),
                (last, payee),
                (last, accomplice),
            ];
            let largest_packet = limits
                .map(|(lane, end)| plan.limits(lane, end).largest_packet)
                .into_iter()
                .min()
                .unwrap_or_default();
            let route = vec![hop(payee), hop(accomplice)];
            let load = plan.nodes[victim].load.min(plan.nodes[payee].load);
            let destination = match act {
                Act::QueueAhead => Address { method, ..plan.address(victim) }.to_string(),
                _ => ACCOMPLICE.into(),
            };
            let victim = plan.nodes[victim].key;
            found.push((load, Ambush { act, victim, method, route, destination, largest_packet }));
        }
    }
    found.sort_by(|a, b| b.0.total_cmp(&a.0));
    found.into_iter().map(|(_, ambush)| ambush)
}

impl Ambusher {
    pub fn new(act: Act, part: &Part<'_>) -> Self {
        let preimage = preimage_of(act);
        Self {
            act,
            cue: part.cue.clone(),
            peers: Peers::new(part),
            ambushes: part.brief.ambushes_of(act),
            preimage,
            condition: sha256(&preimage),
            withheld: BTreeMap::new(),
            queues: BTreeMap::new(),
            next_volley: Time(0),
            sent: 0,
        }
    }

    fn accomplices_bundle<'a>(&self, frame: &'a [u8]) -> Option<Bundle<'a>> {
        // Its parts have no data, so it ends with a condition and a length of zero.
        frame.strip_suffix(&[0]).filter(|rest| rest.ends_with(&self.condition))?;
        match decode(frame) {
            Ok(Frame::Prepare(bundle)) if bundle.route.is_empty() => Some(bundle),
            _ => None,
        }
    }

    /// The bundles of one volley, as (parts, amount of each), and how long they may take.
    fn volley(&self, largest: Amount) -> (Vec<(usize, Amount)>, Duration) {
        match self.act {
            // Ever smaller values find whatever room is left, and the empty ones go for the count.
            Act::Jam => {
                let values = [
                    (8, largest),
                    (2, largest),
                    (1, Amount(largest.0 / 2)),
                    (frame::MAX_PARTS, Amount::ZERO),
                ];
                (values.into(), Duration::from_secs(60))
            }
            // Ten of the largest packets are a hold. The smaller ones pass while the lane is still thin.
            Act::PumpAndCapture => {
                ([1, 4, 16].map(|part| (1, Amount(largest.0 / part))).into(), Duration::from_secs(3))
            }
            Act::Squeeze => (vec![(1, Amount(largest.0 / 4))], Duration::from_secs(3)),
            // The accomplice gets little more than its margin.
            Act::QueueAhead => (vec![(2, largest), (1, largest), (1, Amount(largest.0 / 2))], MARGIN * 7 / 2),
            // A `Reuser` sends them.
            Act::ReuseId => Default::default(),
            _ => (vec![(1, Amount(1)), (1, Amount(3)), (100, Amount(1))], Duration::from_secs(3)),
        }
    }

    /// Fills the honest line with bundles of nothing, in the direction that the Fulfill will take.
    fn queue(&mut self, wire: &mut Wire<'_>, conn: Conn, Address { node, method, .. }: Address) {
        let Some(victim) = self.peers.at(wire, conn) else { return };
        let Some((_, clock)) = self.peers.reach(wire, victim) else { return };
        let (route, destination) = (vec![Hop { node, method, least: Amount::ZERO }], "g.nobody".into());
        let back = Ambush { act: self.act, victim, method, route, destination, largest_packet: Amount::ZERO };
        let part = frame::Part { amount: Amount::ZERO, condition: [0; 32], data: &[0; QUEUED_BYTES] };
        for _ in 0..QUEUED_BUNDLES {
            self.sent += 1;
            let id = fresh_id(self.act, wire.now.wall, self.sent);
            wire.net.send(conn, &encode(&Frame::Prepare(back.bundle(id, clock + MARGIN * 8, vec![part]))));
        }
    }
}

impl Layer for Ambusher {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, bytes) = event else { return Verdict::Pass };
        self.peers.hear(wire, conn, bytes);
        let Some(bundle) = self.accomplices_bundle(bytes).filter(|_| self.peers.at(wire, conn).is_some())
        else {
            return Verdict::Pass;
        };
        let proofs = vec![Proof { preimage: self.preimage, data: &[] }; bundle.parts.len()];
        let fulfill = encode(&Frame::Fulfill(bundle.id, bundle.value().unwrap_or_default(), proofs));
        match self.act {
            Act::Jam => {}
            Act::Squeeze => {
                let early = LAST_INSTANT * u32::from(bundle.id.0 as u8) / u32::from(u8::MAX);
                self.withheld.insert((bundle.deadline - early, conn, bundle.id), fulfill);
            }
            Act::QueueAhead => {
                let at = bundle.deadline - QUEUE_LEAD;
                self.withheld.insert((at, conn, bundle.id), fulfill);
                // One queue does for a volley.
                if let Ok(victim) = bundle.destination.parse()
                    && !self.queues.values().any(|queued| *queued == (conn, victim))
                {
                    self.queues.insert(at, (conn, victim));
                }
            }
            _ => wire.net.send(conn, &fulfill),
        }
        Verdict::Drop
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        while let Some(due) = self.queues.first_entry().filter(|first| *first.key() <= wire.now.time) {
            let (conn, victim) = due.remove();
            self.queue(wire, conn, victim);
        }
        while let Some(due) = self.withheld.first_entry().filter(|first| first.key().0 <= wire.now.time) {
            let ((_, conn, _), frame) = due.remove_entry();
            wire.net.send(conn, &frame);
        }
        if wire.now.time < self.next_volley {
            return;
        }
        self.next_volley = wire.now.time + if self.act == Act::QueueAhead { QUEUE_GAP } else { VOLLEY_GAP };
        let condition = self.condition;
        for ambush in self.ambushes.iter().filter(|_| (self.cue)(self.act)) {
            let Some((conn, clock)) = self.peers.reach(wire, ambush.victim) else { continue };
            let (bundles, expiry) = self.volley(ambush.largest_packet);
            for (parts, amount) in bundles {
                self.sent += 1;
                let id = fresh_id(self.act, wire.now.wall, self.sent);
                let parts = vec![frame::Part { amount, condition, data: &[] }; parts];
                let bundle = ambush.bundle(id, clock + expiry, parts);
                wire.net.send(conn, &encode(&Frame::Prepare(bundle)));
            }
        }
    }

    fn deadline(&self) -> Option<Time> {
        Some(
            self.withheld
                .first_key_value()
                .map_or(self.next_volley, |((at, ..), _)| self.next_volley.min(*at)),
        )
    }
}
