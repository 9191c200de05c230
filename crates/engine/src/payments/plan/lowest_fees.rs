//! The lowest fees that each destination has had lately.
//!
//! A slippage is measured from those, and not from whichever route is left. Otherwise a dear relay could take any
//! fee while a cheap one is down. Prices are not remembered, since the market moves.
//!
//! They are journalled, so that a restart does not let in the dear relay either.

use std::time::Duration;

use foldhash::HashMap;
use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Ppm, Round, Total};
use tallow_wire::{NodeId, Now, Time, WallTime};

use super::Plan;
use super::fees::fee_of;
use crate::routes::Want;
use crate::store::{LowFee, Record};

/// Fees beyond this always count against the slippage. A relay announces what it likes, and may be the only one seen.
const MAX_USUAL: Ppm = Ppm(10_000);
const REMEMBERED: Duration = Duration::from_secs(60);
/// A record lasts this much longer, so a busy route needs only one in this time.
const RECORD_EVERY: Duration = Duration::from_secs(10);
/// For one destination. Beyond these, the dearest is forgotten.
const MAX_ROUTES: usize = 4;

type Destination = (Method, NodeId, Method);

#[derive(Debug, Default)]
pub(crate) struct LowestFees {
    /// Cheapest first. The table of routes bounds the keys.
    seen: HashMap<Destination, Vec<Seen>>,
    swept_at: Time,
    /// Until the start, which knows the time.
    replayed: Vec<LowFee>,
}

/// A route that was quoted, or delivered.
#[derive(Clone, Copy, Debug)]
struct Seen {
    fee: Ppm,
    /// In the sender's method.
    largest_bundle: Total,
    until: Time,
    /// When its last record runs out.
    recorded_until: WallTime,
}

impl Seen {
    fn stored(&self, (from, to, to_method): Destination) -> LowFee {
        let Self { fee, largest_bundle, recorded_until: until, .. } = *self;
        LowFee { from, to, to_method, fee, largest_bundle, until }
    }
}

impl LowestFees {
    pub(in crate::payments) fn note(&mut self, now: Time, want: &Want<'_>, plan: &Plan) {
        if now >= self.swept_at + REMEMBERED {
            self.seen.retain(|_, routes| routes.iter().any(|route| now < route.until));
            self.swept_at = now;
        }
        let (fee, largest_bundle) = (fee_of(&plan.path), largest_bundle(plan));
        let new = Seen { fee, largest_bundle, until: now + REMEMBERED, recorded_until: WallTime(0) };
        self.insert(now, (want.from, want.to, want.to_method), new);
    }

    fn insert(&mut self, now: Time, destination: Destination, mut new: Seen) {
        let routes = self.seen.entry(destination).or_default();
        // Across a conversion, the largest bundle moves with every price.
        let is_like = |old: &&Seen| {
            old.fee == new.fee
                && old.largest_bundle.0.abs_diff(new.largest_bundle.0) <= new.largest_bundle.0 / 100
        };
        let recorded_until = routes.iter().filter(is_like).map(|old| old.recorded_until);
        new.recorded_until = recorded_until.fold(new.recorded_until, WallTime::max);
        routes
            .retain(|old| now < old.until && (old.fee < new.fee || old.largest_bundle > new.largest_bundle));
        routes.insert(routes.partition_point(|old| old.fee < new.fee), new);
        routes.truncate(MAX_ROUTES);
    }

    /// Journals the routes to this destination that would outlast their records.
    pub(in crate::payments) fn record(&mut self, cx: &mut Context<'_>, want: &Want<'_>) {
        let destination = (want.from, want.to, want.to_method);
        for route in self.seen.get_mut(&destination).into_iter().flatten() {
            let until = cx.now.wall + route.until.since(cx.now.time);
            if cx.now.time < route.until && route.recorded_until < until {
                route.recorded_until = until + RECORD_EVERY;
                Record::LowFee(route.stored(destination)).append(cx, Urgency::Soon);
            }
        }
    }

    pub fn replay(&mut self, fee: LowFee) {
        self.replayed.push(fee);
    }

    pub fn start(&mut self, now: Now) {
        for LowFee { from, to, to_method, fee, largest_bundle, until } in std::mem::take(&mut self.replayed) {
            // The clock may have been set back.
            let left = until.since(now.wall).min(REMEMBERED + RECORD_EVERY);
            if !left.is_zero() {
                let seen = Seen { fee, largest_bundle, until: now.time + left, recorded_until: until };
                self.insert(now.time, (from, to, to_method), seen);
            }
        }
    }

    /// Oldest first, as they were journalled.
    pub fn checkpoint(&self) -> Vec<LowFee> {
        let seen = self.seen.iter().flat_map(|(to, routes)| routes.iter().map(|route| route.stored(*to)));
        let mut all: Vec<_> = seen.chain(self.replayed.iter().copied()).collect();
        all.retain(|fee| fee.until > WallTime(0));
        all.sort_unstable_by_key(|it| (it.until, it.from, it.to, it.to_method, it.fee, it.largest_bundle));
        all
    }

    /// Among the routes that can carry `bundle` at once.
    pub(in crate::payments) fn lowest(&self, now: Time, want: &Want<'_>, bundle: Total) -> Option<Ppm> {
        let mut routes = self.seen.get(&(want.from, want.to, want.to_method)).into_iter().flatten();
        let seen = routes.find(|route| now < route.until && bundle <= route.largest_bundle);
        Some(seen.map_or(MAX_USUAL, |route| route.fee.min(MAX_USUAL)))
    }
}

fn largest_bundle(plan: &Plan) -> Total {
    let steps = plan.path.steps.iter().zip(&plan.amounts);
    let limits = steps.filter_map(|(step, amount)| {
        step.largest_bundle.total().scale(plan.value.total(), amount.total(), Round::Down)
    });
    limits.min().unwrap_or(Total::MAX)
}
