//! How small a lane's grant may be while money is short, and when the lane goes out of turn.
//!
//! A grant brings a lane to the credit that the largest packet in use needs. A lane that has lacked that for a
//! while goes first, if it would not get far ahead of its share. One whose share is too thin for that takes turns
//! at an ordinary packet's worth, and is kept alive out of turn until it is several packets ahead.

use std::time::Duration;

use tallow_money::Total;
use tallow_wire::Time;

/// How long a lane lacks a large packet's credit before it may go first.
const CRAMPED: Duration = Duration::from_secs(1);
/// How long it lacks even an ordinary packet's before it goes first, though that is more than its share.
const DRY: Duration = Duration::from_millis(2400);
/// How long it lacks a large packet's credit before other lanes' peers are asked to release some.
const STALLED: Duration = Duration::from_millis(1800);
/// After this many samples, the room left for packets larger than any seen is half of the lane's limit.
const SAMPLES_TO_HALVE: u128 = 16;
/// The largest packet is forgotten after this many samples, and at most as many again.
const SAMPLES_REMEMBERED: u64 = 4096;
/// A lane whose limit is above the others' is not expected to carry more than this many times the largest packet.
const MAX_GROWTH: u128 = 16;
/// Keeping a lane alive puts it at most this many large packets ahead of its share, or weights would not count.
const MAX_LEAD: u128 = 4;

/// What was sent on all the lanes of one method. One quiet lane's own packets are too few to judge by.
#[derive(Default)]
pub struct PacketSizes {
    value: Total,
    count: u64,
    /// Of the latest samples, and of those before.
    largest: [Total; 2],
    samples: u64,
    /// The lowest of the lanes' limits on a packet.
    pub narrowest: Total,
}

/// The credit that most packets fit in, and that all of them do.
#[derive(Clone, Copy)]
pub struct Packets {
    pub ordinary: Total,
    pub large: Total,
}

impl PacketSizes {
    /// What one lane fulfilled in one round.
    pub fn add(&mut self, value: Total, count: u64) {
        let Some(mean) = value.0.checked_div(count.into()) else { return };
        self.value += value;
        self.count += count;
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

    /// For a lane that takes packets of up to `limit`. A run of tiny ones does not make grants tiny.
    pub fn within(&self, limit: Total) -> Packets {
        let seen = self.largest[0].max(self.largest[1]).0;
        let limit = if seen == 0 { limit.0 } else { limit.0.min(self.narrowest.0.max(seen * MAX_GROWTH)) };
        let unseen = limit / (1 + u128::from(self.samples) / SAMPLES_TO_HALVE);
        // An eighth more, since prices move and the packets of one payment are all alike.
        let large = (seen + seen / 8 + unseen).clamp(limit / 8, limit);
        let twice_the_mean = (2 * self.value.0).checked_div(self.count.into()).unwrap_or(limit);
        Packets { ordinary: Total(twice_the_mean.clamp(limit / 8, large)), large: Total(large) }
    }
}

#[derive(Clone, Default)]
pub struct Need {
    cramped_since: Option<Time>,
    dry_since: Option<Time>,
    /// Since the account last had money enough.
    granted: Total,
}

impl Need {
    pub fn observe(&mut self, now: Time, credit: Total, packets: Packets) {
        self.cramped_since = (credit < packets.large).then(|| self.cramped_since.unwrap_or(now));
        self.dry_since = (credit < packets.ordinary).then(|| self.dry_since.unwrap_or(now));
    }

    /// A lane that a release has left without a large packet's credit does not wait to have that back.
    pub fn released(&mut self) {
        self.cramped_since = self.cramped_since.map(|since| since - STALLED);
    }

    pub fn stalls_at(&self) -> Option<Time> {
        self.cramped_since.map(|since| since + STALLED)
    }

    /// How far ahead of its share a lane may be, and still go first for a large packet.
    fn leeway(&self, packets: Packets) -> Total {
        packets.ordinary + Total(self.granted.0 / 4)
    }

