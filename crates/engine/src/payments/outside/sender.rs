//! Sends to any STREAM receiver: first an empty packet that asks for its asset, then one packet at a time.
//!
//! The minimum never comes from a probe, since whoever is on the path could set that. It is the caller's own,
//! or lies under this node's quote if the receiver counts in the asset in which the payment leaves the mesh.

use tallow_ilp::Code;
use tallow_ilp::stream::Packet;
use tallow_journal::Context;
use tallow_money::{Amount, Name, Ppm, Round, Total};
use tallow_wire::{Time, WallTime};

use super::fair::TOO_DEAR;
use super::{Sample, StreamDetails, packets};
use crate::admission::PROMPT_RETRIES;
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::Progress;
use crate::payments::envelope::Envelope;
use crate::payments::host::Host;
use crate::payments::plan::{Plan, Stuck};
use crate::payments::send::progress::Attempt;
use crate::payments::send::sending::Sending;
use crate::routes;
use crate::store::{Outside, Stage};
use crate::switch::{Outcome, lesson};
use crate::types::payee::Payee;
use crate::types::request::{Minimum, Order, Refusal};

/// An amount in the receiver's units must fit 64 bits, which at a finer scale is less than one whole unit.
const MAX_SCALE: u8 = 19;
/// A packet that fills the receiver's room is at least this at both ends, or rounding would spoil its rate.
const SMALLEST_PACKET: Total = Total(10_000);
/// But it need be no more than one such part of the payment.
const DUST: u128 = 1_000_000;
const SHORT: &str = "less than the minimum reached the receiver";

impl Payments {
    pub(in crate::payments) fn outside_of(
        &self,
        host: &Host<'_>,
        order: &Order,
        details: Option<StreamDetails>,
    ) -> Result<Option<Box<Outside>>, Refusal> {
        let Payee::Outside(_) = order.to else { return Ok(None) };
        let details =
            details.ok_or_else(|| Refusal::Invalid("an outside receiver needs a shared secret".into()))?;
        let unreachable = || {
            Refusal::Unreachable(
                crate::FailureCause::NoRoute,
                format!("no route covers {}", details.destination),
            )
        };
        let exit = host.switch.exit_for(&host.parts, order.account, &details.destination);
        // The lost books may have had a route. It is sought again if the operator sends the payment.
        let for_now = self.restore.may_pay_twice().then_some((host.parts.id, order.from));
        let exit = exit.or(for_now).ok_or_else(unreachable)?;
        Ok(Some(Box::new(Outside {
            details,
            exit,
            scale: None,
            nonce: None,
            stage: Stage::Paying,
            expires: WallTime(0),
            total: None,
            is_shared: false,
            is_unpaid: false,
            cost: None,
            last_packet: Default::default(),
            expected: Amount::ZERO,
            is_offer_open: false,
            needs_probe: false,
            is_insisted: false,
            shortfall: Ppm::WHOLE,
            aim: None,
            has_reported_doubt: false,
            fair_limit: None,
        })))
    }

