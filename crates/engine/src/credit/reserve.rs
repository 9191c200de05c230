//! The last of a thinly funded lane's credit, which is let out a packet at a time.
//!
//! One burst can empty a hold that a short account needs half a minute to refill, and no allocator can help
//! then: the money is gone. So relayed traffic, which can look for another route, is refused a little earlier.
//! What that saves is opened to it whenever the lane has gone too long without a large packet's credit.

use std::time::Duration;

use tallow_money::Total;
use tallow_wire::Time;

/// How long a lane lacks a large packet's credit before it draws on its reserve.
const DRAW_AFTER: Duration = Duration::from_millis(2400);
/// A reserve is at most this many large packets, and half of the hold limit.
const MAX_PACKETS: u128 = 8;
/// This many large packets are drawn only when the lane lacks one, and not for larger bundles.
const LAST_PACKETS: u128 = 2;

pub struct Reserve {
    pub kept: Total,
    most: Total,
    /// As last seen, with what is kept.
    credit: Total,
    cramped_since: Option<Time>,
    drawn_at: Time,
}

impl Reserve {
    /// It leaves the lane a large packet to go on with.
    pub fn new(now: Time, hold_limit: Total, credit: Total, large: Total) -> Self {
        let most = Total((hold_limit.0 / 2).min(large.0 * MAX_PACKETS));
        Self {
            kept: most.min(credit.saturating_sub(large)),
            most,
            credit,
            cramped_since: None,
            drawn_at: now,
        }
    }

    /// `refused` is whether a bundle has just found too little credit.
    pub fn observe(&mut self, now: Time, credit: Total, large: Total, refused: bool) {
        self.kept = self.kept.min(credit); // The node's own customers may spend it.
        let granted = credit.saturating_sub(self.credit);
        if self.credit + self.credit < large {
            // A lane that had run out has waited for the grant that makes up a large packet, so that is not held back.
            self.kept = self.kept.min(credit.checked_sub(large).unwrap_or(credit));
        }
        let open = credit - self.kept;
        let cramped = open < large;
        self.kept += if cramped && self.kept > Total::ZERO {
            // Small packets would eat a small grant before a large one fits, so it is saved for the next draw.
            granted
        } else {
            // What was drawn is made up in quiet times, or the next burst would find nothing kept.
            granted.min(open.saturating_sub(large)).min(self.most.saturating_sub(self.kept))
        };
        self.credit = credit;
        self.cramped_since = cramped.then(|| self.cramped_since.unwrap_or(now));
        if self.next_draw().is_some_and(|at| at <= now) {
            self.draw(now, large - (credit - self.kept));
        } else if refused && !cramped && now >= self.drawn_at + DRAW_AFTER {
            // Or a bundle of many packets that has no other route would never pass.
            self.draw(now, large.min(self.kept.saturating_sub(Total(large.0 * LAST_PACKETS))));
        }
    }

    /// What the peer gives back comes out of what is kept. A lane that lends is no worse at relaying for it.
    pub fn note_released(&mut self, amount: Total) {
        self.kept = self.kept.saturating_sub(amount);
    }

    pub fn next_draw(&self) -> Option<Time> {
        self.cramped_since.filter(|_| self.kept > Total::ZERO).map(|since| since + DRAW_AFTER)
    }

    fn draw(&mut self, now: Time, amount: Total) {
        (self.kept, self.cramped_since, self.drawn_at) = (self.kept.saturating_sub(amount), None, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: Total = Total::whole(20);

    /// What is kept at the end, of a hold of 200. Each step is a second, its credit, and whether a bundle was refused.
    fn kept_after(steps: impl IntoIterator<Item = (u64, u64, bool)>) -> Total {
        let mut reserve = Reserve::new(Time(0), Total::whole(200), Total::whole(200), LARGE);
        for (second, credit, refused) in steps {
            reserve.observe(Time(0) + Duration::from_secs(second), Total::whole(credit), LARGE, refused);
        }
        reserve.kept
    }

    #[test]
    fn f1_a_crumb_of_reserve_does_not_hold_back_the_grant_that_makes_up_a_large_packet() {
        assert_eq!(kept_after([(0, 1, false), (1, 20, false)]), Total::ZERO);
    }

    #[test]
    fn f1_larger_bundles_leave_the_last_two_packets_for_a_lane_that_lacks_one() {
        assert_eq!(kept_after((0..30).map(|second| (second, 200, true))), Total::whole(40));
    }
}
