//! What a sender makes of the answer to a bundle: the charge to the account, and the lesson for the next try.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_ilp::stream::Kind;
use tallow_journal::Context;
use tallow_money::{Amount, Ppm, Round, Total};
use tallow_wire::{Time, WallTime};

use super::progress::{Attempt, Progress};
use super::sending::Sending;
use crate::admission::PROMPT_RETRIES;
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::envelope::{Earlier, Verdict};
use crate::payments::host::Host;
use crate::payments::plan::{Flight, Plan};
use crate::routes::{self, Path, Refusal, Trip};
use crate::store::Repeat;
use crate::switch::{Outcome, lesson};
use crate::types::cause::FailureCause;
use crate::types::order::Order;

/// A lane that is only waiting for a top-up has room again sooner.
const LET_DOWN_AFTER: Duration = Duration::from_secs(1);

impl Payments {
    pub(super) fn absorb(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        number: u32,
        outcome: Outcome,
    ) {
        let flight = sending.land(number);
        let attempt = sending.progress.attempts.extract_if(.., |attempt| attempt.number == number).next();
        let (Some(Flight { since, plan, .. }), Some(attempt), Some(keys)) =
            (flight, attempt, sending.envelope.take())
        else {
            unreachable!("only a bundle in flight has an outcome");
        };
        // Only a bundle from before this start has no plan, or a lost swap's, whose receipt has just been written.
        let outcome = match plan {
            None => self.void_if_receipt_is_lost(cx, host, &sending.progress, attempt.value, outcome),
            Some(_) => outcome,
        };
        sending.hold(host);
        plan.iter().for_each(|plan| host.parts.routes.vacate(&plan.path, &plan.amounts));
        if let (Some(plan), Outcome::Fulfilled(_)) = (&plan, &outcome)
            && attempt.value > Amount::ZERO
        {
            for (maker, pair, amount) in plan.swaps(sending.progress.exit().1) {
                let taken = amount.share(attempt.value, plan.value, Round::Up);
                host.parts.prices.note_swap(cx.now, maker, pair, taken);
            }
            self.time(cx, host, sending, plan, Trip::Took(cx.now.time.since(since)));
            self.fees.note(cx.now.time, &sending.want(), plan);
            self.fees.record(cx, &sending.want());
            host.parts.routes.misquotes.clear(&sending.want(), &plan.path);
        } else if let Some(plan) = &plan
            && attempt.value > Amount::ZERO
            && sending.is_let_down(cx.now.time)
        {
            host.parts.routes.misquotes.add(cx.now.time, &sending.want(), &plan.path, attempt.value);
        }
        if outcome.rejection().is_none() && attempt.value > Amount::ZERO && !sending.is_closing(cx.now.time) {
            // It has got past that refusal, which so was not final.
            sending.progress.payment.failure.take_if(|failure| failure.code.starts_with('F'));
        }
        if sending.progress.outside.is_some() {
            if outcome.rejection().is_none() && attempt.value > Amount::ZERO {
                sending.log_attempt(cx.now.time, plan.as_ref().map(|plan| &plan.path), None);
            }
            return self.absorb_outside(cx, host, sending, (since, &keys.1, plan), &attempt, &outcome);
        }
        let (now, sent, setbacks) = (cx.now.time, sending.progress.payment.sent, sending.setbacks);
        let open = |kind, data| keys.1.open_reply(kind, attempt.first_sequence(), data);
        let mut reply = match &outcome {
            Outcome::Fulfilled(data) => {
                // The switch has charged the account, in the record that counted the Fulfill.
                sending.progress.count_fulfilled(&attempt);
                self.spend(cx, host, sending, sent + attempt.value);
                open(Kind::Fulfill, data)
            }
            Outcome::Rejected(rejection) => open(Kind::Reject, &rejection.reject.data),
        };
        sending.envelope = Some(keys);
        if let Some((tally, _)) = reply
            .as_mut()
            .filter(|_| sending.progress.repeat == Repeat::Maybe && sending.unsettled.total() == Total::ZERO)
        {
            *tally = sending
                .progress
                .own_part_of(*tally, self.secrets.preparer.mark(&sending.progress, &sending.key));
            sending.progress.follow_lost_books(tally);
            sending.hold(host);
        }
        let at_home = plan.is_none().then(|| self.taken_at_home(cx, &sending.progress)).flatten();
        let reply = reply.filter(|(tally, _)| at_home.is_none_or(|taken| tally.taken <= taken));
        let reply = reply.filter(|(tally, _)| sending.progress.could_have_taken(tally.taken));
        if let Some((tally, _)) = &reply {
            sending.progress.believe(tally);
            if tally.closed {
                sending.close();
            }
        }
        self.charge_told(cx, host, sending);

        let moved = sending.progress.payment.sent > sent;
        let path = || plan.as_ref().map(|plan| plan.path.clone());
        // A hop says so only on a new connection, so its route is back. A liar gains one more try.
        let is_back = reply.is_none()
            && setbacks == 0
            && outcome.rejection().is_some_and(|it| it.cause == FailureCause::NotDelivered);
        let taught = match (&outcome, reply.map(|(tally, _)| tally.verdict)) {
            (Outcome::Rejected(rejection), None) => {
                sending.refused(now, &attempt, path(), rejection);
                if is_back {
                    sending.avoid.clear();
                    sending.proven = path();
                }
                self.refetch_price(cx, host, plan.as_ref(), rejection);
                lesson(rejection)
            }
            (Outcome::Rejected(_), Some(Verdict::UnderMinimum)) => {
                let cause = "less than the minimum reached the receiver";
                sending.set_back(
                    now,
                    path(),
                    &Rejection::new(Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, cause)
                        .on_behalf_of(sending.progress.exit().0),
                );
                sending.seat.owe_retry();
                plan.iter().for_each(|plan| host.parts.routes.refetch_fees(cx.now, &plan.path, usize::MAX));
                routes::Outcome::Short
            }
            // The route is sound, and the receiver may take other payments.
            (Outcome::Rejected(rejection), Some(verdict @ (Verdict::Full | Verdict::Dust))) => {
                let cause =
                    if verdict == Verdict::Full { FailureCause::ReceiverFull } else { rejection.cause };
                let (route, rejection) =
                    (plan.as_ref().map(|plan| &plan.path), &rejection.clone().because(cause));
                sending.log_attempt(now, route, Some(rejection));
                sending.set_back_unlogged(now, route, rejection);
                if !sending.is_flying() {
                    if verdict == Verdict::Full {
                        sending.halve(attempt.value);
                    } else {
                        self.refused_dust.note(now, &sending.progress, attempt.value);
                    }
                    sending.seat.owe_retry();
                    self.give_up_place(cx.now.time, sending);
                }
                routes::Outcome::Delivered { shortfall: Ppm(0), took: now.since(since) }
            }
            (_, verdict) => {
                let was_behind = verdict == Some(Verdict::Spent) && sending.progress.told > attempt.offset;
                let path = plan.as_ref().map(|plan| &plan.path);
                if moved {
                    sending.log_attempt(now, path, None);
                } else if !was_behind {
                    sending.turned_away(now, path, verdict);
                }
                let taken = reply.filter(|_| verdict == Some(Verdict::Taken)).zip(plan.as_ref());
                routes::Outcome::Delivered {
                    shortfall: taken
                        .map_or(Ppm(0), |((_, arrived), plan)| shortfall(plan.delivered, arrived)),
                    took: now.since(since),
                }
            }
        };
        if let Some(Earlier::ReplacedBy(number)) = reply.and_then(|(tally, _)| tally.earlier) {
            sending.progress.payment.failure = Some(sending.progress.why_replaced(number).into());
        }
        // The closings of a backlog drain at the rate at which they are answered, as its deliveries would.
        if sending.is_closed() && !moved {
            self.admission.on_delivery(&mut sending.seat);
        }
        // A refusal waits for no commit on its way back, so beside it every delivery would look late.
        if let (Some(plan), Outcome::Fulfilled(_)) = (&plan, &outcome) {
            self.admission.on_round_trip(
                now,
                sending.progress.corridor(),
                &sending.seat,
                &plan.path,
                now.since(since),
            );
        }
        self.end_try(now, sending, outcome.rejection().filter(|_| reply.is_none() && !is_back));
        if let Some(plan) = plan.as_ref().filter(|_| !is_back) {
            host.parts.routes.report_bundle(cx.now, &plan.path, taught);
        }
        // A volley is one try, however many stripes it has.
        if !sending.progress.attempts.is_empty() {
            sending.setbacks = setbacks;
        } else if sending.progress.payment.sent > attempt.offset {
            (sending.setbacks, sending.fetches) = (0, 0);
            sending.widen();
            // Or one refusal would keep the rest of a long payment off its cheapest route.
            if !plan.as_ref().is_some_and(|plan| sending.is_regrowing_on(&plan.path)) {
                sending.avoid.clear();
            }
        }
        if moved {
            self.admission.on_delivery(&mut sending.seat);
            sending.renew_timeout(cx);
            // A payment that is about to end needs no record of this step.
            if sending.final_state(now).is_none() {
                sending.record(cx);
            }
        }
    }

