//! The receiving end of a payment. Its only state is the payment's receipt in the history.

use tallow_ilp::stream::Kind;
use tallow_ilp::{Code, Reject};
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Round, Total};
use tallow_wire::sha256;

use super::receipts::{check_at_hand, fetch_receipt};
use crate::business::{Id, Invoice};
use crate::frame::{Bundle, Part, Rejection};
use crate::payments::Payments;
use crate::payments::envelope::{Earlier, Envelope, Tally, Terms, Verdict, sender_of, terms_of};
use crate::payments::host::Host;
use crate::payments::notes::Note;
use crate::payments::send::totals::less_slippage;
use crate::store::Needs;
use crate::switch::{Delivery, Passage, Reception};
use crate::types::address::{Address, INVITATION_MARK};
use crate::types::history::Receipt;
use crate::types::request::LONGEST_MEMO;
use crate::types::upstream::Upstream;

/// A bundle whose parts are all there, and all from the sender.
struct Opened {
    terms: Terms,
    sequence: u64,
    /// Each part has at least the amount that its sender asked for.
    parts_suffice: bool,
    preimages: Vec<[u8; 32]>,
}

impl Payments {
    /// Returns whether the bundle was taken. On `Err` nothing has changed, and the upstream party has yet to be told.
    pub(crate) fn deliver(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        delivery: &Delivery<'_>,
    ) -> Result<bool, Rejection> {
        let answer = self.receive(cx, host, delivery);
        let is_taken = matches!(answer, Ok(Reception::Taken { .. }));
        host.switch.settle(cx, &mut host.parts, delivery, answer).map(|()| is_taken)
    }

    fn receive(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        delivery: &Delivery<'_>,
    ) -> Result<Reception, Rejection> {
        let Delivery { passage, to, ref bundle, .. } = *delivery;
        if Address::split(bundle.destination).is_some_and(|(_, rest)| rest.starts_with(INVITATION_MARK)) {
            return self.receive_invited(cx, host, passage, to, bundle);
        }
        let envelope = self.envelope_for(cx, host, passage.upstream, bundle)?;
        let Some(opened) = open(&envelope, bundle) else {
            if let Some((note, so_far)) = bundle.parts.first().and_then(|part| envelope.open_note(part.data))
            {
                return self.receive_note(cx, host, delivery, (&envelope, Note::with(note, so_far)));
            }
            let preimage = open_probe(&envelope, bundle).ok_or_else(unexpected)?;
            host.parts.charge_errand(cx.now.time, passage.upstream)?;
            host.parts.account(to.account).map_err(|_| {
                Rejection::new(Code::F07_CANNOT_RECEIVE, "there is no such account")
                    .because(crate::FailureCause::NoSuchAccount)
            })?;
            return Ok(Reception::Taken {
                preimages: vec![preimage],
                data: Vec::new(),
                surplus: Amount::ZERO,
            });
        };
        if opened.terms.value == Amount::ZERO {
            host.parts.charge_errand(cx.now.time, passage.upstream)?;
        }
        let (tally, credit) = self.account_for(cx, host, &passage, &to, bundle.destination, &opened)?;
        let reply = |kind| envelope.seal_reply(kind, opened.sequence, passage.given, &tally);
        Ok(match credit {
            Ok(credit) => Reception::Taken {
                data: reply(Kind::Fulfill),
                surplus: passage.given.saturating_sub(credit),
                preimages: opened.preimages,
            },
            Err(reject) => Reception::Declined(Reject { data: reply(Kind::Reject), ..reject }),
        })
    }

