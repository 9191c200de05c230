//! A sender reminds a receiver of a return that has not come, or of a remittance that it does not know. A receiver whose
//! restore has lost the money's arrival learns of it so, by its own word.
//!
//! That word cannot show what the lost books did next. So the money becomes a review, and only the operator sends it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_journal::{Context, EntryKey};
use tallow_money::Total;
use tallow_wire::{ExchangeKey, Signature, Time, sha256};

use super::returns::own_review;
use crate::accounts::Cause;
use crate::business::{Id, PayeeDetails, RemittanceState, Review, ReviewState, SignedStatus};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::notes::{Asker, Note};
use crate::store::{Needs, Side};
use crate::types::address::Address;
use crate::types::history::{Activity, Receipt, own_account};
use crate::types::origin::{Origin, Recall, Voucher};

/// Between two walks through the recourses. A return that is younger is not late.
const PERIOD: Duration = Duration::from_secs(30);
/// A walk takes one step in this time, which passes so many recourses, or sends so many notes.
const STEP: Duration = Duration::from_millis(100);
const PASSED_PER_STEP: usize = 1_024;
const NOTES_PER_STEP: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::payments) struct Reminder {
    pub id: Id,
    origin: Origin,
    word: Word,
}

/// What the receiver has said. A variant's place is its number on the wire.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Word {
    Pieces(Voucher),
    /// That it goes back, or that it waits or is taken, if the receiver has since lost it.
    Status(Box<SignedStatus>),
    /// That all of it has arrived. Its Fulfill says so before any status does.
    Arrival {
        amount: Total,
        payee: Box<PayeeDetails>,
        seal: [u8; 16],
    },
}

#[derive(Debug, Default)]
pub(super) struct Walk {
    pub due: Time,
    after: Option<EntryKey>,
}

impl Payments {
    pub(super) fn send_reminders(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        let (now, recourses, walk) = (cx.now.time, &self.remittances.recourses, &self.remittances.walk);
        if now < walk.due {
            return;
        }
        let (mut late, mut after) = (Vec::new(), None);
        for (key, recourse) in recourses.after(walk.after).take(PASSED_PER_STEP) {
            after = Some(key);
            if recourse.is_awaited && now >= recourses.since(&key) + PERIOD {
                late.push((key, recourse.voucher));
            }
            if late.len() == NOTES_PER_STEP {
                break;
            }
        }
        self.remittances.walk = Walk { due: now + after.map_or(PERIOD, |_| STEP), after };
        for (key, voucher) in late {
            self.remind(cx, host, key, voucher);
        }
    }

    pub(super) fn remind(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        voucher: Option<Voucher>,
    ) -> Option<()> {
        Needs::default().row(cx, key).then_some(())?;
        let Activity::Sent(payment) = Activity::find(cx, &key)? else { return None };
        let ((to, Recall { id, ticket }), method) = (self.recall_of(host, &payment)?, payment.order.from);
        let status = payment.status.map(|status| Word::Status(status.receipt.into()));
        let arrival = payment.arrival_seal.zip(payment.order.payee);
        let arrival =
            arrival.map(|(seal, payee)| Word::Arrival { amount: payment.delivered, payee, seal: *seal });
        let word = voucher.map(Word::Pieces).or(status).or(arrival)?;
        let origin = Origin { node: self.secrets.home, method, ticket };
        let note = Note::Reminder(Reminder { id, origin, word });
        self.send_note(cx, host, method, &to, note, Asker::Word(key)).then_some(())
    }

    /// What this node has said that it took.
    fn read_word(
        &self,
        host: &mut Host<'_>,
        (from, to): (&ExchangeKey, &Address),
        Reminder { id, origin, word }: &Reminder,
    ) -> Option<Total> {
        match word {
            Word::Pieces(it) => it.is_sealed_as(self.seals.voucher(*id, to, it.pieces)).then_some(it.pieces),
            Word::Arrival { amount, payee, seal } => {
                let own = self.seals.arrival((*id, origin.node, to), *amount, payee);
                // Hashed, so that the time that a comparison takes says nothing of the seal.
                (sha256(seal) == sha256(&own)).then_some(*amount)
            }
            // A customer has the status too, so the note must be its sender's.
            Word::Status(status) => {
                let sender = host.parts.routes.node(status.sender)?.exchange_key;
                let fits = (status.id, status.to, status.sender, sender) == (*id, *to, origin.node, *from);
                (fits && status.is_genuine()).then_some(status.amount)
            }
        }
    }