    pub fn can_afford(&self, credit: Total, packets: Packets, lead_after: impl Fn(Total) -> Total) -> bool {
        lead_after(packets.large.saturating_sub(credit)) <= self.leeway(packets)
    }

    /// The least grant, and for how long it is overdue. `lead_after` says how far ahead of its share a grant
    /// would put the lane.
    pub fn least_grant(
        &self,
        now: Time,
        credit: Total,
        packets: Packets,
        lead_after: impl Fn(Total) -> Total,
    ) -> (Total, Duration) {
        let overdue = |since: Option<Time>, wait| since.map_or(Duration::ZERO, |at| now.since(at + wait));
        let lack = packets.large.saturating_sub(credit);
        if lack == Total::ZERO {
            // Any grant is of use to it. Small ones keep it to its share, and larger ones spare the hub.
            return (packets.ordinary.min(Total(self.granted.0 / 8)), Duration::ZERO);
        }
        if self.can_afford(credit, packets, &lead_after) {
            return (lack.max(packets.ordinary), overdue(self.cramped_since, CRAMPED));
        }
        let most_lead = self.leeway(packets) + Total(packets.large.0 * MAX_LEAD);
        (packets.ordinary, overdue(self.dry_since.filter(|_| lead_after(packets.ordinary) <= most_lead), DRY))
    }

    /// A grant ends the waits that it covers, however soon it is spent.
    pub fn granted(&mut self, grant: Total, credit: Total, packets: Packets, short: bool) {
        self.dry_since = None;
        self.cramped_since = self.cramped_since.filter(|_| credit + grant < packets.large);
        self.granted = if short { self.granted + grant } else { Total::ZERO };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKETS: Packets = Packets { ordinary: Total::whole(6), large: Total::whole(20) };

    /// For a lane that has had a credit of 2 for `millis`, and stands `lead` above its share.
    fn least_grant(millis: u64, lead: u64) -> (Total, bool) {
        let (mut need, credit) = (Need::default(), Total::whole(2));
        need.observe(Time(0), credit, PACKETS);
        let now = Time(0) + Duration::from_millis(millis);
        let (least, overdue) = need.least_grant(now, credit, PACKETS, |grant| match lead {
            0 => Total::ZERO,
            _ => grant + Total::whole(lead),
        });
        (least, !overdue.is_zero())
    }

    #[test]
    fn f1_a_lane_within_its_share_soon_goes_first_for_a_large_packet() {
        assert_eq!(
            [900, 1100].map(|ms| least_grant(ms, 0)),
            [false, true].map(|late| (Total::whole(18), late))
        );
    }

    #[test]
    fn f1_a_lane_ahead_of_its_share_is_only_kept_alive() {
        assert_eq!(least_grant(2000, 1), (Total::whole(6), false));
        assert_eq!(least_grant(2600, 1), (Total::whole(6), true));
    }

    #[test]
    fn f1_a_lane_with_credit_for_a_large_packet_is_given_no_more_than_its_share_at_first() {
        let (mut need, credit) = (Need::default(), Total::whole(50));
        let least = |need: &Need| need.least_grant(Time(0), credit, PACKETS, |grant| grant).0;
        assert_eq!(least(&need), Total::ZERO);
        need.granted(Total::whole(80), credit, PACKETS, true);
        assert_eq!(least(&need), PACKETS.ordinary);
    }

    #[test]
    fn a_large_packet_is_the_lanes_limit_until_enough_smaller_ones_are_seen() {
        let (mut sizes, limit) = (PacketSizes::default(), Total::whole(100));
        sizes.add(Total::whole(64), 2);
        assert_eq!(sizes.within(limit).large, limit);
        (0..1583).for_each(|_| sizes.add(Total::whole(1), 1));
        assert_eq!(sizes.within(limit).large, Total::whole(37));
    }
}