    /// Brings the payment's receipt up to date. Also gives what the account gets, or why it gets nothing.
    fn account_for(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        passage: &Passage,
        to: &Address,
        destination: &str,
        opened: &Opened,
    ) -> Result<(Tally, Result<Amount, Reject>), Rejection> {
        let (key, mut receipt) = fetch_receipt(cx, to, destination)?;
        let (mut needs, named) =
            (Needs::default(), opened.terms.particulars.as_ref().and_then(|it| it.invoice));
        // A bundle that only closes reads no invoice, so a payment can end while the store is away.
        needs.invoice(
            cx,
            to.account,
            receipt.invoice.or(named.filter(|_| opened.terms.value > Amount::ZERO)),
        );
        if let Some(recall) = &opened.terms.recall
            && let Some(from) = sender_of(destination)
        {
            needs.payment(cx, self.seals.pad(recall.id, &from, recall.ticket));
        }
        let in_series = opened.terms.in_series.and_then(|it| Some((it, sender_of(destination)?)));
        in_series.inspect(|(it, from)| _ = needs.row(cx, it.row(from)));
        let may_be_credited = self.restore.was_restored();
        if may_be_credited {
            needs.refundable(cx, to.account, Id { bytes: key });
        }
        let is_from_home = may_be_credited && sender_of(destination) == Some(self.secrets.preparer.own_key());
        // Its sender has been restored too, and both may have lost it.
        let may_repeat = in_series.is_some_and(|(it, _)| it.may_be_old) && !is_from_home;
        let may_be_claimed = may_be_credited && (is_from_home || may_repeat);
        if may_be_claimed {
            self.claims_row(to.account, Id { bytes: key }).inspect(|row| _ = needs.row(cx, *row));
        }
        check_at_hand(&needs)?;
        let (is_unseen, was_closed) = (receipt.delivered == Total::ZERO, receipt.closed);
        let declined = || Reject::new(Code::F99_APPLICATION_ERROR, "", "");
        if let Some(number) = in_series.filter(|_| is_unseen).and_then(|(it, from)| it.replaced_by(cx, &from))
        {
            let earlier = Some(Earlier::ReplacedBy(number));
            return Ok((
                Tally { closed: true, earlier, ..tally_of(&receipt, Verdict::Spent) },
                Err(declined()),
            ));
        }
        let would_begin = is_unseen && !was_closed && opened.terms.value > Amount::ZERO;
        if would_begin && passage.fill.is_none() && matches!(passage.upstream, Upstream::Peer { .. }) {
            let first = || Receipt {
                taken: opened.terms.value.total(),
                delivered: passage.given.total(),
                ..receipt.clone()
            };
            host.check_credit_for(cx.now.time, to.method, || {
                opened
                    .terms
                    .pieces
                    .map(|it| it.total)
                    .or_else(|| opened.terms.intended(&first()))
                    .unwrap_or_default()
            })?;
        }
        let returned = opened
            .terms
            .recall
            .and_then(|it| self.returnable(cx, (&sender_of(destination)?, to), &it))
            .filter(|(key, payment)| !self.awaits_word(key, payment));
        // Both ends may have lost this return, and the operator has until the finish to credit it.
        let may_repeat_return = opened.terms.may_be_old_return
            && !is_from_home
            && returned.as_ref().is_some_and(|(_, it)| self.restore.may_have_had(cx.now.wall, it.at));
        if may_repeat_return && would_begin && self.restore.is_restoring() {
            return Err(awaits_finish());
        }
        let returned = returned.map(|(key, _)| key);
        if let Some((payment, recall)) = returned.zip(opened.terms.recall) {
            self.count_lost_return(cx, host, (payment, recall.id), opened.terms.voucher.as_deref());
        }
        let has_account = host.parts.settings.accounts.contains_key(&to.account) || returned.is_some();
        let gathered = self.remittances.gatherings.get(&key).map(|it| it.total);
        let pieces = opened.terms.pieces.filter(|_| would_begin || gathered.is_some());
        let credit = opened.terms.credit(passage.given, receipt.delivered);
        let particulars = opened.terms.particulars.as_deref().filter(|_| would_begin);
        // No piece locks an invoice, or dust could keep it from being paid. So each looks at it again.
        let promised = pieces.map_or(opened.terms.least, |it| it.total);
        let invoice = match gathered.filter(|_| opened.terms.value > Amount::ZERO) {
            Some(total) => receipt.invoice.map(|id| (id, Some(total))),
            None => {
                particulars.and_then(|it| Some((it.invoice?, it.exact.filter(|exact| *exact == promised))))
            }
        }
        .map(|(id, amount)| Invoice::payable(cx, to, id, amount, self.charged_receipts.contains(&key)));
        // A restored sender's repeat may name another total. It adds nothing to these pieces, but it can close them.
        let only_closes = pieces.is_some() && opened.terms.value == Amount::ZERO;
        let is_stray = gathered.is_some() && gathered != pieces.map(|it| it.total) && !only_closes;
        let full = tally_of(&receipt, Verdict::Full);
        let dust = |rejection: Rejection| (Tally { verdict: Verdict::Dust, ..full }, Err(rejection.reject));
        let verdict = match (self.dust.later_date(opened.terms.date), &invoice) {
            (Some(date), _) if would_begin => Verdict::Outdated(date),
            (_, Some(Err(why))) => Verdict::Unpayable(*why),
            _ if is_stray => Verdict::Spent,
            _ => take(&mut receipt, opened, credit, has_account),
        };
        if may_be_credited
            && (verdict != Verdict::Taken && receipt.closed || matches!(verdict, Verdict::Unpayable(_)))
        {
            check_not_credited(cx, (Id { bytes: key }, &receipt), &opened.terms)?;
        }
        // Only the operator's credit can show that it had arrived, and that may come until the finish.
        if may_repeat && self.restore.is_restoring() && opened.terms.value == Amount::ZERO && !was_closed {
            return Err(awaits_finish());
        }
        let is_apart =
            receipt.short && (pieces.is_some() || returned.is_none() && receipt.apart > Total::ZERO);
        let voucher = match returned {
            Some(payment) if verdict == Verdict::Taken => self.vouch_for_return(cx, &payment, credit),
            _ => is_apart.then(|| self.seals.voucher(Id { bytes: key }, to, receipt.delivered)),
        };
        let is_whole = receipt.closed && !receipt.short && receipt.delivered > Total::ZERO;
        let arrival_seal =
            opened.terms.origin.zip(opened.terms.payee.as_deref()).filter(|_| is_whole).and_then(
                |(origin, payee)| {
                    // Or a sender could have this node sign for a payee that the payment never named.
                    (would_begin || receipt.payee.as_deref() == Some(payee)).then(|| {
                        self.seals.arrival((Id { bytes: key }, origin.node, to), receipt.delivered, payee)
                    })
                },
            );
        let tally = Tally { voucher, arrival_seal, ..tally_of(&receipt, verdict) };
        let piece = pieces.filter(|_| gathered.is_some() || !receipt.closed);
        // Its payer was restored too, and pays again what the operator has made good.
        let is_credited = may_be_credited
            && opened.terms.value > Amount::ZERO
            && Receipt::has_stand_in(cx, to.account, Id { bytes: key });
        let is_doubted =
            is_credited || matches!(&invoice, Some(Ok(it)) if self.restore.may_have_been_paid(it));
        let needs_review = host.withholds(&receipt, passage.upstream, is_doubted);
        let is_withheld = needs_review && !self.own_swaps.contains_key(&key);
        let is_news = if verdict == Verdict::Taken {
            if let Some(swap) = self.own_swaps.get(&key).filter(|_| needs_review) {
                self.check_proceeds(host, swap, opened.terms.value, credit)?;
            }
            let room = match piece {
                _ if returned.is_some() => Ok(()),
                Some(it) => self.check_room_for_piece(
                    host,
                    (&key, to),
                    passage.upstream.party(),
                    (it.total, receipt.delivered),
                ),
                None => self.check_ceiling(host, to, credit),
            };
            if let Err(rejection) = room.and_then(|()| host.check_room_for_review(to, is_doubted)) {
                return Ok((full, Err(rejection.reject)));
            }
            if let Err(rejection) = self.afford_receipt(cx, host, passage, to) {
                return Ok(dust(rejection));
            }
            self.secrets.note_payment(destination);
            if would_begin {
                in_series.inspect(|(it, from)| it.note_arrival(cx, from));
                receipt.mark = opened.terms.mark;
                receipt.origin = opened.terms.origin.map(Box::new);
                receipt.payee.clone_from(&opened.terms.payee);
                receipt.payee.iter().for_each(|_| self.checks.earn(passage.upstream));
            }
            if let Some(particulars) = particulars {
                receipt.invoice = particulars.invoice;
                receipt.payer.clone_from(&particulars.payer);
                receipt.return_address = particulars.return_address.map(Box::new);
            }
            if let Some(Ok(invoice)) = invoice.filter(|_| piece.is_none() || receipt.closed) {
                invoice.mark_paid(cx, Id { bytes: key }, is_withheld);
            }
            true
        } else if tally.closed != was_closed && is_unseen {
            match self.close_unseen(cx, opened.terms.date) {
                Ok(takes_receipt) => takes_receipt,
                Err(rejection) => return Ok(dust(rejection)),
            }
        } else {
            tally.closed != was_closed
        };
        if is_news {
            let credit = if verdict == Verdict::Taken { credit } else { Amount::ZERO };
            match (returned, piece) {
                (Some(payment), _) => {
                    self.take_return(cx, host, payment, (key, receipt), (credit, may_repeat_return))
                }
                (_, Some(it)) if !receipt.closed => {
                    self.gather(cx, host, (key, receipt), (passage.upstream.party(), it), credit)
                }
                (_, Some(_)) if verdict != Verdict::Taken => self.end_gathering(cx, host, key),
                // Only its own frame closes a try of a return.
                (_, None) if receipt.apart > Total::ZERO => return Err(unexpected()),
                _ => {
                    self.remittances.gatherings.remove(cx, host.parts.accounts, key);
                    host.book_receipt(cx, (key, receipt), credit, is_withheld);
                    let is_own_try = in_series.is_some_and(|(_, from)| self.may_repeat_own_try(cx, from));
                    if is_withheld && verdict == Verdict::Taken && (is_doubted || is_own_try) {
                        host.screen_payout(cx, to.account, Id { bytes: key });
                    }
                    if is_withheld && may_be_claimed {
                        if may_repeat && self.restore.is_restoring() {
                            self.restore.expect_takers(cx, key);
                        }
                        self.keep_for_claims(cx, host, to.account, Id { bytes: key });
                    }
                }
            }
        }
        Ok((tally, (verdict == Verdict::Taken).then_some(credit).ok_or_else(declined)))
    }

