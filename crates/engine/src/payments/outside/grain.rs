//! Tells a packet that was too narrow from a rate that is too low.
//!
//! A packet that was narrowed for lack of room loses more to rounding, and room comes back. Nobody says in what units the
//! connectors count. But no unit on the way is larger than the difference between two amounts that have arrived.

use tallow_money::{Amount, Round, Total};

use crate::payments::send::progress::Attempt;
use crate::payments::send::sending::Sending;

/// So many hops may each keep one such unit.
const ROUNDING_HOPS: u128 = 2;
/// The packet that measures the unit is smaller by one such part of the shortfall.
const NUDGE: u128 = 4;

/// In billionths of the receiver's asset.
#[derive(Debug, Default)]
pub(in crate::payments) struct Grain {
    /// What the last narrow packet brought, if the next is to be compared with it.
    arrived: Option<Total>,
    largest_unit: Option<Total>,
}

impl Sending {
    /// Whether a wider packet might keep the rate that this one missed. Also sets the size of the next.
    pub(super) fn blames_rounding(&mut self, attempt: &Attempt, arrived: Total) -> bool {
        let is_narrow = self.window < self.packet && self.window.total() < self.progress.unsent();
        let least = self.progress.least(attempt.end(), Round::Up) - self.progress.payment.delivered;
        let (lacks, own_unit) = (least - arrived, self.outside().in_billionths(1));
        let before = self.grain.arrived.take();
        let step = before.map(|before| before.max(arrived) - before.min(arrived));
        let steps = step.filter(|step| *step > Total::ZERO).into_iter().chain(self.grain.largest_unit);
        self.grain.largest_unit = steps.min();

        let explains = |unit: Total| lacks.0 <= (unit + own_unit).0.saturating_mul(ROUNDING_HOPS);
        let is_rounding = is_narrow && self.grain.largest_unit.is_none_or(explains);
        if is_rounding && before.is_none() && arrived > Total::ZERO && !explains(Total::ZERO) {
            let less = attempt.value.total().share(Total(lacks.0 / NUDGE), least, Round::Down);
            self.room = self.room.min((attempt.value.total() - less).saturating_amount());
            self.grain.arrived = Some(arrived);
        } else if is_rounding || !is_narrow || self.final_rejects == 0 {
            // A moving price or a flat fee misleads the measure, so one more try has the full width in any case.
            self.window = Amount::MAX;
        }
        is_rounding
    }
}
