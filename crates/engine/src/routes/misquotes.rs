//! Paths that were announced as cheap, and then carried nothing.
//!
//! The cheapest path sets a payment's minimum, and a liar looks like a relay that is full. Either could fail every
//! payment by slippage while a dearer path stood idle. So for a while such a path counts as down, for quotes
//! of as much as it refused. It may well carry less.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tallow_money::{Amount, Method};
use tallow_wire::{NodeId, Time};

use super::{Path, Want};

/// The time doubles, from the first to the second, while each next trial fails too.
const SPANS: (Duration, Duration) = (Duration::from_secs(60), Duration::from_secs(3_600));
/// For one destination. Beyond these, the oldest is forgotten.
const MAX_PATHS: usize = 8;

#[derive(Default)]
pub struct Misquotes {
    /// The table of routes bounds the keys.
    by_destination: FxHashMap<(Method, NodeId, Method), Misquote>,
    swept_at: Time,
}

struct Misquote {
    /// Each with the least that it has refused.
    paths: Vec<(Path, Amount)>,
    until: Time,
    span: Duration,
}

impl Misquotes {
    /// The path has refused a payment that has long found no other.
    pub fn add(&mut self, now: Time, want: &Want<'_>, path: &Path, value: Amount) {
        if now >= self.swept_at + SPANS.0 {
            self.by_destination.retain(|_, known| now < known.until + SPANS.1);
            self.swept_at = now;
        }
        let new = Misquote { paths: Vec::new(), until: now, span: SPANS.0 / 2 };
        let known = self.by_destination.entry(destination(want)).or_insert(new);
        if now >= known.until {
            known.paths.clear();
            known.span = SPANS.1.min(known.span * 2);
        }
        known.until = now + known.span;
        let least =
            known.paths.extract_if(.., |(old, _)| old == path).fold(value, |least, (_, old)| least.min(old));
        known.paths.drain(..(known.paths.len() + 1).saturating_sub(MAX_PATHS));
        known.paths.push((path.clone(), least));
    }

    /// The path has delivered money.
    pub fn clear(&mut self, want: &Want<'_>, path: &Path) {
        let Some(known) = self.by_destination.get_mut(&destination(want)) else { return };
        known.paths.retain(|(old, _)| old != path);
        if known.paths.is_empty() {
            self.by_destination.remove(&destination(want));
        }
    }

    /// Those that count as down for a bundle of `value`.
    pub fn of(&self, now: Time, want: &Want<'_>, value: Amount) -> Vec<Path> {
        let known = self.by_destination.get(&destination(want)).filter(|known| now < known.until);
        let paths = known.into_iter().flat_map(|known| &known.paths);
        paths.filter(|(_, least)| *least <= value).map(|(path, _)| path.clone()).collect()
    }
}

fn destination(want: &Want<'_>) -> (Method, NodeId, Method) {
    (want.from, want.to, want.to_method)
}