    /// Moves the payment's `sent` up to `until`, out of what it had reserved, and returns the step.
    pub(in crate::payments) fn spend(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        until: Total,
    ) -> Total {
        // The account has paid for the bundle. What a firm quote costs beyond its amount is the operator's to pay.
        if sending.progress.cover.is_some() {
            let Order { account, from, .. } = sending.progress.payment.order;
            let beyond =
                until.saturating_sub(sending.progress.payment.sent.max(sending.progress.net_amount()));
            host.underwrite(cx, (account, from), -beyond);
            host.parts.accounts.under_way_mut(account, from).unbooked -= beyond;
        }
        let payment = &mut sending.progress.payment;
        let step = until.saturating_sub(payment.sent);
        payment.sent = payment.sent.max(until);
        payment.in_doubt = payment.in_doubt.saturating_sub(step);
        sending.hold(host);
        step
    }

    /// The customer pays for what the receiver took, even if its Fulfill was lost on the way back. That waits until
    /// nothing is in flight, since the receiver's total may count a bundle whose Fulfill is still to come. Returns whether
    /// there was anything to pay.
    pub(super) fn charge_told(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) -> bool {
        let Progress { attempts, told, payment, .. } = &sending.progress;
        let is_due = attempts.is_empty() && *told > payment.sent;
        if is_due {
            self.charge_until(cx, host, sending, *told);
        }
        is_due
    }

