//! Judges the snapshots that a node accepts, and the age of the prices that it converts at.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_engine::prices::{CLOCK_TOLERANCE, MakerSettings, Prices, Reading, Sealed};
use tallow_wire::{NodeId, Now, Time, WallTime};

use super::record::Record;

/// The wall clock counts whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(1);

pub struct PriceWatch {
    validity: Duration,
    /// For each source of the node's prices, when the newest reading that it has had from there grows too old.
    /// Its own feed has no id.
    sources: BTreeMap<Option<NodeId>, Time>,
    /// A forgery shows at the first honest node that takes it, so only one beside a hostile node checks signatures.
    pub is_suspect: bool,
    accepted: u64,
    /// Each maker's highest number, while its snapshot is accepted but not in use. A crash may forget these.
    unused: BTreeMap<NodeId, u64>,
}

impl PriceWatch {
    pub fn new(maker: Option<&MakerSettings>) -> Self {
        let leaders = maker.iter().flat_map(|maker| &maker.follow);
        let mut sources: BTreeMap<_, _> = leaders.map(|leader| (Some(*leader), Time(0))).collect();
        if sources.is_empty() {
            sources.insert(None, Time(0));
        }
        let validity = Duration::from_millis(maker.map_or(0, |maker| maker.valid_ms.into()));
        Self { validity, sources, is_suspect: false, accepted: 0, unused: BTreeMap::new() }
    }

    pub fn feed(&mut self, now: Now, reading: &Reading) {
        self.note_reading(now, None, reading.read_at);
    }

    /// Judges what the node has accepted since the last call. That need not be in the last frame: frames may wait.
    pub fn judge(&mut self, now: Now, prices: &Prices, record: &mut Record) {
        let accepted = prices.counters().accepted;
        for back in (0..accepted - std::mem::replace(&mut self.accepted, accepted)).rev() {
            self.judge_one(now, prices.unsynced().nth_back(back as usize).unwrap_or_default(), record);
        }
    }

    fn judge_one(&mut self, now: Now, snapshot: &[u8], record: &mut Record) {
        let good = Sealed::split(snapshot).filter(|sealed| {
            let head = sealed.head;
            let maker = head.maker.node_id();
            now.wall < head.expires
                && head.issued <= now.wall + CLOCK_TOLERANCE
                && (!self.is_suspect || sealed.is_genuine())
                && Some(head.sequence) > record.sequence(maker).max(self.unused.get(&maker).copied())
        });
        match good {
            Some(Sealed { head, .. }) => {
                let maker = head.maker.node_id();
                self.unused.insert(maker, head.sequence);
                self.note_reading(now, Some(maker), head.read_at);
            }
            None => record.count_prices(|tally| tally.bad_snapshots += 1),
        }
    }

    /// Puts on record the numbers of the snapshots that have come into use, so that they outlive a crash.
    pub fn remember_used(&mut self, in_use: impl Fn(NodeId) -> Option<u64>, record: &mut Record) {
        self.unused.retain(|&maker, &mut highest| {
            let Some(used) = in_use(maker) else { return true };
            record.raise_sequence(maker, used.min(highest));
            used < highest
        });
    }

    /// Whether too few of the node's sources have a reading young enough to convert at.
    pub fn is_stale(&self, now: Time) -> bool {
        self.sources.values().filter(|until| now <= **until).count() <= self.sources.len() / 2
    }

    fn note_reading(&mut self, now: Now, source: Option<NodeId>, read_at: WallTime) {
        if let Some(until) = self.sources.get_mut(&source) {
            *until = (*until).max(now.time + self.validity + ROUNDING - now.wall.since(read_at));
        }
    }
}

#[cfg(test)]
mod tests {
    use tallow_engine::prices::{Board, Head, Shape, Snapshot};
    use tallow_money::{Amount, Ppm, Total};
    use tallow_wire::SecretKey;

    use super::*;

    fn at(ms: u64) -> Now {
        Now { time: Time(ms * 1000), wall: WallTime(ms) }
    }

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    fn maker() -> MakerSettings {
        MakerSettings::new("USD".parse().unwrap(), [].into(), Amount::MAX, Total::MAX, [].into())
    }

    /// Plays a node that accepts anything, at 10 s.
    fn accept(watch: &mut PriceWatch, record: &mut Record, [maker, signer]: [u8; 2], sequence: u64, ms: u64) {
        let (issued, expires) = (WallTime(ms), WallTime(ms + 3000));
        let shape = Shape { spread: Ppm(0), step: Ppm(0), rung: Amount::MAX };
        let snapshot = Snapshot {
            head: Head { maker: key(maker).public(), sequence, issued, read_at: issued, expires },
            board: Board { unit: "USD".parse().unwrap(), shape, ladders: Vec::new(), others: Vec::new() },
        };
        watch.is_suspect = true;
        watch.judge_one(at(10_000), &snapshot.seal(&key(signer)), record);
    }

    #[test]
    fn a_node_that_accepts_a_bad_snapshot_is_caught() {
        let (mut watch, mut record) = (PriceWatch::new(None), Record::new(0));
        accept(&mut watch, &mut record, [1, 1], 5, 10_000);
        assert_eq!(record.prices.bad_snapshots, 0);
        for (keys, sequence, ms) in
            [([1, 1], 5, 10_000), ([1, 2], 6, 10_000), ([1, 1], 7, 7000), ([1, 1], 8, 11_000)]
        {
            accept(&mut watch, &mut record, keys, sequence, ms);
        }
        assert_eq!(record.prices.bad_snapshots, 4);
    }

    #[test]
    fn a_number_outlives_a_crash_once_its_snapshot_can_be_used() {
        let is_caught = |in_use: &[Option<u64>], crashes: bool, again: u64| {
            let (mut watch, mut record) = (PriceWatch::new(None), Record::new(0));
            accept(&mut watch, &mut record, [1, 1], 5, 10_000);
            accept(&mut watch, &mut record, [1, 1], 6, 10_000);
            in_use.iter().for_each(|used| watch.remember_used(|_| *used, &mut record));
            if crashes {
                watch = PriceWatch::new(None);
            }
            accept(&mut watch, &mut record, [1, 1], again, 10_000);
            record.prices.bad_snapshots == 1
        };
        for (in_use, after_a_crash) in [
            (&[None][..], [false, false, false]),
            (&[None, Some(5)], [true, false, false]),
            (&[None, Some(5), Some(6)], [true, true, false]),
            (&[Some(6)], [true, true, false]),
        ] {
            assert_eq!([5, 6, 7].map(|again| is_caught(in_use, true, again)), after_a_crash, "{in_use:?}");
            assert_eq!(
                [5, 6, 7].map(|again| is_caught(in_use, false, again)),
                [true, true, false],
                "{in_use:?}"
            );
        }
    }

    #[test]
    fn a_price_is_stale_once_the_feed_or_most_leaders_are() {
        let mut fed = PriceWatch::new(Some(&maker()));
        fed.feed(at(10_000), &Reading::new([].into(), WallTime(9000)));
        assert_eq!([12_000, 12_002].map(|ms| fed.is_stale(at(ms).time)), [false, true]);

        let follow = [1, 2, 3].map(|leader| key(leader).public().node_id()).into();
        let (mut follower, mut record) =
            (PriceWatch::new(Some(&MakerSettings { follow, ..maker() })), Record::new(0));
        for (leader, ms) in [(1, 8000), (2, 9000), (3, 10_000)] {
            accept(&mut follower, &mut record, [leader; 2], 1, ms);
        }
        assert_eq!([12_000, 12_002].map(|ms| follower.is_stale(at(ms).time)), [false, true]);
    }
}
