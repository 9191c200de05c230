//! Tells a peer that floods this node with bundles it cannot pay for from one that is only unlucky.
//!
//! Refusals alone prove nothing: another node can make an honest peer relay any number that will be refused. But bundles
//! that are read at one instant were all in flight together, and rule 2 keeps an honest peer's within its hold.

use tallow_money::Total;
use tallow_wire::{Budget, Time};

use crate::books::LaneId;

/// The peer may have heard of a top-up before this node has, so its hold may be this many times the largest yet seen.
const MAX_HOLDS: u128 = 2;
/// Bundles beyond even that. A hold can grow faster, and the hub's word of it can be late.
const EXCUSED: Budget = Budget::new(20, 200);

#[derive(Debug)]
pub(crate) struct FloodMeter {
    /// The value that was refused on one lane at one instant.
    refused: Option<((Time, LaneId), Total)>,
    excused: Budget,
}

impl Default for FloodMeter {
    fn default() -> Self {
        Self { refused: None, excused: EXCUSED }
    }
}

impl FloodMeter {
    /// Takes a bundle that was refused, and returns whether the peer is flooding.
    pub fn refuse(&mut self, now: Time, lane: LaneId, value: Total, largest_hold: Total) -> bool {
        let before =
            self.refused.filter(|(at, _)| *at == (now, lane)).map_or(Total::ZERO, |(_, value)| value);
        self.refused = Some(((now, lane), before + value));
        before.0 / MAX_HOLDS > largest_hold.0 && !self.excused.take(now, 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a peer with a hold of 1,000 is taken for a flooder, if each millisecond brings this many bundles of 100.
    fn floods(at_once: usize, millis: u64) -> bool {
        let mut meter = FloodMeter::default();
        let mut refuse =
            |millis: u64| meter.refuse(Time(millis * 1_000), LaneId(0), Total(100), Total(1_000));
        (0..millis).flat_map(|millis| std::iter::repeat_n(millis, at_once)).any(&mut refuse)
    }

    #[test]
    fn no_number_of_refusals_counts_while_what_is_in_flight_fits_the_hold() {
        assert_eq!([floods(20, 10_000), floods(200, 1), floods(200, 2)], [false, false, true]);
    }
}
