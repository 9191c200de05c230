//! Reads the stakes that format 3 stored in place of flights.

use super::flights::bundle_in;
use super::{LONGEST_EXPIRY, Switch};
use crate::books::Books;
use crate::store::{ClientPacket, Departure, FlightRecord, Source, StakeRecord};

impl Switch {
    /// A client's packet becomes a flight.
    pub(crate) fn replay_stake(&mut self, books: &mut Books, record: StakeRecord) {
        match record {
            StakeRecord::Pair(pair, counters) => self.old_doubts.replay_pair(books, pair, counters),
            StakeRecord::Listed(id, listed) => self.old_doubts.replay_listed(books, id, listed),
            StakeRecord::Judged(lane, lost) => _ = self.old_doubts.judged.insert(lane, lost),
            StakeRecord::Client(id, Some(ClientPacket { account, method, taken, fill, lane, question })) => {
                let bundle = bundle_in(&question);
                let departure = Departure {
                    source: Source::Client { account, method },
                    lane,
                    taken,
                    given: bundle.parts[0].amount,
                    fill,
                    parts: 1,
                    weight: 1,
                    conditions: self.conditions.of(&bundle).0,
                    life_ms: LONGEST_EXPIRY.as_millis() as u32,
                    is_packet: true,
                    question: Some(question),
                };
                self.replay(books, FlightRecord::Left(id, departure));
            }
            StakeRecord::Client(id, None) => self.replay(books, FlightRecord::Ended(id)),
            StakeRecord::Rate(..) | StakeRecord::Feared(..) => {}
        }
    }
}
