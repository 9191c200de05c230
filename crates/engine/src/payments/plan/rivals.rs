//! Holds a plan whose price looks poor against those of other routes.
//!
//! Routes are ranked by announcements, and by each maker's price for a method beside others' for the same. A maker
//! that has no rival there, as in an asset of its own invention, is ranked first whatever it asks.

use tallow_money::{Ppm, Round};

use super::{Plan, Shipment, Stuck, Surveyor};
use crate::payments::plan::fees::fee_of;
use crate::routes::{Demand, Path, Routes, Want};

/// Prices that lie closer count as equal, or all senders would pile onto one maker.
const NEAR_EQUAL: Ppm = Ppm(3_000);
/// They share as few lanes as they can, so invented nodes do not use them up.
const MAX_RIVALS: usize = 4;
/// A rival delivers at least one such part of what the plan does, or a good price for crumbs would stall a payment.
const SMALLEST_RIVAL: u64 = 16;

impl Surveyor<'_, '_> {
    /// The plan, or another on which clearly more arrives.
    pub(super) fn shop(
        &mut self,
        routes: &mut Routes,
        shipment: &Shipment<'_>,
        plan: Plan,
    ) -> Result<Plan, Stuck> {
        if !self.looks_dear(&shipment.want, &plan) {
            return Ok(plan);
        }
        let (now, want, first) = (self.cx.now, shipment.want, plan.path.clone());
        let (mut best, mut avoid) = (plan, [want.avoid, std::slice::from_ref(&first)].concat());
        let demand = Demand { is_wide: true, ..shipment.demand() };
        for _ in 0..MAX_RIVALS {
            let found = routes.find_for(now, &Want { avoid: &avoid, ..want }, demand, &mut |_| true);
            let Some(path) = found.ok().filter(|path| !avoid.contains(path)) else { break };
            // Between two methods, whoever made the plan look dear may be offering a price that it does not honour.
            let mut own = path.steps.iter().filter(|step| first.steps.iter().all(|it| it.node != step.node));
            let is_blamed = want.from != want.to_method && own.any(|step| routes.is_blamed(now, step.node));
            match (!is_blamed && is_untried(&path, &first, want.avoid)).then(|| self.fit(&path, shipment)) {
                Some(Ok(rival)) if rival.beats(&best) => best = rival,
                Some(Err(unpriced @ Stuck::Unpriced(..))) => return Err(unpriced),
                _ => {}
            }
            if !self.looks_dear(&want, &best) {
                break;
            }
            avoid.push(path);
        }
        Ok(best)
    }

    /// One maker's word is enough, since all that follows is a look at other routes.
    fn looks_dear(&self, want: &Want<'_>, plan: &Plan) -> bool {
        if plan.value.0 == 0 || plan.swaps(want.to_method).next().is_none() {
            return false;
        }
        let (taken, given) = (fee_of(&plan.path).take_from(plan.value), plan.delivered);
        match (want.from, want.to_method) {
            (from, to) if from == to => given < NEAR_EQUAL.take_from(taken),
            pair => self.prices.may_be_beaten(pair, (taken, given), NEAR_EQUAL),
        }
    }
}

impl Plan {
    /// Whether its rate is clearly better.
    pub fn beats(&self, other: &Self) -> bool {
        let at_others_size =
            self.delivered.total().scale(other.value.total(), self.value.total(), Round::Down);
        at_others_size.is_some_and(|it| NEAR_EQUAL.take_from(it.saturating_amount()) > other.delivered)
            && self.delivered.0 >= other.delivered.0 / SMALLEST_RIVAL
            && !self.is_dust()
    }
}

/// Whether `path` parts from `first` by a lane on which the payment has not failed. A good price that is not honoured
/// would otherwise draw every try, each time through other invented nodes.
fn is_untried(path: &Path, first: &Path, failed: &[Path]) -> bool {
    let shared = path.steps.iter().zip(first.steps.iter()).take_while(|(one, other)| one == other).count();
    path.steps.get(..=shared).is_some_and(|start| !failed.iter().any(|it| it.steps.starts_with(start)))
}
