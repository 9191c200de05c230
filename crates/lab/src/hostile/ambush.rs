//! `jam`, `squeeze` and `dust`: bundles sent across an honest lane to an accomplice on its far side.
//! `pump-and-capture` sends its own the same way, to a peer and straight back.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::frame::{self, Bundle, BundleId, Frame, Hop, Proof};
use tallow_money::{Amount, Method};
use tallow_wire::{Conn, NetEvent, PublicKey, Time, decode, encode, sha256};

use super::peers::Peers;
use super::victims::{Victim, victims};
use super::{Cue, Part};
use crate::layer::{Layer, Verdict, Wire};
use crate::plan::Plan;
use crate::scenario::Act;

const MAX_TARGETS: usize = 8;
const VOLLEY_GAP: Duration = Duration::from_millis(100);
/// A squeezing accomplice answers up to this long before its deadline.
const LAST_INSTANT: Duration = Duration::from_millis(4);

/// An honest lane, and the way round it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ambush {
    act: Act,
    /// The peer that pays on the honest lane.
    victim: PublicKey,
    method: Method,
    /// The lane's payee, and then the accomplice.
    route: Vec<Hop>,
    largest_packet: Amount,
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
    next_volley: Time,
    sent: u64,
}

/// The busiest honest lanes that `node` can surround, if need be as its own accomplice.
pub fn ambushes(plan: &Plan, node: usize, act: Act) -> Vec<Ambush> {
    if act == Act::PumpAndCapture {
        let ambush = |Victim { key, method, largest_packet, .. }| {
            let method = plan.methods[method].name;
            let route = vec![Hop { node: plan.nodes[node].id, method, least: Amount::ZERO }];
            Ambush { act, victim: key, method, route, largest_packet }
        };
        return victims(plan, node).into_iter().map(ambush).collect();
    }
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
            found.push((load, Ambush { act, victim: plan.nodes[victim].key, method, route, largest_packet }));
        }
    }
    found.sort_by(|a, b| b.0.total_cmp(&a.0));
    found.into_iter().take(MAX_TARGETS).map(|(_, ambush)| ambush).collect()
}

impl Ambusher {
    pub fn new(act: Act, part: &Part<'_>) -> Self {
        let preimage = sha256(&encode(&act));
        Self {
            act,
            cue: part.cue.clone(),
            peers: Peers::new(part),
            ambushes: part.brief.ambushes.iter().filter(|ambush| ambush.act == act).cloned().collect(),
            preimage,
            condition: sha256(&preimage),
            withheld: BTreeMap::new(),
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
            _ => (vec![(1, Amount(1)), (1, Amount(3)), (100, Amount(1))], Duration::from_secs(3)),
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
            _ => wire.net.send(conn, &fulfill),
        }
        Verdict::Drop
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        while let Some(due) = self.withheld.first_entry().filter(|first| first.key().0 <= wire.now.time) {
            let ((_, conn, _), frame) = due.remove_entry();
            wire.net.send(conn, &frame);
        }
        if wire.now.time < self.next_volley {
            return;
        }
        self.next_volley = wire.now.time + VOLLEY_GAP;
        let condition = self.condition;
        for ambush in self.ambushes.iter().filter(|_| (self.cue)(self.act)) {
            let Some((conn, clock)) = self.peers.reach(wire, ambush.victim) else { continue };
            let (bundles, expiry) = self.volley(ambush.largest_packet);
            for (parts, amount) in bundles {
                self.sent += 1;
                let id = decode(&sha256(&encode(&(self.act, wire.now.wall, self.sent)))[..8])
                    .expect("an id is 8 bytes");
                let bundle = Bundle {
                    id,
                    deadline: clock + expiry,
                    resent: false,
                    handover: Default::default(),
                    method: ambush.method,
                    route: ambush.route.clone(),
                    destination: "g.accomplice",
                    parts: vec![frame::Part { amount, condition, data: &[] }; parts],
                };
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
