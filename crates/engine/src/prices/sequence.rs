//! A maker's sequence numbers, which rise through any restart, and keep step with its clock where they can.
//!
//! So a reader that has lost its journal can still tell by its clock which numbers it may have seen.

use std::time::Duration;

use tallow_wire::WallTime;

use super::port::{Port, Record};

const PER_MS: u64 = 4096;
/// How far ahead of the clock one sync reserves numbers.
const LEAD: Duration = Duration::from_secs(4);

/// The lowest sequence number that a maker signs at this time.
pub fn first_number(wall: WallTime) -> u64 {
    wall.0.saturating_mul(PER_MS)
}

#[derive(Default)]
pub(super) struct Sequence {
    last: u64,
    /// No number above this has been used, in any run.
    reserved: u64,
    /// The part of that which is known to be on disk.
    durable: u64,
    is_writing: bool,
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
        // Without a record, a journal may have been lost that had reserved ahead.
        let lead = if self.reserved == 0 { LEAD } else { Duration::ZERO };
        self.last = self.last.max(first_number(wall + lead));
        let room = |lead: Duration| first_number(wall + lead).max(self.last.saturating_add(PER_MS));
        if !self.is_writing && self.durable < room(LEAD / 2) {
            self.reserved = self.reserved.max(room(LEAD).saturating_add(PER_MS));
            self.is_writing = true;
            port.commit(Record::Reserved(self.reserved));
        }
        self.last < self.durable
    }

    pub fn on_durable(&mut self, reserved: u64) {
        (self.durable, self.is_writing) = (reserved, false);
    }

    pub fn is_waiting(&self) -> bool {
        self.is_writing && self.last >= self.durable
    }

    pub fn take(&mut self) -> u64 {
        self.last += 1;
        assert!(self.last <= self.durable, "a sequence number was used before its reservation was durable");
        self.last
    }
}
