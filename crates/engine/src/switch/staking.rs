//! Rule 6 in the switch: which flights are at stake, and whether their lanes have room for that.

use tallow_ilp::{Code, Reject};
use tallow_journal::Context;
use tallow_money::{Amount, Round, Total};

use super::{Downstream, Flight, Parts, Passage, Switch};
use crate::books::{Books, Ending};
use crate::frame::{Bundle, BundleId, Rejection};
use crate::store::{Pair, Stake};
use crate::upstream::Upstream;

/// Senders are not told to make their packets smaller than this part of a lane's largest. They wait, or go round.
const SMALLEST_PART: u128 = 8;

impl Passage {
    /// Only for a bundle that goes from peer to peer.
    pub(super) fn stake(&self, downstream: Downstream) -> Option<(Pair, Stake)> {
        let (Upstream::Peer { lane: from, .. }, Downstream::Peer { lane: to, .. }) =
            (self.upstream, downstream)
        else {
            return None;
        };
        // What gives nothing can lose nothing. It may leave on a blank lane too, which no pair must outlive.
        let taken = if self.given == Amount::ZERO { Amount::ZERO } else { self.taken };
        Some((Pair { from, to }, Stake { taken: taken.total(), given: self.given.total() }))
    }
}

impl Flight {
    pub(super) fn end_stake(
        &self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        ending: Ending,
    ) {
        if let (Upstream::Payment { .. }, Downstream::Peer { lane, .. }) =
            (self.passage.upstream, self.downstream)
            && !matches!(ending, Ending::Counted(_))
            && self.passage.given > Amount::ZERO
        {
            // The peer may have counted the last run's copy and forgotten its Fulfill, so a Reject proves nothing.
            let is_of_last_run = self.bundle().resent;
            if is_of_last_run || ending != Ending::Void {
                parts.books.fear(cx, lane, self.passage.given, is_of_last_run);
            }
        }
        let Some((pair, stake)) = self.passage.stake(self.downstream) else { return };
        if ending == Ending::Unknown && stake.taken > Total::ZERO && self.bundle().is_question_for_next_hop()
        {
            parts.books.await_question(cx.now.time);
        }
        parts.books.end_stake(cx, id, (pair, stake), ending);
    }

    /// Gives back the room that a held flight has in its link's window.
    pub(super) fn end_hold(&self, parts: &mut Parts<'_>) {
        if let (Upstream::Peer { .. } | Upstream::Client { .. }, Downstream::Peer { link, .. }) =
            (self.passage.upstream, self.downstream)
            && self.held
        {
            parts.links[link].promised -= self.frame.len();
        }
    }
}

impl Switch {
    /// The next hop has restarted too, and cannot answer a repeat that had no room. Only with room may that go further.
    pub(super) fn wait_for_room(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        flight: Flight,
        frame: &[u8],
    ) {
        self.land(parts, cx.now.time, &flight);
        flight.end_stake(cx, parts, id, Ending::Void);
        let Passage { upstream, fill, .. } = flight.passage;
        fill.into_iter().for_each(|fill| parts.prices.cancel(fill));
        if let Upstream::Peer { lane, .. } = upstream {
            parts.books.charge_ceilings(lane);
        }
        self.refuse(cx, parts, upstream, no_room(), Some(frame));
    }
}

/// `bundle` is as it would leave.
pub(super) fn check_stake(
    cx: &mut Context<'_>,
    books: &mut Books,
    bundle: &Bundle<'_>,
    (pair, stake): (Pair, Stake),
) -> Result<(), Rejection> {
    let (room, lasting_room) = books.room_to_relay(cx, bundle, pair, stake);
    if stake.taken <= room {
        return Ok(());
    }
    let largest = stake.taken.share(bundle.largest_part().total(), stake.given, Round::Up);
    let usual = books[pair.from].limits.map_or(0, |limits| limits.largest_packet.total().0);
    if largest > lasting_room && lasting_room.0 > usual / SMALLEST_PART && !bundle.resent {
        return Err(
            Reject::too_large("", largest.saturating_amount().0, lasting_room.saturating_amount().0).into()
        );
    }
    Err(no_room())
}

fn no_room() -> Rejection {
    Rejection::new(Code::T04_INSUFFICIENT_LIQUIDITY, "the lane's bound leaves no room to relay this")
}
