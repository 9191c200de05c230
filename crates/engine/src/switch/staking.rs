//! Rule 6 in the switch: which flights are at stake, and whether their lanes have room for that.

use tallow_ilp::{Code, Reject};
use tallow_money::{Amount, Round};

use super::{Downstream, Passage};
use crate::books::Books;
use crate::frame::{Bundle, Rejection};
use crate::store::Pair;
use crate::types::upstream::Upstream;

/// Senders are not told to make their packets smaller than this part of a lane's largest. They wait, or go round.
const SMALLEST_PART: u128 = 8;

impl Passage {
    /// Only for a bundle that goes from peer to peer with money.
    pub(super) fn pair(&self, downstream: Downstream) -> Option<Pair> {
        let (Upstream::Peer { lane: from, .. }, Downstream::Peer { lane: to, .. }) =
            (self.upstream, downstream)
        else {
            return None;
        };
        (self.given > Amount::ZERO).then_some(Pair { from, to })
    }

    /// `bundle` is as it would leave.
    pub(super) fn check_stake(
        &self,
        books: &Books,
        pair: Pair,
        bundle: &Bundle<'_>,
    ) -> Result<(), Rejection> {
        let (room, lasting_room) = books.room_to_relay(pair);
        if self.taken.total() <= room {
            return Ok(());
        }
        let largest = self.taken.share(bundle.largest_part(), self.given, Round::Up);
        let usual = books[pair.from].limits.map_or(0, |limits| limits.largest_packet.total().0);
        if largest.total() > lasting_room && lasting_room.0 > usual / SMALLEST_PART {
            return Err(Reject::too_large("", largest.0, lasting_room.saturating_amount().0).into());
        }
        Err(Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, "the lane's bound leaves no room to relay this"))
    }
}
