//! How fast a running total moves: over the last day, so that nights and rush hours even out.

use std::collections::VecDeque;
use std::time::Duration;

use tallow_money::Signed;
use tallow_wire::Time;

const DAY: Duration = Duration::from_secs(86_400);
const BETWEEN_SAMPLES: Duration = Duration::from_secs(3_600);
/// What happens just after a start is spread over this long, or one payment would pass for a flood.
const SHORTEST: Duration = Duration::from_secs(60);
/// A century. No longer runway is stated, so that any reader of JSON takes it exactly.
const LONGEST_RUNWAY_S: i128 = 36_500 * 86_400;

#[derive(Debug, Default)]
pub(super) struct Trend(VecDeque<(Time, Signed)>);

impl Trend {
    /// Takes the total as it is now, and gives its change in a day.
    pub fn per_day(&mut self, now: Time, total: Signed) -> Signed {
        if self.0.back().is_none_or(|(at, _)| now >= *at + BETWEEN_SAMPLES) {
            self.0.push_back((now, total));
        }
        while self.0.get(1).is_some_and(|(at, _)| now >= *at + DAY) {
            self.0.pop_front();
        }
        let (since, before) = self.0[0];
        Signed(
            (total - before).0.saturating_mul(DAY.as_secs().into())
                / i128::from(now.since(since).max(SHORTEST).as_secs()),
        )
    }
}

/// How many seconds `left` lasts if a day uses so much. `None` if it uses nothing.
pub(super) fn runway_s(left: Signed, used_per_day: Signed) -> Option<u64> {
    let seconds = || left.0.saturating_mul(DAY.as_secs().into()) / used_per_day.0;
    (used_per_day > Signed::ZERO).then(|| seconds().clamp(0, LONGEST_RUNWAY_S) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_with_a_rush_hour_has_one_pace_which_is_forgotten_a_day_later() {
        let (mut trend, mut total) = (Trend::default(), Signed::ZERO);
        let paces = Vec::from_iter((0..96).map(|hour| {
            total += Signed(if hour % 24 == 9 && hour < 72 { -2_400 } else { 0 });
            trend.per_day(Time(0) + BETWEEN_SAMPLES * hour, total).0
        }));
        assert!(paces[24..81].iter().all(|pace| *pace == -2_400), "{paces:?}");
        assert_eq!((paces[81], trend.0.len()), (0, 25));
    }
}
