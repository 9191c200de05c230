//! What it costs to send an amount over a lane that has little room for it.
//!
//! A lane's announced cap is only an upper limit on its room, since its credit and others' traffic are unknown. The
//! more of the cap a bundle needs, the likelier a refusal, and beyond the cap a payment needs more bundles.

use rustc_hash::FxHashMap;
use tallow_money::Amount;

use super::cost::Cost;
use super::graph::{Graph, Hop, VertexIndex};

/// A bundle that needs no more of a lane's cap than this is all but sure to fit.
const SAFE_LOAD: f32 = 0.125;
/// Smaller bundles than one such part of the cap are not counted as in flight.
const COUNTED_PART: u64 = 256;
/// The toll for each cap's worth beyond the safe load, up to the whole cap.
const DOUBT: f32 = 1_000.0;
/// The toll for each further bundle.
const EXTRA_BUNDLE: f32 = 2_000.0;
/// The toll where this node's own bundles leave too little room, so that a refusal is all but sure.
const TAKEN: Cost = 8_000;
/// The toll on a hop that will refuse the bundle. It is above any fee, and still leaves the only path on offer.
pub(super) const NO_FIT: Cost = 1 << 20;

/// What a payment wants to send, in the method that it pays in.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub amount: Amount,
    /// It may go in several bundles.
    pub divisible: bool,
    /// It keeps off the very lanes of the paths to avoid, whatever that costs.
    pub is_wide: bool,
}

/// This node's own bundles in flight, by lane and direction.
#[derive(Default)]
pub(super) struct InFlight(FxHashMap<(VertexIndex, VertexIndex), u64>);

/// `amount` is for a lane or ladder that takes `limit` at once, and already carries `used` of this node's.
pub(super) fn toll(amount: f32, used: f32, limit: f32, divisible: bool) -> Cost {
    if amount == 0.0 {
        return 0;
    }
    if !divisible && amount > limit {
        return NO_FIT;
    }
    let load = (amount + used) / limit;
    let toll = DOUBT * (load.clamp(SAFE_LOAD, 1.0) - SAFE_LOAD) + EXTRA_BUNDLE * (load - 1.0).max(0.0);
    let is_taken = used > 0.0 && load > 1.0;
    (toll as Cost).saturating_add(if is_taken { TAKEN } else { 0 }).min(NO_FIT)
}

pub(super) fn is_worth_counting(amount: Amount, limit: Amount) -> bool {
    amount.0 > limit.0 / COUNTED_PART
}

impl InFlight {
    pub fn on(&self, hop: Hop) -> f32 {
        self.0.get(&(hop.from, hop.to)).map_or(0.0, |amount| *amount as f32)
    }

    pub fn add(&mut self, lane: (VertexIndex, VertexIndex), amount: Amount) {
        let held = self.0.entry(lane).or_default();
        *held = held.saturating_add(amount.0);
    }

    pub fn remove(&mut self, lane: (VertexIndex, VertexIndex), amount: Amount) {
        match self.0.get_mut(&lane) {
            Some(held) if *held > amount.0 => *held -= amount.0,
            _ => _ = self.0.remove(&lane),
        }
    }

    pub fn carry_over(self, old: &Graph, new: &Graph) -> Self {
        let moved = |port| new.port(old.node(old.owner(port)).id, old.method(port));
        Self(
            self.0
                .into_iter()
                .filter_map(|((from, to), amount)| Some(((moved(from)?, moved(to)?), amount)))
                .collect(),
        )
    }
}
