//! Counts the payments and quotes that failed for want of a lane, or of room.

use tallow_money::{Method, Total};
use tallow_wire::WallTime;

use crate::payments::Payments;
use crate::types::address::Address;
use crate::types::demand::{Lack, Obstacle, Refusals};
use crate::types::failure::Failure;

impl Payments {
    pub(in crate::payments) fn note_turned_away(
        &mut self,
        now: WallTime,
        (from, to): (Method, &Address),
        amount: Total,
        why: &Failure,
    ) {
        let Some(lack) = why.lack() else { return };
        let receiver = (lack != Lack::MakerRoom).then_some(to.node);
        let obstacle = Obstacle { to: Some(to.method), receiver, ..Obstacle::new(lack, from) };
        self.turned_away.note(now, obstacle, Refusals::of(amount), None);
    }
}