    pub(in crate::payments) fn absorb_outside(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        (since, envelope, plan): (Time, &Envelope, Option<Plan>),
        attempt: &Attempt,
        outcome: &Outcome,
    ) {
        let (now, has_money) = (cx.now.time, attempt.value > Amount::ZERO);
        let (reply, stage) = (sending.outside().open(envelope, attempt, outcome), sending.outside().stage);
        let rejection = outcome.rejection().filter(|_| reply.is_none());
        let was_skimmed = has_money
            && outcome.rejection().is_some()
            && reply.as_ref().is_some_and(|reply| sending.progress.was_skimmed(reply));
        if let Some(reply) = reply.as_ref().filter(|_| has_money && outcome.rejection().is_some()) {
            sending.outside().check_total(reply);
        }
        match (outcome, &reply) {
            _ if stage == Stage::Closing => sending.has_closed_stream = reply.is_some(),
            _ if let Stage::Reimbursing(arrived) = stage => {
                self.absorb_reimbursement(
                    cx,
                    host,
                    sending,
                    (attempt, plan.as_ref()),
                    outcome.rejection(),
                    arrived,
                );
            }
            (Outcome::Fulfilled(_), _) if has_money => {
                self.spend(cx, host, sending, attempt.end());
                sending.paid(now, attempt, reply.as_ref());
                sending.record(cx);
            }
            // The lost books would have tried again.
            _ if stage == Stage::Forgotten => _ = sending.record(cx),
            _ if was_skimmed => {
                plan.iter().for_each(|plan| host.parts.routes.refetch_fees(cx.now, &plan.path, usize::MAX));
                let short = Rejection::new(Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, SHORT);
                sending.set_back(now, plan.as_ref().map(|plan| plan.path.clone()), &short);
                self.dismiss_doubt(cx, host, sending);
            }
            (_, Some(reply)) if has_money => {
                sending.declined(now, attempt, plan.as_ref(), reply);
                self.dismiss_doubt(cx, host, sending);
            }
            (Outcome::Rejected(rejection), None) => {
                sending.refused_outside(now, attempt, plan.as_ref(), rejection);
                self.refetch_price(cx, host, plan.as_ref(), rejection);
                match sending.outside().stage_after(attempt, rejection) {
                    _ if !has_money => {}
                    _ if sending.progress.needs_rate() => self.dismiss_doubt(cx, host, sending),
                    Stage::Paying => self.dismiss_doubt(cx, host, sending),
                    stage => {
                        sending.outside().stage = stage;
                        sending.record(cx);
                    }
                }
            }
            _ if stage == Stage::Paying => sending.greeted(now, reply.as_ref()),
            (_, Some(reply)) => self.hear_total(cx, host, sending, since, reply),
            (_, None) => sending.setbacks += 1,
        }
        self.end_try(now, sending, rejection);
        let taught = match rejection {
            Some(rejection) => lesson(rejection),
            None if was_skimmed => routes::Outcome::Short,
            None => routes::Outcome::Delivered { shortfall: Ppm(0), took: now.since(since) },
        };
        // What the other network finds wrong for good is no fault of the route to it.
        let is_final = matches!(taught, routes::Outcome::Refused { kind: routes::Refusal::Other, .. });
        if let Some(plan) = plan.filter(|_| !is_final) {
            host.parts.routes.report(cx.now, &plan.path, taught);
        }
    }
}

impl Host<'_> {
    /// A last node of 4724764 keeps no record of what its clients carry, so a lost answer could not be made good. It can
    /// lie past a relay, where refusing its link does not reach. A payment that has begun still finds out what arrived.
    pub(in crate::payments) fn check_exit(&self, progress: &Progress) -> Result<(), Stuck> {
        let (last, _) = progress.exit();
        let may_pay = progress.outside.as_ref().is_some_and(|it| it.stage == Stage::Paying);
        if may_pay
            && last != self.parts.id
            && self.parts.routes.node(last).is_some_and(|it| !it.keeps_records)
        {
            let cause = format!("the last node, {last}, runs release 4724764 and must upgrade first");
            return Err(Stuck::ForGood(Rejection::new(Code::F02_UNREACHABLE, cause)));
        }
        Ok(())
    }
}

impl Outside {
    /// For a payment of `amount`, at the rate that the reply shows.
    fn least_packet(&self, amount: Total, attempt: &Attempt, reply: &Packet) -> Total {
        let passes =
            attempt.value.total().scale(SMALLEST_PACKET, self.in_billionths(reply.amount), Round::Up);
        passes.unwrap_or_default().max(SMALLEST_PACKET).min(Total(amount.0 / DUST))
    }
}

impl Sending {
    pub(in crate::payments) fn outside(&mut self) -> &mut Outside {
        self.progress.outside.as_mut().expect("only a payment to an outside receiver gets here")
    }

    fn greeted(&mut self, now: Time, reply: Option<&Packet>) {
        if reply.is_some_and(|reply| self.is_ended_by(now, reply)) {
            return;
        }
        let named = self.outside().details.bill;
        let (said, named) =
            (reply.and_then(packets::asset), named.as_ref().map(|it| (it.asset.as_str(), it.scale)));
        if let Some(((code, scale), (asset, decimals))) =
            said.zip(named).filter(|(said, named)| said != named)
        {
            let cause = format!(
                "the receiver counts {code:.16?} to {scale} decimals, but its wallet names {asset:?} to {decimals}"
            );
            return self.stop(now, Code::F07_CANNOT_RECEIVE, cause);
        }
        let details = reply.and(said.or(named)).filter(|(_, scale)| *scale <= MAX_SCALE);
        let Some((asset, scale)) =
            details.and_then(|(code, scale)| Some((code.parse::<Name>().ok()?, scale)))
        else {
            let cause = "the receiver did not say what asset it counts in";
            return self.fail(now, None, &Rejection::new(Code::F07_CANNOT_RECEIVE, cause));
        };
        self.progress.payment.outside_asset = Some(asset);
        if !self.progress.is_quoted() && matches!(self.progress.payment.order.minimum, Minimum::Slippage(_)) {
            let cause =
                format!("the receiver counts in {asset}, for which this node has no quote: give a minimum");
            return self.stop(now, Code::F00_BAD_REQUEST, cause);
        }
        (self.setbacks, self.final_rejects) = (0, 0);
        let outside = self.outside();
        (outside.scale, outside.total) =
            (Some(scale), reply.and_then(packets::total).filter(|_| !outside.is_shared));
    }