    /// A maker that refuses on price may have a newer snapshot than the one that was quoted from, and a relay a new fee.
    pub(in crate::payments) fn refetch_price(
        &mut self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        plan: Option<&Plan>,
        rejection: &Rejection,
    ) {
        let Some(path @ Path { steps }) = plan.map(|plan| &plan.path) else { return };
        if rejection.reject.code == Code::F04_INSUFFICIENT_DESTINATION_AMOUNT {
            host.parts.routes.refetch_fees(cx.now, path, rejection.distance.into());
        }
        if let routes::Outcome::Refused { by: by @ 1.., kind: Refusal::Price } = lesson(rejection)
            && steps.get(by).is_some_and(|next| next.method != steps[by - 1].method)
        {
            host.parts.prices.fetch(cx.now, &steps[..by].iter().map(|step| step.node).collect::<Vec<_>>());
        }
    }
}

impl Sending {
    /// Its tries have long been refused on the way, and nothing of it has arrived.
    fn is_let_down(&self, now: Time) -> bool {
        self.setbacks > PROMPT_RETRIES
            && self.progress.payment.sent == Total::ZERO
            && self.seat.failing_since().is_some_and(|since| now >= since + LET_DOWN_AFTER)
    }

    /// Any hop may be lying, so no Reject is final: each only steers the next attempt.
    fn refused(&mut self, now: Time, attempt: &Attempt, path: Option<Path>, rejection: &Rejection) {
        // A full lane soon has room again, and a far detour is mostly thinner still. So at first only its toll steers.
        let is_full = matches!(lesson(rejection), routes::Outcome::Refused { kind: Refusal::Full, .. });
        let is_avoided = !is_full || self.setbacks > PROMPT_RETRIES;
        self.log_attempt(now, path.as_ref(), Some(rejection));
        self.set_back_unlogged(now, path.as_ref(), rejection);
        if let Some(path) = path.filter(|_| is_avoided) {
            self.keep_off(path);
        }
        if attempt.value == Amount::ZERO {
            return;
        }
        let part = Amount(attempt.value.0.div_ceil(attempt.parts.into()));
        if let Some((received, largest)) =
            rejection.reject.limit().filter(|(received, largest)| largest < received)
        {
            // Shrinking by more than half at a time would let one liar make dust of the payment.
            let allowed = part.share(Amount(largest), Amount(received), Round::Down);
            self.shrink_packet(part, allowed.max(Amount(part.0.div_ceil(2))));
        }
        // Once for a volley, or a few stripes that met one full lane would make dust of the rest.
        if !self.is_flying() {
            self.narrow(attempt.value, rejection);
        }
    }

    /// The receiver itself has answered, and took nothing.
    fn turned_away(&mut self, now: Time, path: Option<&Path>, verdict: Option<Verdict>) {
        let (cause, message) = match verdict {
            Some(Verdict::Outdated(date)) => return self.redate(now, date),
            Some(Verdict::NoAccount) => (FailureCause::NoSuchAccount, "the receiver has no such account"),
            Some(Verdict::Unpayable(why)) => (FailureCause::InvoiceNotPayable, why.cause()),
            // That the receiver has closed the payment is no news to a sender that asked it to.
            _ if self.is_closing(now) => return self.setbacks += 1,
            _ => (FailureCause::NotAccepted, "the payment was closed before all of it arrived"),
        };
        let rejection = Rejection::new(Code::F07_CANNOT_RECEIVE, message)
            .because(cause)
            .on_behalf_of(self.progress.exit().0);
        self.log_attempt(now, path, Some(&rejection));
        self.set_back_unlogged(now, None, &rejection);
        self.give_up(now);
    }

    /// The first time is no setback, so it need not wait its turn among retries. A receiver that keeps asking is one.
    fn redate(&mut self, now: Time, date: WallTime) {
        self.progress.date = self.progress.date.max(date);
        if std::mem::replace(&mut self.redated, true) {
            let cause = "the receiver keeps closing the payment's date";
            self.set_back(now, None, &Rejection::new(Code::T05_RATE_LIMITED, cause));
        }
    }
}

fn shortfall(expected: Amount, arrived: Amount) -> Ppm {
    let ppm = Amount(Ppm::WHOLE.0.into()).share(expected.saturating_sub(arrived), expected, Round::Down);
    Ppm(ppm.0 as u32)
}