    /// Returns the last status of a lost remittance that the operator has settled. The sender reminds again if it must.
    pub(in crate::payments) fn hear_reminder(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (from, to): (&ExchangeKey, &Address),
        reminder: &Reminder,
    ) -> Option<SignedStatus> {
        let (id, taken) = (reminder.id, self.read_word(host, (from, to), reminder)?);
        let open = match &reminder.word {
            Word::Status(said) if !said.state.goes_back() => {
                (!said.state.is_decided()).then_some(())?;
                Some((&said.payee, &*said.note, said.at))
            }
            Word::Arrival { payee, .. } => Some((&**payee, "", cx.now.wall)),
            Word::Status(_) | Word::Pieces(_) => None,
        };
        if let Some((payee, note, said_at)) = open {
            let mut needs = Needs::without_waiting();
            needs.refundable(cx, to.account, id);
            needs.row(cx, Review::entry_key(own_account(), id.bytes));
            // Until the finish, the operator is still crediting what was lost.
            let may_sign =
                self.restore.was_restored() && !self.may_have_old_books() && needs.furthest.is_none();
            if may_sign && let Some(state) = end_of_lost(cx, to, id, taken) {
                let status = SignedStatus {
                    sender: reminder.origin.node,
                    to: *to,
                    id,
                    amount: taken,
                    payee: payee.clone(),
                    number: state.number(),
                    state,
                    note: note.into(),
                    at: cx.now.wall.max(said_at),
                    key: self.status_outbox.key.public(),
                    signature: Signature([0; 64]),
                };
                return Some(status.signed(&self.status_outbox.key));
            }
            (may_sign || self.remittances.returns.get(&id.bytes).is_some()).then_some(())?;
        }
        self.review_lost(cx, host, to, reminder, taken);
        None
    }

    /// What the books lack comes from the equity, as any lost receipt does.
    fn review_lost(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        to: &Address,
        reminder: &Reminder,
        taken: Total,
    ) {
        let (id, own, method) = (reminder.id, own_account(), to.method);
        let receipt = Receipt::with_id(cx, to, id);
        let lost = taken.saturating_sub(receipt.delivered);
        let must_wait = self.is_held
            || self.remittances.tries.contains_key(&id.bytes)
            || !host.parts.accounts.reviews.has_room(own, method);
        if lost == Total::ZERO || receipt.apart < receipt.delivered || must_wait {
            return;
        }
        let held = match Review::find(cx, own, id) {
            Ok(review) if review.state == ReviewState::Held => review.amount,
            // The operator has sent the known part somewhere else.
            Ok(review) if !review.is_on_its_way() => return,
            _ => Total::ZERO,
        };
        let (remittances, accounts) = (&mut self.remittances, &mut *host.parts.accounts);
        let gathered = remittances.gatherings.remove(cx, accounts, id.bytes).map(|it| it.pieces);
        let known = remittances.returns.remove(cx, accounts, id.bytes).map(|it| it.left).or(gathered);
        let (known, origin) = (known.unwrap_or_default(), Some(reminder.origin.into()));
        let receipt =
            Receipt { delivered: taken, apart: taken, short: true, closed: true, origin, ..receipt };
        Activity::Received(receipt).archive(cx, id.bytes);

        let memo = format!(
            "a restore lost {lost} of this, and its sender waits for it: return it, unless you have credited or returned it, or paid it out"
        );
        let review = Review { memo, ..own_review(cx, id, method, held + known) };
        if known > Total::ZERO {
            accounts.hold_for_review(cx, &review, known);
        }
        let review = Review { amount: review.amount + lost, ..review };
        accounts.post(cx, Side::Equity, Side::Held(own), (method, lost), Cause::Review(&review));
    }
}

/// What the operator has made of a lost remittance of this amount. One whose review is held may yet go either way.
fn end_of_lost(cx: &mut Context<'_>, to: &Address, id: Id, amount: Total) -> Option<RemittanceState> {
    let credit = Receipt::stand_in(to.account, id).find(cx).flatten();
    let is_credited = credit.is_some_and(|(sum, _)| sum == (to.method, amount));
    let receipt = Receipt::with_id(cx, to, id);
    if receipt.delivered == Total::ZERO {
        return is_credited.then_some(RemittanceState::Credited);
    }
    // Any other has a status of its own.
    (receipt.apart == receipt.delivered).then_some(())?;
    let review = Review::find(cx, own_account(), id).ok()?;
    if review.goes_to_origin {
        return (receipt.delivered >= amount).then_some(RemittanceState::Returned);
    }
    let stays_here = review.return_address.is_some_and(|it| it.node == to.node);
    (review.state == ReviewState::Returned && (is_credited || stays_here))
        .then_some(RemittanceState::Credited)
}