    fn paid(&mut self, now: Time, attempt: &Attempt, reply: Option<&Packet>) {
        self.count_packet(now, reply.map(|reply| reply.amount), reply.and_then(packets::total));
        if let Some(reply) = reply
            && !self.is_ended_by(now, reply)
        {
            self.fit_window(attempt, reply);
            self.learn_rate(attempt, reply);
            self.progress.waive_rest(attempt, reply, packets::room(reply));
        }
    }

    /// The packet that has just been charged brought `amount`, and the receiver's total is now `total`.
    pub(super) fn count_packet(&mut self, now: Time, amount: Option<u64>, total: Option<u64>) {
        let least = self.progress.least_to_reach(self.progress.payment.sent);
        let is_forgotten = self.outside().stage == Stage::Forgotten && self.progress.doubt() > Total::ZERO;
        let stage = if is_forgotten { Stage::Forgotten } else { Stage::Paying };
        let outside = self.outside();
        // A total that has once not added up cannot settle a doubt.
        let expected = outside.total.zip(amount).and_then(|(known, amount)| known.checked_add(amount));
        (outside.stage, outside.total) = (stage, total.filter(|_| total == expected));
        // Whatever the reply says, and even if a hop has stripped it, the receiver has accepted the minimum.
        let arrived = amount.map_or(least, |amount| outside.in_billionths(amount));
        let Progress { payment, told, .. } = &mut self.progress;
        payment.reported = Some((payment.reported.unwrap_or(payment.delivered) + arrived).min(Total::MAX));
        payment.delivered = (payment.delivered + arrived.max(least)).min(Total::MAX);
        payment.packets += 1;
        *told = payment.sent;
        (self.setbacks, self.final_rejects) = (0, 0);
        self.window = Amount(self.window.0.saturating_mul(2));
        if self.progress.goal().is_some_and(|goal| self.progress.payment.delivered >= goal) {
            self.progress.lower_minimum();
        }
        if arrived < least {
            let cause = format!(
                "the receiver accepted a packet with a minimum of {least}, and then reported {arrived}"
            );
            self.stop(now, Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, cause);
            (self.progress.is_disputed, self.progress.is_stopped) = (true, true);
        }
    }

    /// The receiver itself has turned the packet away.
    fn declined(&mut self, now: Time, attempt: &Attempt, plan: Option<&Plan>, reply: &Packet) {
        if self.is_ended_by(now, reply) {
            return;
        }
        self.fit_window(attempt, reply);
        let arrived = self.outside().in_billionths(reply.amount);
        let (is_probe, least) = (self.progress.needs_rate(), self.progress.least_to_reach(attempt.end()));
        if is_probe && reply.amount == 0 && self.may_bring_nothing() {
            return self.outgrow_window();
        }
        // With no goal, a probe only shows how narrow packets may be.
        if is_probe && self.progress.goal().is_none() {
            self.learn_rate(attempt, reply);
            self.window = self.window.max(self.narrowest_packet());
            return;
        }
        let was_last = attempt.end() >= self.progress.expected_cost();
        // If the packet before has shown that the limit is enough, only rounding or a flat fee has left this one short.
        let keeps_rate = self.progress.rest_between(Sample::of(attempt, reply), self.sample).is_some()
            || self.progress.payment.delivered + arrived >= self.progress.least(attempt.end(), Round::Up);
        if keeps_rate || arrived >= least {
            self.learn_rate(attempt, reply);
        } else if self.final_rejects <= 1 {
            // The next packet may be larger than any that has shown the rate. Later tries go even so, or none might.
            self.has_rate = false;
        }
        if arrived < least {
            let (code, cause) = (Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, SHORT);
            // Within the order's limit only the estimate was short, and the next packet has a better one.
            if keeps_rate {
                self.window = Amount::MAX;
            }
            if keeps_rate && was_last && !is_probe {
                self.lead_the_price(attempt);
            }
            return match (keeps_rate || self.blames_rounding(attempt, arrived), is_probe) {
                (true, true) => (),
                (true, false) => self.set_back(now, None, &Rejection::new(code, cause)),
                (false, _) => self.fall_short(now, plan),
            };
        }
        if is_probe {
            return;
        }
        if Amount(reply.amount) > packets::room(reply) && self.room == attempt.value && attempt.value.0 > 1 {
            self.room.0 -= 1;
        }
        // The receiver's F08 for its own room is out of date, and would keep the next packet just short of it.
        if Amount(reply.amount) < packets::room(reply) {
            self.packet = self.progress.payment.order.packet.unwrap_or(Amount::MAX);
        }
        // It has not closed, so it may make room at any time (RFC 29, 4.4.4).
        self.set_back(now, None, &Rejection::new(Code::F07_CANNOT_RECEIVE, "the receiver takes no more"));
    }

