//! What a payment has delivered.
//!
//! The receiver reports that, and could report too little in order to be paid again. But to take a bundle is to
//! accept the least that was sealed into it, so a sender never counts less.

use tallow_money::{Round, Total};

use super::progress::Attempt;
use crate::payments::Progress;
use crate::payments::envelope::Tally;
use crate::payments::plan::Plan;
use crate::payments::plan::fees::left_after;
use crate::store::Repeat;
use crate::types::order::{DEFAULT_SLIPPAGE, Mode};

pub(in crate::payments) fn less_slippage(planned: Total) -> Total {
    planned.share(left_after(DEFAULT_SLIPPAGE), left_after(Default::default()), Round::Down)
}

impl Progress {
    /// Holds a bundle of an exact amount to about its planned rate, however much more the order would allow.
    /// Returns what it must then deliver.
    pub(super) fn hold_to_rate(&mut self, plan: &Plan) -> Total {
        let value = plan.value.total();
        let foreseen = self.lacking().map(|_| plan.delivered.total()).or_else(|| self.foreseen_outside(plan));
        let Some(least) = foreseen.filter(|_| value > Total::ZERO).map(less_slippage) else {
            return Total::ZERO;
        };
        // An outside receiver has one packet at a time, so no earlier rate is still owed.
        if self.worst_rate.is_none() || self.outside.is_some() || least < self.at_worst_rate(value) {
            self.worst_rate = Some((least, value));
        }
        if self.is_gathered() { least } else { self.at_worst_rate(value) }
    }

    pub(in crate::payments) fn at_worst_rate(&self, value: Total) -> Total {
        self.worst_rate
            .map_or(Total::ZERO, |(least, of)| value.scale(least, of, Round::Down).unwrap_or(Total::MAX))
    }

    /// The least that has arrived in all once the receiver has taken `more`, which makes `taken`.
    pub(super) fn least_after(&self, more: Total, taken: Total, round: Round) -> Total {
        let (least, order) = (self.least(taken, round), &self.payment.order);
        match order.exact() {
            Some(exact) if self.mode() == Mode::Whole && taken > Total::ZERO => exact,
            Some(exact) if self.worst_rate.is_some() => {
                least.max(self.payment.delivered + self.at_worst_rate(more)).min(exact)
            }
            _ => least,
        }
    }

    /// The attempt has been fulfilled, and is about to be added to `sent`.
    pub(super) fn count_fulfilled(&mut self, attempt: &Attempt) {
        let taken = self.payment.sent + attempt.value;
        let proven = match self.payment.order.exact() {
            Some(exact) if attempt.completes => exact,
            // Another stripe's answer may have counted it already.
            _ => self.least_after(taken.saturating_sub(self.told.max(self.payment.sent)), taken, Round::Down),
        };
        self.payment.delivered = self.payment.delivered.max(proven);
    }

    /// The same for this much of bundles whose Fulfills came too late, and whose attempts are forgotten.
    pub(super) fn count_late(&mut self, value: Total) {
        let proven = self.least_after(value, self.payment.sent + value, Round::Down);
        self.payment.delivered = self.payment.delivered.max(proven);
    }

    /// A whole payment of a set amount is one bundle, of which no part can be taken.
    pub(super) fn could_have_taken(&self, taken: Total) -> bool {
        let order = &self.payment.order;
        self.mode() != Mode::Whole || order.exact().is_some() || taken == Total::ZERO || taken >= self.reached
    }

