//! A remittance's status: what its receiver says, and what its sender makes of that. A status moves no money.

use serde::{Deserialize, Serialize};
use tallow_journal::{Context, EntryKey};
use tallow_money::Total;
use tallow_wire::{ExchangeKey, NodeId, SecretKey, Signature, sha256};

use super::status_outbox::PER_NOTE;
use crate::business::{Disbursement, PaymentStatus, RemittanceState, Review, ReviewState, SignedStatus};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::notes::{Answer, Asker, Note};
use crate::store::{Needs, Return};
use crate::types::address::Address;
use crate::types::history::{Activity, News, Payment, Receipt};
use crate::types::origin::{Origin, Recall};
use crate::types::request::LONGEST_MEMO;

/// That of a payment which names a payee, and has arrived whole. A stranger may have chosen the id.
pub(in crate::payments) fn remittance(cx: &mut Context<'_>, id: &EntryKey) -> Option<Receipt> {
    whole_receipt(cx, id).filter(|it| it.payee.is_some())
}

fn whole_receipt(cx: &mut Context<'_>, id: &EntryKey) -> Option<Receipt> {
    let Ok(Activity::Received(receipt)) = Activity::open(&cx.journal.find(id)?, cx.journal.day_keys()) else {
        return None;
    };
    let is_whole = receipt.closed && !receipt.short && receipt.delivered > Total::ZERO;
    is_whole.then_some(receipt)
}

pub(super) fn status_of(
    cx: &mut Context<'_>,
    key: &SecretKey,
    id: &EntryKey,
) -> Option<(Origin, SignedStatus)> {
    let Receipt { id, account, method, at, delivered: amount, payee, origin, .. } = remittance(cx, id)?;
    let (id, payee, origin) = (id?, *payee?, *origin?);
    let review = Review::find(cx, account, id).ok();
    let at = review.as_ref().and_then(|review| review.decided_at).unwrap_or(at);
    let (state, note, at) = match review.map(|review| (review.payout, review.state)) {
        Some((Some(payout), _)) => (payout.state, payout.note, payout.at),
        Some((None, ReviewState::Held)) => (RemittanceState::Waiting, String::new(), at),
        Some((None, ReviewState::Returning | ReviewState::Returned)) => {
            (RemittanceState::Returned, String::new(), at)
        }
        Some((None, ReviewState::Released)) | None => (RemittanceState::Credited, String::new(), at),
    };
    let (sender, to) = (origin.node, Address { node: key.public().node_id(), method, account });
    let (number, signature) = (state.number(), Signature([0; 64]));
    let status =
        SignedStatus { sender, to, id, amount, payee, number, state, note, at, key: key.public(), signature };
    Some((origin, status.signed(key)))
}

impl Payments {
    /// Later books, which are lost or still to be fetched, may have decided otherwise.
    pub(crate) fn may_have_old_books(&self) -> bool {
        self.is_held || self.restore.is_restoring()
    }

    /// At the receiver. Relays see the id, so the ticket shows that it is the sender who asks.
    pub(in crate::payments) fn answer_status(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        recall: Recall,
        cancels: bool,
    ) -> Answer {
        // Hashed, so that the time that a comparison takes says nothing of the ticket.
        let is_senders =
            |it: &Receipt| it.recall().is_some_and(|own| sha256(&own.ticket) == sha256(&recall.ticket));
        let is_own = |it: &Return| sha256(&it.origin.ticket) == sha256(&recall.ticket);
        if self.remittances.returns.get(&recall.id.bytes).is_some_and(is_own)
            && remittance(cx, &recall.id.bytes).is_none()
        {
            return Answer::OnlyPieces;
        }
        let Some(receipt) = whole_receipt(cx, &recall.id.bytes).filter(is_senders) else {
            return Answer::Unknown;
        };
        if cancels {
            self.note_wish_to_return(
                cx,
                (receipt.account, recall.id),
                (RemittanceState::Cancelled, String::new()),
            );
        }
        if self.may_have_old_books() || self.status_outbox.may_be_old(recall.id) {
            if cancels
                && self.restore.is_restoring()
                && receipt.is_from(host.parts.id)
                && Review::find(cx, receipt.account, recall.id)
                    .is_ok_and(|it| it.payout.is_some_and(|it| it.may_be_cancelled()))
            {
                self.restore.ask_back(cx, recall.id.bytes, (RemittanceState::Cancelled, String::new()));
            }
            return Answer::Unknown;
        }
        if receipt.payee.is_none() {
            let review = Review::find(cx, receipt.account, recall.id);
            return Answer::GoesBack(review.is_ok_and(|it| it.goes_to_origin));
        }
        if cancels
            && let Ok(mut review) = Review::find(cx, receipt.account, recall.id)
            && let Some(payout) = review.payout.as_mut().filter(|it| it.may_be_cancelled())
        {
            payout.advance(RemittanceState::Cancelled, String::new(), cx.now.wall);
            self.return_to_origin(cx, host, &review);
        }
        status_of(cx, &self.status_outbox.key, &recall.id.bytes)
            .map_or(Answer::Unknown, |(_, status)| Answer::Status(status.into()))
    }

    /// At the sender.
    pub(in crate::payments) fn hear_statuses(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        from: ExchangeKey,
        statuses: Vec<([u8; 16], SignedStatus)>,
    ) -> Answer {
        if self.may_have_old_books() {
            return Answer::Unknown;
        }
        let hear = |(ticket, status): (_, SignedStatus)| {
            let payment = self.recalled(cx, &from, &Recall { id: status.id, ticket });
            payment.map_or(Heard::False, |payment| self.record_status(cx, host, payment, status))
        };
        // Each costs a look-up or a signature's check, so a false one ends the note. The rest come again.
        let mut recorded = Vec::new();
        for heard in statuses.into_iter().take(PER_NOTE).map(hear) {
            recorded.push(heard);
            if recorded.last() == Some(&Heard::False) {
                break;
            }
        }
        Answer::Recorded(recorded)
    }

