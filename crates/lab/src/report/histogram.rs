//! A sparse histogram that merges exactly and encodes in a few hundred bytes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Values keep this many leading bits, so a quantile is at most 1.6% too high, and never too low.
const PRECISION_BITS: u32 = 7;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// By the largest value of each bucket.
    counts: BTreeMap<i64, u64>,
    max: Option<i64>,
}

impl Histogram {
    pub fn add(&mut self, value: i64, count: u64) {
        if count == 0 {
            return;
        }
        let dropped_bits = (u64::BITS - value.unsigned_abs().leading_zeros()).saturating_sub(PRECISION_BITS);
        *self.counts.entry(value | ((1 << dropped_bits) - 1)).or_default() += count;
        self.max = self.max.max(Some(value));
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub fn merge(&mut self, other: &Self) {
        for (&value, count) in &other.counts {
            *self.counts.entry(value).or_default() += count;
        }
        self.max = self.max.max(other.max);
    }

    /// The least value that at least this share of all counts is at or under.
    pub fn quantile(&self, share: f64) -> Option<i64> {
        let wanted = (self.counts.values().sum::<u64>() as f64 * share).ceil() as u64;
        let mut seen = 0;
        let (&value, _) = self.counts.iter().find(|&(_, count)| {
            seen += count;
            seen >= wanted
        })?;
        Some(value).min(self.max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merged_quantile_is_close_and_never_too_low() {
        let (mut even, mut odd) = (Histogram::default(), Histogram::default());
        assert_eq!(even.quantile(0.5), None);
        for value in -50_000..50_000 {
            if value % 2 == 0 { &mut even } else { &mut odd }.add(value, 3);
        }
        even.merge(&odd);
        for (share, exact) in [(0.1, -40_001), (0.5, -1), (0.99, 48_999)] {
            let over = even.quantile(share).unwrap() - exact;
            assert!((0..=exact.abs() / 64).contains(&over), "{share}: {over} over {exact}");
        }
        assert_eq!(even.quantile(1.0), Some(49_999));
    }
}
