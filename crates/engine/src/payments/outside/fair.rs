//! Holds an exact amount beyond the mesh to a price that others confirm.
//!
//! Only a probe shows the rate out there, and any hop can spoil it to take all that the order allows. So where this node
//! knows what the amount is worth, the payment goes as if the order allowed little more than that.

use tallow_journal::Context;
use tallow_money::{Amount, Name, Ppm, Round, SCALE, Total};

use super::change::small_change;
use crate::payments::Progress;
use crate::payments::host::Host;
use crate::payments::plan::fees::left_after;
use crate::payments::plan::{Plan, Stuck};

/// Connectors announce no fees, so the whole way may cost this share,
const MOST_KEPT: Ppm = Ppm(100_000);
/// and so many times small change, for flat fees.
const FLAT_FEES: u64 = 50;

pub(super) const TOO_DEAR: &str = "the way beyond the mesh would cost over a tenth more than the confirmed price: to pay that, state a minimum";

impl Progress {
    /// The most that may leave the node for the receiver.
    pub(in crate::payments) fn limit(&self) -> Total {
        let fair = self.outside.as_ref().and_then(|it| it.fair_limit);
        fair.map_or(self.principal(), |fair| fair.min(self.principal()))
    }
}

impl Host<'_> {
    /// Comes before each packet until one has paid. Returns whether `plan` must be made again, under a lower limit.
    pub(in crate::payments) fn set_fair_limit(
        &mut self,
        cx: &Context<'_>,
        progress: &mut Progress,
        plan: &Plan,
    ) -> Result<bool, Stuck> {
        let (payment, is_unpaid) =
            (&progress.payment, progress.reached == Total::ZERO && plan.value > Amount::ZERO);
        let outside =
            progress.outside.as_ref().filter(|it| is_unpaid && it.fair_limit.is_none() && it.has_carrier());
        let (Some(outside), Some(exact), Some(asset)) =
            (outside, payment.order.exact(), payment.outside_asset)
        else {
            return Ok(false);
        };
        let (home, trusted) = (self.parts.id, &self.parts.settings.trusted_makers);
        let mut worth = |from: Name, amount: Amount| {
            let worth = self.parts.prices.worth(cx.now, (from, asset), amount, trusted);
            worth.map_err(|_| Stuck::Unpriced(home, plan.path.clone()))
        };
        // Failing a price for the whole way, the mesh's own quote serves as far as it goes.
        let worth = match worth(payment.order.from.asset(), plan.value)? {
            None => worth(outside.exit.1.asset(), plan.delivered)?,
            whole => whole,
        };
        let wanted = exact + Total(small_change(asset).total().0 * u128::from(FLAT_FEES));
        let allowed = wanted.scale(left_after(Ppm(0)), left_after(MOST_KEPT), Round::Up);
        // In the receiver's whole units, or it would round the first probe, and show too low a rate.
        let allowed = allowed.map(|it| it.round_to(outside.scale.unwrap_or(SCALE).min(SCALE), Round::Up));
        let fair_limit = worth
            .zip(allowed)
            .and_then(|(worth, allowed)| plan.value.total().scale(allowed, worth, Round::Up));
        progress.outside.iter_mut().for_each(|it| it.fair_limit = fair_limit);
        Ok(progress.limit() < progress.principal())
    }
}