    /// A receiver tells a status only for a day, and one of 7ee4699c sends the money without waiting for that.
    pub(in crate::payments) fn ask_for_word(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (key, payment): (EntryKey, &Payment),
        recall: Recall,
    ) {
        let is_open = payment.said().is_none_or(|said| !said.is_decided());
        if let Some(to) =
            payment.order.to.address().filter(|_| is_open && !self.remittances.asked.contains(&key))
            && self.send_note(
                cx,
                host,
                payment.order.from,
                to,
                Note::Status { recall, cancels: false },
                Asker::Word(key),
            )
        {
            self.remittances.asked.insert(key);
        }
    }

    pub(in crate::payments) fn hear_word(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        answer: Option<Answer>,
    ) {
        self.remittances.asked.remove(&key);
        let mut needs = Needs::default();
        needs.payment(cx, key);
        let Some(Activity::Sent(payment)) =
            (!needs.is_in_store()).then(|| Activity::find(cx, &key)).flatten()
        else {
            return;
        };
        match answer {
            Some(Answer::Status(status)) => {
                if !status.state.is_decided() {
                    self.remittances.said_open = Some((key, cx.now.time));
                }
                let is_kept = status.state == RemittanceState::Credited && self.only_awaits(&key, &payment);
                self.record(cx, host, (key, payment), *status, is_kept);
            }
            // A restore has lost the rest, so the receiver can neither sign for it nor pay it out. But what the lost
            // books had taken may have been handed over.
            Some(Answer::OnlyPieces)
                if payment.said().is_none_or(|said| said == RemittanceState::Waiting) =>
            {
                self.expect_return(cx, host, key, &payment)
            }
            // Shown its own word, the receiver can sign for what its operator decides.
            Some(Answer::OnlyPieces) if payment.said() == Some(RemittanceState::Taken) => {
                self.remind(cx, host, key, None);
            }
            _ => {}
        }
    }

    pub(in crate::payments) fn record_status(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        payment: (EntryKey, Box<Payment>),
        status: SignedStatus,
    ) -> Heard {
        self.record(cx, host, payment, status, false)
    }

    /// `is_kept`: asked about a return that it had only begun, the receiver says that its operator has kept the money.
    fn record(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (key, mut payment): (EntryKey, Box<Payment>),
        status: SignedStatus,
        is_kept: bool,
    ) -> Heard {
        if self.sending.contains_key(&key) {
            return Heard::Early;
        }
        let state = status.state;
        let known = payment.status.as_ref().map(|it| &it.receipt).filter(|it| it.number >= status.number);
        if let Some(own) = known {
            return if own.state == state { Heard::Known } else { Heard::Later(own.clone().into()) };
        }
        // To a restored receiver, any other answer would be leave to pay it out.
        if self.expects_return(&key, &payment) && !state.goes_back() && !is_kept {
            return Heard::Early;
        }
        let order = &payment.order;
        let erased = order.payee.as_deref().filter(|payee| payee.is_erased()).cloned();
        // No erasure at the receiver may keep its decision from being heard.
        let is_nameless =
            erased.is_some() || state.is_decided() && status.payee.is_erased() && order.payee.is_some();
        let payee = if is_nameless { Some(&status.payee) } else { order.payee.as_deref() };
        let is_of_payment = (status.sender, Some(&status.to), Some(status.id), Some(&status.payee))
            == (host.parts.id, order.to.address(), payment.id, payee);
        let is_well_formed = status.number == state.number()
            && state != RemittanceState::Returning
            && status.note.len() <= LONGEST_MEMO;
        if !(is_of_payment && status.amount >= payment.delivered && is_well_formed && status.is_genuine()) {
            return Heard::False;
        }
        // The receiver's word must not bring an erased name back.
        let receipt = SignedStatus { payee: erased.unwrap_or(status.payee), ..status };
        payment.status = Some(PaymentStatus { state, receipt }.into());
        payment.settle_status();
        (payment.news, payment.arrival_seal) = (News::Status, None);
        if state.goes_back() {
            self.expect_return(cx, host, key, &payment);
        } else if state.is_decided() {
            self.expect_no_return(cx, host, key);
            self.end_cover(cx, host, key);
        }
        Activity::Sent(payment).archive(cx, key);
        Heard::Known
    }
}

/// A variant's place is its number on the wire.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::payments) enum Heard {
    Known,
    /// The receiver has signed this since, which it may have lost in a restore.
    Later(Box<SignedStatus>),
    /// Its payment has yet to end, or is coming back.
    Early,
    False,
}

impl Disbursement {
    fn may_be_cancelled(&self) -> bool {
        self.state == RemittanceState::Waiting && !self.screened && self.key.is_none()
    }
}

impl Receipt {
    pub(crate) fn is_from(&self, node: NodeId) -> bool {
        self.origin.as_ref().is_some_and(|it| it.node == node)
    }
}

impl Payment {
    /// The receiver's word that it has sent the money back shows only once the money is back.
    pub(super) fn settle_status(&mut self) {
        let is_back = self.is_restored();
        if let Some(status) = &mut self.status {
            let said = status.receipt.state;
            status.state = if said.goes_back() && !is_back { RemittanceState::Returning } else { said };
        }
    }
}