    /// Any node on the way could add a gift to a screened account's swap. A bundle from before a restart has no plan to
    /// hold it against, so it is refused too, and the payment plans another.
    fn check_proceeds(
        &self,
        host: &Host<'_>,
        swap: &EntryKey,
        value: Amount,
        credit: Amount,
    ) -> Result<(), Rejection> {
        let band = host.parts.settings.quote_band_ppm;
        let flights = self.sending.get(swap).into_iter().flat_map(|sending| sending.flights());
        let mut plans = flights.filter_map(|flight| flight.plan.as_ref());
        if credit == Amount::ZERO || plans.any(|plan| credit.total() <= plan.most_for(value, band)) {
            return Ok(());
        }
        Err(Rejection::new(
            Code::T99_APPLICATION_ERROR,
            "a screened account's swap brings no more than was quoted",
        ))
    }

    pub(in crate::payments) fn check_ceiling(
        &self,
        host: &Host<'_>,
        to: &Address,
        amount: impl Into<Total>,
    ) -> Result<(), Rejection> {
        host.check_room_for_review(to, host.parts.accounts.policies.keeps_apart(to.account))?;
        host.parts.accounts.check_ceiling(
            to.account,
            &host.parts.settings.accounts[&to.account],
            to.method,
            amount.into(),
        )
    }

