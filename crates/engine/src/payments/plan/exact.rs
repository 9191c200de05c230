//! Finds the smallest bundle that delivers an exact amount.

use tallow_journal::Context;
use tallow_money::{Amount, Round, Total};

use super::{Plan, SMALLEST_SAMPLE, Shipment, Stuck};
use crate::payments::host::Host;
use crate::payments::send::progress::SMALLEST_CUT;
use crate::prices;
use crate::types::order::DEFAULT_SLIPPAGE;

const SAMPLE_STEP: u128 = 64;
/// A firm quote's cover of under one such part hardly changes the rate, so its sample serves for the payment too.
const NEAR: u128 = 16;

/// One bundle is to deliver `wanted`, for no more than `most`.
#[derive(Clone, Copy)]
pub(in crate::payments) struct Exact {
    pub wanted: Total,
    pub most: Total,
}

/// The least amount that is enough, given that `most` is, and that no more can be too little. It walks from `guess` in
/// strides that double from `stride`, and bisects once it has gone too far.
pub(super) fn least_enough(
    most: Amount,
    (guess, stride): (Amount, Amount),
    mut is_enough: impl FnMut(Amount) -> bool,
) -> Amount {
    let (mut short, mut enough, mut next, mut stride) = (0, most.0, guess.0, stride.0.max(1));
    while enough - short > 1 {
        let tried = if short < next && next < enough { next } else { short.midpoint(enough) };
        if is_enough(Amount(tried)) {
            (enough, next) = (tried, tried.saturating_sub(stride));
        } else {
            (short, next) = (tried, tried.saturating_add(stride));
        }
        stride = stride.saturating_mul(2);
    }
    Amount(enough)
}

