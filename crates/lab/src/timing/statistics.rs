//! Means and quantiles.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::journey::Journey;
use super::machines::Usage;
use crate::report::Histogram;

/// What half of the machines, 90% of them, and all are at or under.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub half: f64,
    pub most: f64,
    pub last: f64,
}

impl Spread {
    pub fn of(values: impl Iterator<Item = f64>) -> Option<Self> {
        let values = sorted(values);
        Some(Self { half: at(&values, 0.5)?, most: at(&values, 0.9)?, last: at(&values, 1.0)? })
    }
}

/// Each group keeps the order.
pub(super) fn grouped<T, K: Ord>(items: &[T], key: impl Fn(&T) -> K) -> BTreeMap<K, Vec<&T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items.iter().for_each(|item| groups.entry(key(item)).or_default().push(item));
    groups
}

pub(super) fn means(groups: [&[Journey<'_>]; 2], of: impl Fn(&Journey<'_>) -> f64) -> [f64; 2] {
    groups.map(|group| mean(group.iter().map(&of)))
}

pub(super) fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len().max(1);
    values.sum::<f64>() / count as f64
}

pub(super) fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values
}

/// The least value that this share of all are at or under.
pub(super) fn at(sorted: &[f64], share: f64) -> Option<f64> {
    sorted.get(((sorted.len() as f64 * share).ceil() as usize).saturating_sub(1)).copied()
}

pub(super) fn quantile_ms(micros: &Histogram, share: f64) -> Option<f64> {
    micros.quantile(share).map(|micros| micros as f64 / 1e3)
}

pub(super) fn per_s(usage: &Usage, time: Duration) -> Option<f64> {
    Some(time.as_secs_f64() / usage.seconds()).filter(|it| it.is_finite())
}

pub(super) fn percent(holds: bool) -> f64 {
    100.0 * f64::from(holds)
}

pub(super) fn ms(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}