    fn envelope_for(
        &mut self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        upstream: Upstream,
        bundle: &Bundle<'_>,
    ) -> Result<Envelope, Rejection> {
        let sender = sender_of(bundle.destination).ok_or_else(unexpected)?;
        if !self.secrets.knows(&sender) {
            host.parts.charge_errand(cx.now.time, upstream)?;
        }
        self.secrets.envelope(&sender, bundle.destination).ok_or_else(unexpected)
    }
}

impl Terms {
    fn exact(&self) -> Option<Total> {
        self.particulars.as_ref()?.exact
    }

    /// What all of the payment would deliver, if the sender says. That of the release before says so only at times.
    fn intended(&self, so_far: &Receipt) -> Option<Total> {
        let whole = self.whole.or(self.stripe.map(|stripe| stripe.amount));
        let at_this_rate =
            |whole| so_far.delivered.scale(whole, so_far.taken, Round::Down).unwrap_or(Total::MAX);
        self.exact().or(whole.map(at_this_rate)).or(so_far.intended).map(|it| it.max(so_far.delivered))
    }

    /// What the account gets of a bundle that brings `arrived`.
    fn credit(&self, arrived: Amount, so_far: Total) -> Amount {
        self.exact().map_or(arrived, |exact| arrived.min(exact.saturating_sub(so_far).saturating_amount()))
    }
}

