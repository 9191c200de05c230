//! The lowest fees that each destination has had lately.
//!
//! A slippage is measured from those, and not from whichever route is left. Otherwise a dear relay could take any
//! fee while a cheap one is down. Prices are not remembered, since the market moves.

use std::collections::HashMap;
use std::time::Duration;

use tallow_money::{Method, Ppm, Round, Total};
use tallow_wire::{NodeId, Time};

use super::fees::fee_of;
use super::plan::Plan;
use crate::routes::Want;

const REMEMBERED: Duration = Duration::from_secs(60);
/// For one destination. Beyond these, the dearest is forgotten.
const MAX_ROUTES: usize = 4;

#[derive(Debug, Default)]
pub(super) struct LowestFees {
    /// Cheapest first. The table of routes bounds the keys.
    seen: HashMap<(Method, NodeId, Method), Vec<Seen>>,
    swept_at: Time,
}

/// A route that was quoted, or delivered.
#[derive(Clone, Copy, Debug)]
struct Seen {
    fee: Ppm,
    /// In the sender's method.
    largest_bundle: Total,
    until: Time,
}

impl LowestFees {
    pub fn note(&mut self, now: Time, want: &Want<'_>, plan: &Plan) {
        if now >= self.swept_at + REMEMBERED {
            self.seen.retain(|_, routes| routes.iter().any(|route| now < route.until));
            self.swept_at = now;
        }
        let new =
            Seen { fee: fee_of(&plan.path), largest_bundle: largest_bundle(plan), until: now + REMEMBERED };
        let routes = self.seen.entry((want.from, want.to, want.to_method)).or_default();
        routes
            .retain(|old| now < old.until && (old.fee < new.fee || old.largest_bundle > new.largest_bundle));
        routes.insert(routes.partition_point(|old| old.fee < new.fee), new);
        routes.truncate(MAX_ROUTES);
    }

    /// Among the routes that can carry `bundle` at once.
    pub fn lowest(&self, now: Time, want: &Want<'_>, bundle: Total) -> Option<Ppm> {
        let routes = self.seen.get(&(want.from, want.to, want.to_method))?;
        routes.iter().find(|route| now < route.until && bundle <= route.largest_bundle).map(|route| route.fee)
    }
}

fn largest_bundle(plan: &Plan) -> Total {
    let steps = plan.path.steps.iter().zip(&plan.amounts);
    let limits = steps.filter_map(|(step, amount)| {
        step.largest_bundle.total().scale(plan.value.total(), amount.total(), Round::Down)
    });
    limits.min().unwrap_or(Total::MAX)
}
