//! Whom a `pump-and-capture` peer robs.

use serde::{Deserialize, Serialize};
use tallow_ledger::HoldId;
use tallow_money::{Amount, Round, Total};
use tallow_wire::PublicKey;

use crate::plan::{Lane, Plan};
use crate::scenario::Act;

const MAX_VICTIMS: usize = 8;

/// A lane to an honest peer, on which the bundles go out and come back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Victim {
    pub key: PublicKey,
    pub method: usize,
    pub largest_packet: Amount,
    pub(super) hub: PublicKey,
    /// The hold that the thief pays into.
    pub(super) out: HoldId,
    /// The victim's hold limit.
    pub(super) stake: Total,
}

/// The lanes on which honest peers allow `node` most. None unless it performs the act.
pub fn victims(plan: &Plan, node: usize) -> Vec<Victim> {
    let lanes = plan.nodes[node].lanes.iter().map(|&lane| &plan.lanes[lane]);
    let performs = plan.schedule.ever_performs(node, Act::PumpAndCapture);
    let victim = |lane: &Lane| {
        let (peer, method) = (lane.peer_of(node), &plan.methods[lane.method]);
        let (key, limits) = (plan.nodes[peer].key, plan.limits(lane, peer));
        Victim {
            key,
            method: lane.method,
            largest_packet: limits.largest_packet,
            hub: plan.hubs[method.hub].key,
            out: HoldId { payer: plan.nodes[node].key, payee: key, asset: method.name.asset() },
            stake: limits.hold.round_to(method.decimals, Round::Down),
        }
    };
    let mut victims = Vec::from_iter(
        lanes.filter(|lane| performs && !plan.schedule.is_hostile(lane.peer_of(node))).map(victim),
    );
    let usd = |victim: &Victim| plan.methods[victim.method].in_usd(victim.stake);
    victims.sort_by(|a, b| usd(b).total_cmp(&usd(a)));
    victims.truncate(MAX_VICTIMS);
    victims
}