fn tally_of(
    &Receipt { taken, delivered, packets, closed, short, mark, .. }: &Receipt,
    verdict: Verdict,
) -> Tally {
    let was_completed = verdict != Verdict::Taken && closed && !short && taken > Total::ZERO;
    Tally {
        verdict,
        taken,
        delivered,
        packets,
        closed,
        voucher: None,
        arrival_seal: None,
        earlier: was_completed.then_some(Earlier::Completed),
        mark: mark.filter(|_| verdict != Verdict::Taken),
    }
}

/// Before a last word that would have the payer pay again what the operator has credited as lost. That credit does not
/// say what the payer sent, so there is no true tally to give.
fn check_not_credited(
    cx: &mut Context<'_>,
    (id, receipt): (Id, &Receipt),
    terms: &Terms,
) -> Result<(), Rejection> {
    let beyond = receipt.credited_beyond(cx, id);
    let (credited, was_completed) =
        (receipt.delivered + beyond, receipt.taken > Total::ZERO && !receipt.short);
    // A payer that has counted more than these books keeps that, and the credit may be for no more.
    let has_counted_all = match terms.counted {
        Some(counted) => counted >= credited,
        None if terms.offset <= receipt.taken => false,
        // Unless this is the last word, its closing follows.
        None if terms.value > Amount::ZERO => !receipt.closed,
        // A closing of 7ee4699c says only the least that it has counted.
        None => terms.least >= less_slippage(credited),
    };
    if beyond == Total::ZERO || was_completed || has_counted_all {
        return Ok(());
    }
    let cause = format!(
        "the receiver lost this payment in a restore, and has credited it by hand with {credited} {}: do not pay again",
        receipt.method
    );
    Err(Rejection::new(Code::T99_APPLICATION_ERROR, &cause))
}

fn awaits_finish() -> Rejection {
    let cause = "the receiver has been restored too, and answers for this once its operator has finished";
    Rejection::new(Code::T99_APPLICATION_ERROR, cause)
}

fn unexpected() -> Rejection {
    Rejection::new(Code::F06_UNEXPECTED_PAYMENT, "the bundle is not as its sender sealed it")
}

/// A probe is one packet of nothing, with no terms. Only a bundle's later parts lack those too, and their sequence is
/// never zero: fulfilling one of them would give its preimage away.
fn open_probe(envelope: &Envelope, bundle: &Bundle<'_>) -> Option<[u8; 32]> {
    let [Part { amount: Amount::ZERO, condition, data }] = bundle.parts[..] else { return None };
    let (packet, preimage) = (envelope.open_part(data)?, envelope.preimage(data));
    let has_terms = packet.frames.len() > 1;
    (packet.sequence == 0 && !has_terms && sha256(&preimage) == condition).then_some(preimage)
}

