//! The takes, paid-outs, cancels and returns of a remittance that cannot take them just now: the books lack it, or it is
//! under review. After a restore each may repeat a lost one. So it is kept under the payment's id, and holds once the
//! remittance is made again or released.

use tallow_journal::{Context, EntryKey};
use tallow_money::Name;

use crate::accounts::Free;
use crate::business::{Id, RemittanceState, Review, ReviewState};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::store::{Memo, entry_key};
use crate::types::history::{Receipt, own_account};
use crate::types::request::Refusal;

/// Up to two keys that have asked to take it, and whether it is said to be paid out.
type Claims = (Vec<String>, bool);
/// What it is to go back as, and with which reason.
type Wish = (RemittanceState, String);

impl Payments {
    /// The row of those claims.
    pub(crate) fn claims_row(&self, account: Name, id: Id) -> Option<EntryKey> {
        self.restore.was_restored().then(|| entry_key("unmade remittance", account, &id.to_string()))
    }

    /// The row of a cancel or return.
    pub(crate) fn wish_row(&self, id: Id) -> Option<EntryKey> {
        self.restore.was_restored().then(|| entry_key("asked back", own_account(), &id.to_string()))
    }

    /// Whether a remittance that the books lack may still be repeated or charged.
    pub(crate) fn may_yet_be_made_again(&self) -> bool {
        self.restore.is_restoring() || !self.undecided.is_empty()
    }

    /// Whether the lost books may have had this open remittance, and taken it further.
    pub(crate) fn may_have_lost_steps(&self, cx: &mut Context<'_>, (account, id): (Name, Id)) -> bool {
        let is_open = |it: &Review| it.state == ReviewState::Held && it.payout.is_some();
        self.restore.expects_repeats(cx.now.wall)
            && Review::find(cx, account, id).is_ok_and(|it| {
                is_open(&it) && (!self.restore.is_after_finish(it.at) || self.is_local(cx, id))
            })
    }

    fn is_local(&self, cx: &mut Context<'_>, id: Id) -> bool {
        Receipt::of_any_account(cx, id).is_some_and(|it| it.is_from(self.secrets.home))
    }

    /// For a cancel or return that is not carried out now. Another node's books would show a lost one.
    pub(crate) fn note_wish_to_return(&self, cx: &mut Context<'_>, (account, id): (Name, Id), wish: Wish) {
        if self.may_have_lost_steps(cx, (account, id))
            && self.is_local(cx, id)
            && let Some(memo) = self.wish_row(id).map(Memo::new).filter(|it| it.find(cx).is_none())
        {
            memo.write(cx, &wish);
        }
    }

    /// For a review that the operator has just released, and that is kept for no key. Returns the key to keep it for.
    /// If a till has asked for it, the release was a decision for the till, and not for a cancel or return.
    pub(crate) fn follow_repeated_steps(
        &mut self,
        cx: &mut Context<'_>,
        (account, id): (Name, Id),
    ) -> Option<String> {
        if let Some((keys, _)) = self.claims_of(cx, account, id) {
            return <[String; 1]>::try_from(keys).ok().map(|[key]| key);
        }
        let wish = Memo::<Wish>::new(self.wish_row(id)?).find(cx)?;
        self.restore.ask_back(cx, id.bytes, wish);
        None
    }

    fn claims_of(&self, cx: &mut Context<'_>, account: Name, id: Id) -> Option<Claims> {
        Memo::new(self.claims_row(account, id)?).find(cx)
    }

    /// For a take under `key`, or else a paid-out. Returns whether it is kept.
    pub(crate) fn note_claim(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (account, id): (Name, Id),
        key: Option<String>,
    ) -> Result<bool, Refusal> {
        let has_account = host.parts.settings.accounts.contains_key(&account);
        let Some(row) = self.claims_row(account, id).filter(|_| has_account) else { return Ok(false) };
        let memo = Memo::<Claims>::new(row);
        let (mut keys, mut is_paid_out) = memo.find(cx).unwrap_or_default();
        match key {
            _ if is_paid_out => return Ok(true),
            Some(key) if keys.len() > 1 || keys.contains(&key) => return Ok(true),
            Some(key) => keys.push(key),
            None => is_paid_out = true,
        }
        let rows = &mut host.parts.accounts.free_rows;
        rows.admit(cx.now.time, account, Free::Payment)?;
        rows.add(cx.now.time, account, Free::Payment);
        memo.write(cx, &(keys, is_paid_out));
        // After the finish a refused take need be no repeat, so alone it does not stand in the way of a return.
        if is_paid_out || self.restore.is_restoring() {
            self.keep_for_claims(cx, host, account, id);
        }
        Ok(true)
    }

    /// Once it has been booked, or has a new claim. One that was paid out stays taken until its account says so again.
    pub(in crate::payments) fn keep_for_claims(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        account: Name,
        id: Id,
    ) {
        let Some((keys, is_paid_out)) = self.claims_of(cx, account, id) else { return };
        let Ok(mut review) = Review::find(cx, account, id) else { return };
        let Some(payout) = review.payout.as_mut().filter(|it| it.state == RemittanceState::Waiting) else {
            return;
        };
        if is_paid_out && !review.is_arriving {
            payout.advance(RemittanceState::Taken, String::new(), cx.now.wall);
        } else if self.restore.is_restoring() {
            // The finish weighs them against what is still to be repeated.
            self.restore.expect_takers(cx, id.bytes);
            return keys.iter().for_each(|key| _ = self.restore.note_taker(cx, id.bytes, key));
        }
        payout.keep_for(&keys);
        host.parts.accounts.reviews.amend(cx, &review);
    }
}