impl Host<'_> {
    /// One bundle that delivers `wanted`, or if the shipment may be divided, a piece of no more than `window`.
    /// `shipment.value` is the most that may be sent.
    pub(in crate::payments) fn plan_toward(
        &mut self,
        cx: &Context<'_>,
        shipment: &Shipment<'_>,
        wanted: Total,
        (window, is_striped): (Total, bool),
    ) -> Result<Plan, Stuck> {
        let whole = Shipment { divisible: false, unbegun: None, ..*shipment };
        let needed = self.estimate(cx, shipment, wanted)?;
        if !shipment.divisible {
            return self.plan_exact(cx, &whole, needed, wanted);
        }
        let at_once = match (needed <= window).then(|| self.plan_exact(cx, &whole, needed, wanted)) {
            Some(Ok(plan)) if DEFAULT_SLIPPAGE.take_from(plan.value).total() <= needed => return Ok(plan),
            Some(Err(unpriced @ Stuck::Unpriced(..))) => return Err(unpriced),
            other => other,
        };
        // At most half, so that what is left for the last bundle is never a crumb. Routes cut stripes evenly themselves.
        let is_too_large = is_striped && matches!(at_once, Some(Err(Stuck::ForGood(_))));
        let value = if is_too_large { needed } else { Total(needed.0.div_ceil(2)).min(window) };
        let unbegun = shipment.unbegun.and(Some(needed));
        match (self.plan(cx, &Shipment { value, unbegun, ..*shipment }), at_once) {
            // Pieces may cost more than it is allowed, where one bundle only has to wait.
            (Err(Stuck::ForGood(_)), Some(Err(busy @ (Stuck::ForNow(_) | Stuck::AtFirstLane(..))))) => {
                Err(busy)
            }
            // The route that takes it all at once may be far dearer than one that takes pieces.
            (piece, Some(Ok(dear))) => Ok(piece.ok().filter(|piece| piece.beats(&dear)).unwrap_or(dear)),
            (piece, _) => piece,
        }
    }

    /// For a quote, which has no most.
    pub(super) fn amount_to_deliver(
        &mut self,
        cx: &Context<'_>,
        shipment: &Shipment<'_>,
        wanted: Total,
    ) -> Result<Total, Stuck> {
        let any = Shipment { value: Total::MAX, ..*shipment };
        let value = self.estimate(cx, &any, wanted)?;
        match self.plan_exact(cx, &Shipment { divisible: false, ..any }, value, wanted) {
            Err(Stuck::ForNow(_) | Stuck::ForGood(_)) if shipment.divisible => {
                // Each piece is rounded down, so pieces take a hair more than one bundle would.
                let piece =
                    self.plan_sample(cx, &Shipment { value, minimum: Some((Total::ZERO, value)), ..any })?;
                let rounding = piece.needed_for(piece.allowance(value, SMALLEST_CUT));
                Some(Total(value.0.saturating_add(rounding.0)))
                    .filter(|needed| *needed < Total::MAX)
                    .ok_or(Stuck::ForGood(prices::Refusal::Overflow.into()))
            }
            // Over STREAM each packet goes by itself, and is rounded down by itself.
            Ok(plan) if shipment.divisible && plan.parts > 1 => {
                Ok(plan.value.total() + plan.needed_for(plan.allowance(plan.value.total(), SMALLEST_CUT)))
            }
            whole => whole.map(|plan| plan.value.total()),
        }
    }

    /// About what it takes to deliver `wanted`, at the rate of a piece that can go.
    fn estimate(&mut self, cx: &Context<'_>, shipment: &Shipment<'_>, wanted: Total) -> Result<Total, Stuck> {
        let (most, any_rate) = (shipment.value, Some((Total::ZERO, shipment.value)));
        let sample = self.plan_sample(cx, &Shipment { minimum: any_rate, ..*shipment })?;
        let value = sample.needed_for(wanted).min(most);
        // The most may reach deeper into a ladder than the payment does, or need a wider and dearer route.
        let slack = if shipment.is_underwritten && sample.value.total() == most {
            Total(value.0 / NEAR)
        } else {
            Total::ZERO
        };
        let smaller = (value + slack < sample.value.total())
            .then(|| self.plan_sample(cx, &Shipment { value, minimum: any_rate, ..*shipment }).ok());
        Ok(smaller.flatten().map_or(value, |sample| sample.needed_for(wanted).min(most)))
    }

    /// The estimate only ranks the routes. Each is then asked what it takes.
    fn plan_exact(
        &mut self,
        cx: &Context<'_>,
        shipment: &Shipment<'_>,
        estimate: Total,
        wanted: Total,
    ) -> Result<Plan, Stuck> {
        let (value, most) = (estimate, shipment.value);
        let (exact, minimum) = (Some(Exact { wanted, most }), Some((Total::ZERO, most)));
        self.plan(cx, &Shipment { value, exact, minimum, ..*shipment })
    }

    /// Any part of the shipment that has a price. The most may be far more than any route or maker takes.
    fn plan_sample(&mut self, cx: &Context<'_>, shipment: &Shipment<'_>) -> Result<Plan, Stuck> {
        let value = shipment.value.min(Amount::MAX.total());
        let mut sample = Shipment { value, account: None, divisible: true, unbegun: None, ..*shipment };
        let mut found = self.plan(cx, &sample);
        while matches!(found, Err(Stuck::ForNow(_)))
            && sample.value.0 / SAMPLE_STEP >= SMALLEST_SAMPLE.total().0
        {
            sample.value.0 /= SAMPLE_STEP;
            found = match self.plan(cx, &sample) {
                // A sample that is too small says nothing of the payment.
                Err(Stuck::ForGood(_)) => return found,
                other => other,
            };
        }
        found
    }
}

impl Plan {
    fn needed_for(&self, wanted: Total) -> Total {
        self.value.total().scale(wanted, self.delivered.total(), Round::Up).unwrap_or(Total::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_guess_finds_the_least_and_a_good_one_does_so_at_once() {
        for least in [1, 2, 1_000_000, u64::MAX - 1, u64::MAX] {
            for (guess, most_tries) in [(least, 2), (least - 1, 130), (0, 130), (7, 130), (u64::MAX, 130)] {
                let mut tries = 0;
                let found = least_enough(Amount::MAX, (Amount(guess), Amount(1)), |amount| {
                    tries += 1;
                    amount.0 >= least
                });
                assert!(
                    found.0 == least && (tries <= most_tries || guess == u64::MAX),
                    "{least}, {guess}: {tries}"
                );
            }
        }
    }
}
