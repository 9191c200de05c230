//! Whether a run is steady: its last tenth against its second, by when it has warmed up.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_money::Total;

use super::{Report, Tally, figure};
use crate::plan::WARM_UP;

/// Counted from 0.
const COMPARED: [f64; 2] = [1.0, 9.0];
const MOST_GROWTH: f64 = 1.1;
/// The tenths of a shorter run are too noisy to judge.
const JUDGED_FROM_S: f64 = 600.0;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tenths {
    pub second: Tenth,
    pub last: Tenth,
    /// The figures that are over 10% higher in the last.
    pub grown: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tenth {
    pub p99_ms: Option<f64>,
    /// The mean over the nodes, at its end.
    pub node_own_mib: Option<f64>,
    /// The largest share of a lane's bound that losses had used by then.
    pub used_bound: Option<f64>,
}

/// What some of the nodes showed at the end of a tenth.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Gauges {
    nodes: u32,
    own_kib: u64,
    used_bound: Option<f64>,
}

impl Gauges {
    /// When the first is read, on the clock of a run of this length. The other is read at its end.
    pub fn first_at(seconds: f64) -> Duration {
        WARM_UP + Duration::from_secs_f64(span(seconds, COMPARED[0]).end)
    }

    pub fn add_memory(&mut self, own_kib: u64) {
        self.merge(Self { nodes: 1, own_kib, used_bound: None });
    }

    pub fn add_lane(&mut self, loss: Total, bound: Total) {
        let used = loss.to_f64() / bound.max(loss).max(Total(1)).to_f64();
        self.merge(Self { used_bound: Some(used), ..Self::default() });
    }

    pub fn merge(&mut self, other: Self) {
        (self.nodes, self.own_kib) = (self.nodes + other.nodes, self.own_kib + other.own_kib);
        self.used_bound = self.used_bound.into_iter().chain(other.used_bound).reduce(f64::max);
    }
}

fn span(seconds: f64, tenth: f64) -> Range<f64> {
    seconds * tenth / 10.0..seconds * (tenth + 1.0) / 10.0
}

impl Tenths {
    fn figures(&self) -> [(&'static str, [Option<f64>; 2], usize); 3] {
        let both = |figure: fn(&Tenth) -> Option<f64>| [&self.second, &self.last].map(figure);
        [
            ("p99_ms", both(|it| it.p99_ms), 1),
            ("node_own_mib", both(|it| it.node_own_mib), 1),
            ("used_bound", both(|it| it.used_bound), 4),
        ]
    }
}

impl Report {
    /// Fills `tenths`. In a long run, what has grown is `missed` too, so this comes after [`Report::judge`].
    pub fn compare_tenths(&mut self, seconds: f64, tally: &Tally, gauges: [Gauges; 2]) {
        let [second, last] = [0, 1].map(|place| {
            let (span, Gauges { nodes, own_kib, used_bound }) =
                (span(seconds, COMPARED[place]), gauges[place]);
            Tenth {
                p99_ms: tally.p99_ms_of(span.start as u32..span.end.ceil() as u32),
                node_own_mib: (nodes > 0).then(|| own_kib as f64 / 1024.0 / f64::from(nodes)),
                used_bound,
            }
        });
        self.tenths = Tenths { second, last, grown: Vec::new() };
        for (name, [second, last], _) in self.tenths.figures() {
            if second.zip(last).is_some_and(|(second, last)| last > second * MOST_GROWTH) {
                self.tenths.grown.push(name.into());
                let miss = || format!("{name} is over 10% higher in the last tenth than in the second");
                self.missed.extend((seconds >= JUDGED_FROM_S).then(miss));
            }
        }
    }
}

impl fmt::Display for Tenths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figures = self.figures().map(|(name, both, decimals)| {
            let [second, last] = both.map(|it| figure(it, decimals));
            format!("{name} {second} and {last}")
        });
        write!(f, "tenths    second and last: {}", figures.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_run_misses_what_has_grown_by_over_a_tenth() {
        let gauges = [(1_000, 0), (1_090, 1)].map(|(kib, loss)| {
            let mut gauges = Gauges::default();
            gauges.add_memory(kib);
            [loss, 0].into_iter().for_each(|loss| gauges.add_lane(Total(loss), Total(100)));
            gauges
        });
        for (seconds, misses) in [(60.0, 0), (600.0, 1)] {
            let mut report = Report::default();
            report.compare_tenths(seconds, &Tally::default(), gauges);
            assert_eq!((report.tenths.grown, report.missed.len()), (vec!["used_bound".into()], misses));
        }
    }
}
