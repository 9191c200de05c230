//! Whether a hub still has all that it once confirmed to this node.
//!
//! A hub that was restored from an old copy numbers its statement's lines again, so new deposits would be passed over.
//! It has also undone payouts and holds that the books count on.

use std::collections::BTreeMap;

use tallow_ledger::{Hold, HoldId, Subscription};
use tallow_money::Name;
use tallow_wire::PublicKey;

use crate::books::Books;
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
    books.iter().filter(|(_, lane)| lane.method.hub() == hub).find_map(|(_, lane)| {
        let is_behind = |payer, payee, known: Hold| {
            let reported =
                holds.get(&HoldId { payer, payee, asset: lane.method.asset() }).copied().unwrap_or_default();
            reported.merged(known) != reported
        };
        (is_behind(own, lane.peer, lane.counters().hold_out)
            || is_behind(lane.peer, own, lane.counters().hold_in))
        .then(|| format!("part of a hold in {} with {}", lane.method, lane.peer))
    })
}
