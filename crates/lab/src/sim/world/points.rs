//! The world's own record of what each backup's store was given, and when. Times are by each process's clock.

use std::time::Duration;

use tallow_wire::WallTime;

use super::stage::SECOND;
use crate::plan::Process;

/// A payment looks once a second, and its packets then need their trips.
const TIME_TO_PAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Points(Vec<Point>);

struct Point {
    of: Process,
    begun: WallTime,
    stored: WallTime,
    /// Its process died within [`TIME_TO_PAY`], and after a start a payment needs a new point.
    is_cut_short: bool,
}

/// What a store did for a payment that may leave only once the store has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Clearance {
    None,
    /// The payment may have begun, but its node died before it could end.
    CutShort,
    Given,
}

impl Points {
    pub fn note(&mut self, of: Process, begun: WallTime, stored: WallTime) {
        self.0.push(Point { of, begun, stored, is_cut_short: false });
    }

    pub fn note_death(&mut self, of: Process, died: WallTime) {
        for point in self.0.iter_mut().filter(|it| it.of == of && it.stored <= died) {
            point.is_cut_short |= died.since(point.stored) < TIME_TO_PAY;
        }
    }

    /// For a payment that was ordered `at` that time, until its last look.
    pub fn clearance(&self, of: Process, at: WallTime, timeout_s: u32) -> Clearance {
        let last_look = at + SECOND * (timeout_s - 1);
        let having_it = self.0.iter().filter(|it| it.of == of && it.begun >= at && it.stored < last_look);
        let given = |it: &Point| if it.is_cut_short { Clearance::CutShort } else { Clearance::Given };
        having_it.map(given).max().unwrap_or(Clearance::None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: Process = Process::Node(0);

    /// For an order at 10 s with a timeout of 5 s.
    fn clearance(points: &[(u64, u64)], died: Option<u64>) -> Clearance {
        let mut record = Points::default();
        points.iter().for_each(|(begun, stored)| record.note(NODE, WallTime(*begun), WallTime(*stored)));
        record.note(Process::Node(1), WallTime(10_000), WallTime(10_001));
        died.into_iter().for_each(|died| record.note_death(NODE, WallTime(died)));
        record.clearance(NODE, WallTime(10_000), 5)
    }

    #[test]
    fn only_a_point_between_the_order_and_its_last_look_clears_a_payment() {
        assert_eq!(clearance(&[(9_999, 11_000), (13_000, 14_000)], None), Clearance::None);
        assert_eq!(clearance(&[(10_000, 13_999)], None), Clearance::Given);
    }

    #[test]
    fn a_death_takes_back_only_the_points_of_its_last_two_seconds() {
        assert_eq!(clearance(&[(10_000, 11_000)], Some(12_999)), Clearance::CutShort);
        assert_eq!(clearance(&[(10_000, 11_000)], Some(13_000)), Clearance::Given);
        assert_eq!(clearance(&[(10_000, 11_000), (12_500, 13_000)], Some(11_999)), Clearance::Given);
    }
}
