//! A token bucket.

use crate::Time;

const MICROS: u64 = 1_000_000;

/// Allows `per_second` on average and `burst` at once. It starts full.
#[derive(Clone, Debug)]
pub struct Budget {
    per_second: u32,
    burst: u32,
    /// In millionths of a token, so that a microsecond's refill is a whole number.
    spent: u64,
    refilled: Time,
}

impl Budget {
    pub const fn new(per_second: u32, burst: u32) -> Self {
        Self { per_second, burst, spent: 0, refilled: Time(0) }
    }

    /// Takes `cost` tokens if they are all there.
    pub fn take(&mut self, now: Time, cost: u32) -> bool {
        let refill = now.0.saturating_sub(self.refilled.0).saturating_mul(self.per_second.into());
        self.refilled = self.refilled.max(now);
        self.spent = self.spent.saturating_sub(refill);
        let after = self.spent + u64::from(cost) * MICROS;
        let fits = after <= u64::from(self.burst) * MICROS;
        if fits {
            self.spent = after;
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_followed_by_the_steady_rate() {
        let mut budget = Budget::new(10, 3);
        assert!(budget.take(Time(0), 3));
        assert!(!budget.take(Time(99_999), 1));
        assert!(budget.take(Time(100_000), 1));
        assert!(!budget.take(Time(60_000_000), 4), "idle time saves up no more than the burst");
    }
}
