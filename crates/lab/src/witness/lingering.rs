//! The flights that got time after they had left the lanes' sums. A node that takes that time must have kept their room.

use rustc_hash::FxHashMap;
use tallow_money::Total;

use super::flights::{Books, Flight};
use super::lane::Lane;
use super::record::{Key, Record};

#[derive(Default)]
pub struct Lingering {
    others: FxHashMap<Key, Others>,
    sent: u64,
}

/// What else flew on a flight's lanes when its time came. By the time that its Fulfill has committed, the room is free.
struct Others {
    flying_out: Total,
    flying_in: Total,
    /// How many flights had left. Those that have the same number needed their room at once.
    sent: u64,
}

impl Lingering {
    pub fn note_sent(&mut self, key: Key) {
        self.others.remove(&key);
        self.sent += 1;
    }

    pub fn offer(&mut self, key: Key, flight: &Flight, lanes: &[Lane]) {
        let Some(source) = flight.source else { return };
        let (flying_out, flying_in) = (lanes[flight.lane].flying_out, lanes[source.lane].flying_in);
        self.others.insert(key, Others { flying_out, flying_in, sent: self.sent });
    }

    /// The node shows that it has taken the time. Returns whether the flight is one of these.
    pub fn take(&mut self, key: Key, books: &mut Books<'_>) -> bool {
        let Some(Others { flying_out, flying_in, sent }) = self.others.remove(&key) else { return false };
        let Some(Flight { lane, value, source: Some(source), .. }) = books.record.flight(&key) else {
            return false;
        };
        books.record.tally_mut(lane).over_cap +=
            u32::from(flying_out + value.total() > books.lanes[lane].cap());
        books.record.tally_mut(source.lane).over_cap +=
            u32::from(flying_in + source.least.total() > books.lanes[source.lane].cap_in());
        for (key, others) in self.others.iter_mut().filter(|(_, it)| it.sent == sent) {
            let Some(flight) = books.record.flight(key) else { continue };
            if flight.lane == lane {
                others.flying_out += value;
            }
            if flight.source.is_some_and(|it| it.lane == source.lane) {
                others.flying_in += source.least;
            }
        }
        true
    }

    pub fn sweep(&mut self, record: &Record) {
        self.others.retain(|key, _| record.flight(key).is_some());
    }
}