    /// Keeps the next packet to the room that the receiver has advertised. Rounded up, so that it leaves no crumb.
    fn fit_window(&mut self, attempt: &Attempt, reply: &Packet) {
        let (value, amount) = (attempt.value.total(), self.progress.payment.order.amount);
        let fits = value.scale(packets::room(reply).total(), Amount(reply.amount).total(), Round::Up);
        let least = self.outside().least_packet(amount, attempt, reply);
        let fits = fits.filter(|fits| *fits > Total::ZERO);
        self.room = fits.map_or(Amount::MAX, |fits| fits.max(least).saturating_amount());
        self.sample.room = Some(packets::room(reply));
    }

    /// Stops the payment if the receiver has closed, or has changed what it counts in.
    fn is_ended_by(&mut self, now: Time, reply: &Packet) -> bool {
        let known = self.progress.payment.outside_asset.zip(self.outside().scale);
        let cause = match (packets::closing(reply), known.zip(packets::asset(reply))) {
            (Some(""), _) => "the receiver closed the connection".into(),
            (Some(reason), _) => format!("the receiver closed the connection: {reason}"),
            (_, Some(((asset, scale), said))) if said != (asset.as_str(), scale) => {
                "the receiver changed its asset".into()
            }
            _ => return false,
        };
        let is_news = !self.is_closing(now);
        self.stop(now, Code::F07_CANNOT_RECEIVE, cause);
        if is_news && let Some(failure) = &mut self.progress.payment.failure {
            failure.given_by = crate::Giver::Outside;
        }
        true
    }

    fn refused_outside(&mut self, now: Time, attempt: &Attempt, plan: Option<&Plan>, rejection: &Rejection) {
        match rejection.reject.code {
            // A pause or a slow commit makes any hop say that a packet is late.
            code if code.is_temporary()
                || matches!(code, Code::R00_TRANSFER_TIMED_OUT | Code::R02_INSUFFICIENT_TIMEOUT)
                || (code == Code::F08_AMOUNT_TOO_LARGE && attempt.value.0 > 1) =>
            {
                self.steer_outside(now, attempt, plan, rejection);
            }
            _ => self.fail(now, plan, rejection),
        }
    }

    /// The next try is smaller, or takes another route, or both.
    pub(super) fn steer_outside(
        &mut self,
        now: Time,
        attempt: &Attempt,
        plan: Option<&Plan>,
        rejection: &Rejection,
    ) {
        let path = plan.map(|plan| &plan.path);
        match rejection.reject.code {
            Code::F08_AMOUNT_TOO_LARGE if attempt.value.0 > 1 => {
                self.fit_packet(attempt.value, path, rejection);
                // It only sizes the next packet, and is no reason for the payment's end.
                self.setbacks += 1;
                return self.log_attempt(now, None, Some(rejection));
            }
            // A smaller packet is no help against a limit on their number.
            Code::T04_INSUFFICIENT_LIQUIDITY => self.narrow(attempt.value, rejection),
            _ => {}
        }
        self.set_back(now, path.cloned(), rejection);
    }

    /// Prices come back, so a payment that is part paid keeps trying. It also keeps some tries for final Rejects.
    fn fall_short(&mut self, now: Time, plan: Option<&Plan>) {
        let code = Code::F04_INSUFFICIENT_DESTINATION_AMOUNT;
        let cause = if self.progress.limit() < self.progress.principal() { TOO_DEAR } else { SHORT };
        if self.is_part_paid() && self.final_rejects >= PROMPT_RETRIES {
            self.set_back(now, plan.map(|plan| plan.path.clone()), &Rejection::new(code, cause));
        } else {
            self.fail(now, plan, &Rejection::new(code, cause));
        }
    }

    /// Any hop may be lying, so even a final Reject gets a few more tries, on routes that share as few lanes as they can.
    fn fail(&mut self, now: Time, plan: Option<&Plan>, rejection: &Rejection) {
        self.set_back(now, plan.map(|plan| plan.path.clone()), rejection);
        self.final_rejects += 1;
        if self.final_rejects > 2 * PROMPT_RETRIES {
            self.give_up(now);
        }
    }

    fn stop(&mut self, now: Time, code: Code, cause: impl Into<String>) {
        self.set_back(now, None, &Rejection::new(code, cause));
        self.give_up(now);
    }
}
