//! A maker's sequence numbers, which rise through any restart at one sync for thousands.

use tallow_journal::{Position, Urgency};
use tallow_wire::WallTime;

use super::{Port, Record};

const BLOCK: u64 = 4096;

#[derive(Default)]
pub(super) struct Sequence {
    last: u64,
    /// No number above this has been used, in any run.
    reserved: u64,
    /// The part of that which is known to be on disk.
    durable: u64,
    written_at: Option<Position>,
}

impl Sequence {
    pub fn replay(&mut self, reserved: u64) {
        self.reserved = self.reserved.max(reserved);
        self.last = self.reserved;
    }

    pub fn record(&self) -> Option<Record> {
        (self.reserved > 0).then_some(Record::Reserved(self.reserved))
    }

    /// Reserves ahead, and says whether a number can be taken now. If not, a commit is on its way.
    pub fn is_ready(&mut self, wall: WallTime, port: &mut impl Port) -> bool {
        if self.durable == 0 && self.written_at.is_none() {
            // The clock lifts even a maker that has lost its whole journal above its old numbers.
            self.last = self.last.max(wall.0.saturating_mul(BLOCK));
        }
        if self.last + BLOCK / 2 > self.reserved {
            self.reserved = self.last + BLOCK;
            self.written_at = Some(port.append(Urgency::Now, Record::Reserved(self.reserved)));
        }
        if self.written_at.take_if(|position| *position <= port.committed()).is_some() {
            self.durable = self.reserved;
        }
        self.last < self.durable
    }

    pub fn is_waiting(&self) -> bool {
        self.written_at.is_some() && self.last >= self.durable
    }

    pub fn take(&mut self) -> u64 {
        self.last += 1;
        assert!(self.last <= self.durable, "a sequence number was used before its reservation was durable");
        self.last
    }
}