/// A hop can drop, repeat or mix parts, or change their conditions, and none of that gets past here.
fn open(envelope: &Envelope, bundle: &Bundle<'_>) -> Option<Opened> {
    let mut packets = bundle.parts.iter().map(|part| envelope.open_part(part.data));
    let first = packets.next()??;
    let (terms, sequence, mut parts_suffice) = (terms_of(&first)?, first.sequence, true);
    for ((index, part), packet) in (0..).zip(&bundle.parts).zip([Some(first)].into_iter().chain(packets)) {
        let packet = packet.filter(|packet| sequence.checked_add(index) == Some(packet.sequence))?;
        parts_suffice &= part.amount.0 >= packet.amount;
    }
    let preimages: Vec<_> = bundle.parts.iter().map(|part| envelope.preimage(part.data)).collect();
    let whole = usize::from(terms.parts) == bundle.parts.len()
        && terms.memo.len() <= LONGEST_MEMO
        && terms.payee.iter().all(|payee| terms.origin.is_some() && payee.check().is_ok())
        && terms
            .pieces
            .is_none_or(|it| terms.origin.is_some() && terms.exact().is_none_or(|exact| exact == it.total))
        && terms.particulars.iter().flat_map(|it| &it.payer).all(|payer| payer.check().is_ok())
        && bundle.parts.iter().zip(&preimages).all(|(part, preimage)| sha256(preimage) == part.condition);
    whole.then_some(Opened { terms, sequence, parts_suffice, preimages })
}

/// P3 is kept here: under the sender's minimum, the preimages stay with the receiver.
fn take(receipt: &mut Receipt, opened: &Opened, arrived: Amount, has_account: bool) -> Verdict {
    let Terms { offset, value, parts, least, last, ref memo, stripe, .. } = opened.terms;
    if value == Amount::ZERO {
        receipt.close();
    }
    // What has been taken only grows, so a volley can begin only once, and its other stripes follow only until the next.
    let volley =
        match stripe.map(|stripe| (stripe.volley, 1u16.checked_shl(stripe.index.into()).unwrap_or(0))) {
            Some((_, 0)) => None,
            Some((volley, bit)) if receipt.volley.0 == volley && receipt.volley.1 != 0 => {
                (receipt.volley.1 & bit == 0).then_some((volley, receipt.volley.1 | bit))
            }
            first => (offset == receipt.taken).then(|| first.unwrap_or_default()),
        };
    let Some(volley) = volley.filter(|_| !receipt.closed) else {
        return Verdict::Spent;
    };
    if !has_account {
        return Verdict::NoAccount;
    }
    let (taken, delivered) = (receipt.taken + value, receipt.delivered + arrived);
    // A stripe that a hop kept and refused has been replaced, so together they may come to more than the amount.
    if taken.max(delivered) > Total::MAX || stripe.is_some_and(|stripe| taken > stripe.amount) {
        return Verdict::Spent;
    }
    let (least, last) = match stripe {
        Some(stripe) => (receipt.delivered + least, taken >= stripe.amount),
        None => (least, last),
    };
    let least = opened.terms.pieces.filter(|_| last).map_or(least, |it| least.max(it.total));
    if delivered < least || arrived == Amount::ZERO || !opened.parts_suffice {
        return Verdict::UnderMinimum;
    }
    let last = last || opened.terms.exact() == Some(delivered);
    (receipt.taken, receipt.delivered, receipt.closed, receipt.volley) = (taken, delivered, last, volley);
    receipt.short = opened.terms.exact().map_or(!last, |exact| delivered < exact);
    receipt.intended = if receipt.short { opened.terms.intended(receipt) } else { Some(delivered) };
    // The account may have acted on it by the next piece.
    if receipt.packets == 0 {
        receipt.memo.clone_from(memo);
    }
    receipt.packets = receipt.packets.saturating_add(parts.into());
    Verdict::Taken
}
