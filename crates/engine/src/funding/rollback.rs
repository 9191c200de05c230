//! Whether a hub still has all that it once confirmed to this node, and how the node goes on if it never will.
//!
//! A hub that was restored from an old copy numbers its statement's lines again, so new deposits would be passed over.
//! It has also undone payouts and holds that the books count on.

use std::collections::BTreeMap;

use tallow_journal::Context;
use tallow_ledger::{Hold, HoldId, Subscription};
use tallow_money::Name;
use tallow_wire::PublicKey;

use super::Parts;
use super::trail::Trail;
use crate::books::{Books, LaneId};
use crate::store::HubProgress;

/// The first thing that the hub has lost, in words.
pub fn lost(
    hub: Name,
    own: PublicKey,
    known: &HubProgress,
    books: &Books,
    subscription: &Subscription,
    holds: &BTreeMap<HoldId, Hold>,
) -> Option<String> {
    if subscription.sequence < known.confirmed {
        return Some(format!("batch {}", known.confirmed));
    }
    // Another line under the same number was booked at another time.
    let has_line = subscription.line_at.is_some_and(|at| known.line_at.is_none_or(|known| known == at));
    if known.line > 0 && !has_line {
        return Some(format!("statement line {}", known.line));
    }
    let lane = &books[lanes_behind(hub, own, books, holds).next()?.0];
    Some(format!("part of a hold in {} with {}", lane.method, lane.peer))
}

/// Bisects for the last line that the node and the hub share, by when each was booked. The hub's own count is only a
/// bound, since a mark does not name every start on old data that came before it.
#[derive(Clone, Copy)]
pub struct ForkSearch {
    least: u64,
    most: u64,
    /// The line whose time the hub is asked for next.
    pub asked: u64,
}

impl ForkSearch {
    pub fn up_to(most: u64) -> Self {
        Self { least: 0, most, asked: most }
    }

    /// Returns the shared lines once they are known.
    pub fn answered(&mut self, is_shared: bool) -> Option<u64> {
        if is_shared {
            self.least = self.asked;
        } else {
            self.most = self.asked - 1;
        }
        self.asked = self.least + (self.most - self.least).div_ceil(2);
        (self.least == self.most).then_some(self.least)
    }
}

/// Takes the hub as it now is, once its operator has accepted the loss, and says what is missing.
pub fn rewind(
    cx: &mut Context<'_>,
    (hub, own): (Name, PublicKey),
    (known, trail, parts): (&mut HubProgress, &mut Trail, &mut Parts<'_>),
    (subscription, shared_lines): (&Subscription, u64),
    holds: &BTreeMap<HoldId, Hold>,
) {
    known.confirmed = known.confirmed.min(subscription.sequence);
    if known.doubted.last < u64::MAX && shared_lines < known.line {
        known.doubted.last = known.doubted.last.min(shared_lines);
    }
    if shared_lines < known.line {
        tracing::error!(%hub, "the hub has lost lines {} to {} of the node's statement", shared_lines + 1, known.line);
        trail.rewind(cx, known, shared_lines);
        (known.line, known.line_at) = (shared_lines, None);
        known.unsearched_lines = known.unsearched_lines.min(shared_lines);
    }
    for (id, hold_out, hold_in) in Vec::from_iter(lanes_behind(hub, own, parts.books, holds)) {
        let (lane, was) = (&parts.books[id], parts.books[id].counters());
        tracing::error!(
            peer = %lane.peer, method = %lane.method,
            funded_out = %was.hold_out.funded.saturating_sub(hold_out.funded),
            funded_in = %was.hold_in.funded.saturating_sub(hold_in.funded),
            "the hub has lost orders on a lane's holds. Each end funds and captures again what its books show"
        );
        parts.observe(cx, id, |books, cx| books.rewind(cx, id, hold_out, hold_in));
    }
}

/// With both their holds, as the hub has them.
fn lanes_behind(
    hub: Name,
    own: PublicKey,
    books: &Books,
    holds: &BTreeMap<HoldId, Hold>,
) -> impl Iterator<Item = (LaneId, Hold, Hold)> {
    books.iter().filter(move |(_, lane)| lane.method.hub() == hub).filter_map(move |(id, lane)| {
        let reported = |payer, payee| {
            holds.get(&HoldId { payer, payee, asset: lane.method.asset() }).copied().unwrap_or_default()
        };
        let (out, inward, known) = (reported(own, lane.peer), reported(lane.peer, own), lane.counters());
        (out.merged(known.hold_out) != out || inward.merged(known.hold_in) != inward)
            .then_some((id, out, inward))
    })
}
