//! What an account says of a remittance that the books lack. One from this node is made again only when it is repeated or
//! charged, and must not then be open to a cancellation or another key.

use tallow_journal::{Context, EntryKey};
use tallow_money::Name;

use crate::accounts::Free;
use crate::business::{Id, RemittanceState, Review};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::store::{Memo, entry_key};
use crate::types::request::Refusal;

/// Up to two keys that have asked to take it, and whether it is said to be paid out.
type Claims = (Vec<String>, bool);

impl Payments {
    /// The row of those claims.
    pub(crate) fn unmade_row(&self, account: Name, id: Id) -> Option<EntryKey> {
        self.restore.was_restored().then(|| entry_key("unmade remittance", account, &id.to_string()))
    }

    /// For a take under `key`, or else a paid-out, that has found no review. Returns whether it is kept.
    pub(crate) fn note_unmade(
        &self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (account, id): (Name, Id),
        key: Option<String>,
    ) -> Result<bool, Refusal> {
        let may_come = self.restore.is_restoring() || !self.undecided.is_empty();
        let has_account = host.parts.settings.accounts.contains_key(&account);
        let Some(row) = self.unmade_row(account, id).filter(|_| may_come && has_account) else {
            return Ok(false);
        };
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
        Ok(true)
    }

    /// For money from this node that has just been booked. One that was paid out stays taken until its account says so again.
    pub(in crate::payments) fn keep_for_claims(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        account: Name,
        id: Id,
    ) {
        let claims = self.unmade_row(account, id).and_then(|row| Memo::<Claims>::new(row).find(cx));
        let Some((keys, is_paid_out)) = claims else { return };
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