    pub(super) fn believe(&mut self, tally: &Tally) {
        if let Some(voucher) =
            tally.voucher.filter(|it| self.voucher.as_ref().is_none_or(|last| last.pieces < it.pieces))
        {
            self.voucher = Some(voucher.into());
        }
        let taken = tally.taken.min(self.reached);
        // Of nothing, nothing has arrived, whatever the receiver says.
        if taken < self.told || taken == Total::ZERO {
            return;
        }
        let unproven = taken.saturating_sub(self.told.max(self.payment.sent));
        // Lost books sealed a least of their own.
        let sealed =
            (self.repeat != Repeat::Completed).then(|| self.least_after(unproven, taken, Round::Down));
        let proven = sealed.unwrap_or_default().max(self.payment.delivered);
        if let Some(seal) = tally.arrival_seal {
            self.payment.arrival_seal = Some(seal.into());
        }
        // Stripes that left at an earlier rate may yet arrive.
        let has_moved_on = taken > self.told && !self.is_gathered();
        self.worst_rate.take_if(|_| has_moved_on);
        (self.told, self.payment.delivered, self.payment.packets) =
            (taken, tally.delivered.max(proven), tally.packets);
    }
}

#[cfg(test)]
mod tests {
    use tallow_money::Amount;
    use tallow_wire::{NodeId, WallTime};

    use super::*;
    use crate::payments::envelope::Verdict;
    use crate::types::address::Address;
    use crate::types::order::{Minimum, Order};

    fn payment(mode: Mode, minimum: Minimum) -> Progress {
        let (account, method) = ("main".parse().unwrap(), "USD@hub".parse().unwrap());
        let to = Address { node: NodeId([1; 16]), method, account };
        let order = Order::new(account, "key", method, to, Total::whole(500));
        Progress::new(Order { mode, minimum, ..order }, None, WallTime(0))
    }

    /// The receiver takes a bundle that costs no fees, and says that nothing has arrived.
    fn take_and_deny(progress: &mut Progress, value: Amount, fulfils: bool) {
        let plan = Plan {
            path: Default::default(),
            value,
            parts: 1,
            amounts: Vec::new(),
            delivered: value,
            credible: value,
            lean: Default::default(),
        };
        let attempt = progress.next_attempt(&plan, None, false).unwrap();
        progress.launched(attempt);
        let attempt = progress.attempts.remove(0);
        if fulfils {
            progress.count_fulfilled(&attempt);
            progress.payment.sent += value;
        }
        let (taken, delivered) = (attempt.end(), Total::ZERO);
        progress.believe(&Tally {
            verdict: Verdict::Taken,
            taken,
            delivered,
            packets: 1,
            closed: false,
            voucher: None,
            arrival_seal: None,
            earlier: None,
            mark: None,
        });
        progress.payment.sent = progress.told;
    }

    #[test]
    fn a_receiver_that_denies_an_exact_amount_gains_no_more_than_the_slippage() {
        for (mode, fulfils, piece) in
            [(Mode::Whole, true, 10), (Mode::Auto, true, 10), (Mode::Auto, true, 3), (Mode::Auto, false, 3)]
        {
            let mut progress = payment(mode, Minimum::Exact(Total::whole(10)));
            for _ in 0..100 {
                let lacking = progress.lacking().unwrap().min(progress.remaining());
                take_and_deny(&mut progress, lacking.saturating_amount().min(Amount::whole(piece)), fulfils);
            }
            let (sent, delivered) = (progress.payment.sent, progress.payment.delivered);
            assert!(
                sent < "10.11".parse().unwrap() && delivered > "9.99".parse().unwrap(),
                "{sent} for {delivered}"
            );
        }
    }

    #[test]
    fn all_of_a_payment_is_never_counted_under_its_minimum() {
        for fulfils in [true, false] {
            let mut progress = payment(Mode::Auto, Minimum::Amount(Total::whole(495)));
            (0..5).for_each(|_| take_and_deny(&mut progress, Amount::whole(100), fulfils));
            assert_eq!(progress.payment.delivered, Total::whole(495));
        }
    }

    #[test]
    fn nothing_has_arrived_of_nothing() {
        let mut progress = payment(Mode::Whole, Minimum::Amount(Total(1)));
        let (taken, delivered) = (Total::ZERO, Total::whole(9));
        progress.believe(&Tally {
            verdict: Verdict::Taken,
            taken,
            delivered,
            packets: 1,
            closed: false,
            voucher: None,
            arrival_seal: None,
            earlier: None,
            mark: None,
        });
        assert_eq!(progress.payment.delivered, Total::ZERO);
    }
}
