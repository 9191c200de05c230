//! Payouts that the node's lost books had made, which their customers may ask for again under the same keys.
//!
//! The hub would repeat its first answer, though the money has come back since, and the node may lack what it takes to
//! ask. So the statement says how such a payout ends. If the hub has lost that line since, the payout is then treated
//! like any other that the hub has lost, so it makes no difference whether the retry comes before that or after.

use tallow_journal::{Context, EntryKey};
use tallow_ledger::{Line, Posting, Trace};
use tallow_money::{Method, Name};

use super::outbox::key_of;
use super::trail::Trail;
use super::{Funding, OwnLine, Parts};
use crate::business::Id;
use crate::store::{LostPayout, Memo, Side, entry_key};
use crate::types::history::{Payout, PayoutState, own_account};
use crate::types::request::Refusal;

fn memo_of(hub: Name, key: EntryKey) -> Memo<LostPayout> {
    Memo::new(entry_key("lost payout", own_account(), &format!("{hub} {}", Id { bytes: key })))
}

/// For a doubted line that takes money out, and that the books have no payout for.
pub fn note(cx: &mut Context<'_>, trail: &Trail, method: Method, line: &Line) {
    let (Posting { amount, to, .. }, place) = (line.posting, (trail.rewinds(), line.number));
    let lost = LostPayout { place, method, amount, to, memo: line.memo, is_back: false };
    memo_of(method.hub(), line.key).write(cx, &lost);
}

/// For any receipt that is booked as the node's own money. A return may come long after the doubted lines.
pub fn note_return(cx: &mut Context<'_>, method: Method, line: &Line) {
    let Some(Trace::Returns(key)) = line.trace else { return };
    let (memo, Posting { from, amount, .. }) = (memo_of(method.hub(), key), line.posting);
    let fits = |it: &LostPayout| {
        (it.to, it.method, it.amount) == (from, method, amount) && it.memo.is_some() == it.to.is_some()
    };
    if let Some(lost) = memo.find(cx).filter(fits) {
        memo.write(cx, &LostPayout { is_back: true, ..lost });
    }
}

/// The line by which the lost books had made `new`, if they had.
fn find(cx: &mut Context<'_>, new: &Payout) -> Option<LostPayout> {
    let fits = |it: &LostPayout| {
        (it.method, it.amount, it.to, it.memo) == (new.method, new.amount, new.to, new.memo)
    };
    memo_of(new.method.hub(), key_of(new)).find(cx).filter(fits)
}

impl Funding {
    /// Whether the statement shows how `new` ends. Its money has then left the equity already, or has come back.
    pub fn was_made(&self, cx: &mut Context<'_>, new: &Payout) -> bool {
        self.has_read_deposits(new.method) && find(cx, new).is_some()
    }

    /// Restored balances may have money that was spent, so none leaves the hub until the lost requests have been repeated.
    pub fn check_restore(&self, cx: &mut Context<'_>, new: &Payout) -> Result<(), Refusal> {
        let waits = new.to.is_none() && cx.journal.is_restoring() && !self.was_made(cx, new);
        if waits { Err(Refusal::AWAITS_RESTORE) } else { Ok(()) }
    }

    /// Ends a payout that has just been queued, if the lost books had made it. Gives it as it is then.
    pub(super) fn end_if_made(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, new: Payout) -> Payout {
        let (client, key) = (self.client(new.method.hub()), key_of(&new));
        let Some(lost) = find(cx, &new) else { return new };
        let ended = if lost.is_back { new.sent_back() } else { Payout { state: PayoutState::Paid, ..new } };
        if !lost.is_back && !ended.is_capital() {
            // Its line was booked as the node's own money.
            let change = lost.amount.0.cast_signed();
            client.own_money.push(OwnLine {
                method: lost.method,
                change,
                at: cx.now.wall,
                payout: Some(key),
            });
        }
        // One that is still unlisted goes again when the hub's loss has been counted.
        let is_owed = !client.trail.is_kept(lost.place) && !client.trail.unlisted.contains(&key);
        let account = client.accounts.get_mut(&lost.method.asset()).expect("the payout is queued in it");
        account.outbox.end(cx, parts, ended.clone(), Side::Equity);
        if is_owed {
            account.outbox.send_again(cx, parts, &client.trail, ended.clone());
        }
        ended
    }
}
