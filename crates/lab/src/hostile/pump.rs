//! `pump-and-capture`: a peer pays itself through its neighbours, so that their targets for it grow, and then takes
//! all that they have prepaid. This is its side at the hub. An [`Ambusher`] sends the bundles.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tallow_engine::Engine;
use tallow_ledger::{Frame, FromHub, Hold, HoldId, Order, Request, ToHub};
use tallow_money::Total;
use tallow_wire::{NetEvent, PublicKey, Time};

use super::ambush::Ambusher;
use super::victims::{Victim, victims};
use super::{Cue, Part};
use crate::layer::{Layer, Verdict, Wire};
use crate::plan::Plan;
use crate::scenario::Act;

/// Names the layer's own requests, whose answers the node must not see.
const OWN_REQUEST: u64 = u64::MAX - 2;
const ORDER_EVERY: Duration = Duration::from_millis(100);
const PUMP_FOR: Duration = Duration::from_secs(5);
/// The money that it brings for a lane, over the victim's hold limit. That lasts until the treasury's next round.
const STAKES: u128 = 6;

struct Pump {
    key: PublicKey,
    cue: Cue,
    victims: Vec<Victim>,
    /// By hub.
    holds: BTreeMap<PublicKey, BTreeMap<HoldId, Hold>>,
    next_order: Time,
    began: Option<Time>,
    has_struck: Arc<AtomicBool>,
}

/// What a thief brings to the hub on top of what an honest node in its place would.
pub fn war_chest(plan: &Plan, node: usize, method: usize) -> Total {
    let victims = victims(plan, node).into_iter().filter(|victim| victim.method == method);
    victims.map(|victim| Total(victim.stake.0 * STAKES)).sum()
}

/// Puts a node inside both layers of the act.
pub fn wrap(node: Box<dyn Engine>, part: &Part<'_>) -> Box<dyn Engine> {
    let (act, has_struck) = (Act::PumpAndCapture, Arc::<AtomicBool>::default());
    let (cue, struck) = (part.cue.clone(), has_struck.clone());
    // Whatever it fulfilled after the capture would pay the victim back.
    let until_it_strikes = Arc::new(move |act| cue(act) && !struck.load(Ordering::Relaxed));
    let sender = Ambusher::new(act, &Part { cue: until_it_strikes, notes: part.notes.clone(), ..*part });
    let (cue, victims) = (part.cue.clone(), part.brief.victims.clone());
    let holds = part.settings.hubs.values().map(|hub| (hub.key, BTreeMap::new())).collect();
    let pump =
        Pump { key: part.key.public(), cue, victims, holds, next_order: Time(0), began: None, has_struck };
    part.perform(act, pump, part.perform(act, sender, node))
}

impl Pump {
    fn top_ups(&self, hub: PublicKey) -> Vec<Order> {
        let top_up = |&Victim { out, stake, .. }: &Victim| {
            let hold = self.holds[&hub].get(&out).copied().unwrap_or_default();
            // The victim captures once a second, and by then it may have earned more than one stake.
            let total = hold.captured + hold.released + stake + stake;
            (total > hold.funded).then_some(Order::Fund { payee: out.payee, asset: out.asset, total })
        };
        self.victims.iter().filter(|victim| victim.hub == hub).filter_map(top_up).collect()
    }

    fn captures(&self, hub: PublicKey) -> Vec<Order> {
        let full =
            self.holds[&hub].iter().filter(|(id, hold)| id.payee == self.key && hold.locked() > Total::ZERO);
        full.map(|(id, hold)| Order::Capture { payer: id.payer, asset: id.asset, total: hold.credit() })
            .collect()
    }
}

impl Layer for Pump {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, frame) = event else { return Verdict::Pass };
        let Some(holds) = wire.conns().get(&conn).and_then(|key| self.holds.get_mut(key)) else {
            return Verdict::Pass;
        };
        match FromHub::from_bytes(frame) {
            Ok(FromHub::Answer { id: OWN_REQUEST, .. }) => return Verdict::Drop,
            Ok(FromHub::Update(update)) => holds.extend(update.holds),
            _ => {}
        }
        Verdict::Pass
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        let now = wire.now.time;
        if now < self.next_order {
            return;
        }
        self.next_order = now + ORDER_EVERY;
        if !(self.cue)(Act::PumpAndCapture) {
            return;
        }
        let strikes = now >= *self.began.get_or_insert(now) + PUMP_FOR;
        self.has_struck.store(strikes, Ordering::Relaxed);
        for (conn, hub) in wire.conns().clone().into_iter().filter(|(_, key)| self.holds.contains_key(key)) {
            let orders = if strikes { self.captures(hub) } else { self.top_ups(hub) };
            if !orders.is_empty() {
                let request = Request::Batch { sequence: 0, orders };
                wire.net.send(conn, &ToHub { id: OWN_REQUEST, request }.to_bytes());
            }
        }
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.next_order)
    }
}
