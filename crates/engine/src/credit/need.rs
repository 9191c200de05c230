//! What a large packet is, and since when a lane has lacked the credit for one.

use std::time::Duration;

use tallow_money::Total;
use tallow_wire::Time;

/// How long a lane lacks a large packet's credit before other lanes' peers are asked to release some.
const STALLED: Duration = Duration::from_millis(1800);
/// After this many samples, the room left for packets larger than any seen is half of the lane's limit.
const SAMPLES_TO_HALVE: u128 = 16;
/// The largest packet is forgotten after this many samples, and at most as many again.
const SAMPLES_REMEMBERED: u64 = 4096;
/// A lane whose limit is above the others' is not expected to carry more than this many times the largest packet.
const MAX_GROWTH: u128 = 16;

/// What was sent on all the lanes of one method. One quiet lane's own packets are too few to judge by.
#[derive(Default)]
pub struct PacketSizes {
    /// Of the latest samples, and of those before.
    largest: [Total; 2],
    samples: u64,
    /// The lowest of the lanes' limits on a packet.
    pub narrowest: Total,
}

impl PacketSizes {
    /// What one lane fulfilled in one round.
    pub fn add(&mut self, value: Total, count: u64) {
        let Some(mean) = value.0.checked_div(count.into()) else { return };
        self.largest[0] = self.largest[0].max(Total(mean));
        self.samples += 1;
        if self.samples.is_multiple_of(SAMPLES_REMEMBERED) {
            self.largest = [Total::ZERO, self.largest[0]];
        }
    }

    /// Until a packet has passed, those that were refused are all there is to judge by.
    pub fn note_refusal(&mut self, size: Total) {
        if self.samples == 0 {
            self.largest[0] = self.largest[0].max(size);
        }
    }

    /// The packet that a share is saved up or advanced for. It allows little for sizes that were never seen, since
    /// the lane goes without for as long as its share takes to pay for it.
    pub fn in_use(&self) -> Total {
        let (seen, most) = (self.largest[0].max(self.largest[1]).0, self.within(self.narrowest));
        if seen == 0 { most } else { most.min(Total(seen + seen / 2)) }
    }

    /// A large packet, for a lane that takes packets of up to `limit`.
    pub fn within(&self, limit: Total) -> Total {
        let seen = self.largest[0].max(self.largest[1]).0;
        let limit = if seen == 0 { limit.0 } else { limit.0.min(self.narrowest.0.max(seen * MAX_GROWTH)) };
        let unseen = limit / (1 + u128::from(self.samples) / SAMPLES_TO_HALVE);
        // An eighth more, since prices move and the packets of one payment are all alike.
        Total((seen + seen / 8 + unseen).clamp(limit / 8, limit))
    }
}

#[derive(Clone, Default)]
pub struct Need {
    cramped_since: Option<Time>,
    /// Its reserve can make up the packet.
    can_draw: bool,
}

impl Need {
    pub fn observe(&mut self, now: Time, credit: Total, reserved: Total, large: Total) {
        self.can_draw = credit >= large;
        self.cramped_since =
            (credit.saturating_sub(reserved) < large).then(|| self.cramped_since.unwrap_or(now));
    }

    /// A lane that a release has left without a large packet's credit does not wait to have that back.
    pub fn released(&mut self) {
        self.cramped_since = self.cramped_since.map(|since| since - STALLED);
    }

    pub fn stalls_at(&self) -> Option<Time> {
        self.cramped_since.filter(|_| !self.can_draw).map(|since| since + STALLED)
    }

    /// A grant that makes up a large packet ends the wait, however soon it is spent.
    pub fn granted(&mut self, filled_to: Total, large: Total) {
        self.cramped_since = self.cramped_since.filter(|_| filled_to < large);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_packet_is_the_lanes_limit_until_enough_smaller_ones_are_seen() {
        let (mut sizes, limit) = (PacketSizes::default(), Total::whole(100));
        sizes.add(Total::whole(64), 2);
        assert_eq!(sizes.within(limit), limit);
        (0..1583).for_each(|_| sizes.add(Total::whole(1), 1));
        assert_eq!(sizes.within(limit), Total::whole(37));
    }
}
