//! The sending end of a payment: one bundle at a time, until all has arrived or the receiver has closed it.
//!
//! Only one is ever in flight. With two, a receiver in league with the customer could fulfil both, and the
//! node would pay twice for what it charged once.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::Amount;
use tallow_wire::{NodeId, Time, sha256};

use super::envelope::Envelope;
use super::line::MAX_DELAY;
use super::plan::{Plan, Stuck};
use super::progress::{Attempt, Progress, expiry};
use super::sending::{Bottleneck, PROMPT_RETRIES, Phase, Sending};
use crate::frame::{Bundle, Part, Rejection};
use crate::gate::Held;
use crate::history::PaymentState;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::prices;
use crate::routes::{Outcome, Refusal};

use crate::upstream::Upstream;

/// More fetches than these in a row mean that the payment is wandering from maker to maker.
const FREE_FETCHES: u32 = 3;
const RECOVERY_RETRY: Duration = Duration::from_millis(50);

impl Payments {
    pub(crate) fn step(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        while let Some(key) = self.retries.pop_due(cx.now.time) {
            let mut sending = self.sending.remove(&key).expect("a payment that ends cancels its retry");
            if let Phase::Flying { plan: Some(plan), .. } = &sending.phase {
                // Until this bundle expired, every new payment would follow it into the same stall.
                host.parts.routes.report(cx.now, &plan.path, Outcome::Overdue);
                if cx.now.time >= sending.tried_at + MAX_DELAY {
                    self.corridors.entry(sending.progress.corridor()).or_default().unanswered(
                        cx.now.time,
                        sending.tried_at,
                        false,
                    );
                }
                self.await_answer(cx, host, key, sending);
            } else if let Phase::Probing(_, path) = &sending.phase {
                // The probe is left to expire. It is worth nothing, so another route can be tried at once.
                let (now, path) = (cx.now.time, path.clone());
                host.parts.routes.report(cx.now, &path, Outcome::Overdue);
                sending.set_back(
                    now,
                    Some(path),
                    &Rejection::new(Code::T01_PEER_UNREACHABLE, "the route did not answer a probe"),
                );
                sending.phase = Phase::Ready;
                self.carry_on(cx, host, key, sending);
            } else {
                self.advance(cx, host, key, sending);
            }
        }
        self.end_waits(cx, host);
    }

    /// Runs last in every round, so that a Fulfill and the payment's progress commit together.
    pub(crate) fn absorb_outcomes(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        self.absorb_waiting(cx, host);
        // Those have made room. What this node's own receiver takes is answered at once.
        self.serve_lines(cx, host);
        self.absorb_waiting(cx, host);
    }

    fn absorb_waiting(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        while let Some((key, outcome)) = host.switch.next_outcome() {
            // A payment that is written off may leave a bundle of nothing behind.
            let Some(mut sending) = self.sending.remove(&key) else {
                self.absorb_probe(cx, host, &key, &outcome);
                continue;
            };
            self.absorb(cx, host, &mut sending, outcome);
            if sending.progress.exit().0 == host.parts.id && sending.final_state(cx.now.time).is_none() {
                // This node's own receiver answers at once, so the next bundle waits for the next round.
                let retry_at = cx.now.time + sending.pause(cx.now.time, &key);
                self.park(key, sending, Some(retry_at));
            } else {
                self.carry_on(cx, host, key, sending);
            }
        }
    }

    /// A fetch of the maker's snapshot has ended.
    pub(crate) fn on_fetched(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        maker: NodeId,
        arrived: bool,
    ) {
        self.resume_quotes(cx, host, maker, arrived);
        for key in self.unpriced.remove(&maker).unwrap_or_default() {
            let Some(mut sending) = self.sending.remove(&key) else { continue };
            let (Phase::Unpriced(path), false) =
                (std::mem::replace(&mut sending.phase, Phase::Ready), arrived)
            else {
                self.advance(cx, host, key, sending);
                continue;
            };
            let by = path.steps.iter().position(|step| step.node == maker).map_or(0, |index| index + 1);
            host.parts.routes.report(cx.now, &path, Outcome::Refused { by, kind: Refusal::Price });
            let rejection = prices::Refusal::Stale.into();

            sending.set_back(cx.now.time, Some(path), &rejection);
            self.carry_on(cx, host, key, sending);
        }
    }

    /// Takes the next step, now or after a pause.
    pub(super) fn carry_on(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: Box<Sending>,
    ) {
        match sending.pause(cx.now.time, &key) {
            Duration::ZERO => self.advance(cx, host, key, sending),
            pause => self.park(key, sending, Some(cx.now.time + pause)),
        }
    }

    fn await_answer(&mut self, cx: &Context<'_>, host: &mut Host<'_>, key: EntryKey, sending: Box<Sending>) {
        self.park(key, sending, Some(cx.now.time + host.parts.routes.patience()));
    }

    pub(super) fn park(&mut self, key: EntryKey, mut sending: Box<Sending>, retry_at: Option<Time>) {
        self.leave_line(&mut sending);
        self.retries.reset(&mut sending.retry_at, retry_at, key);
        self.sending.insert(key, sending);
    }

    /// Ends the payment, or sends its next bundle. It has none in flight.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        mut sending: Box<Sending>,
    ) {
        let now = cx.now.time;
        if let (Phase::Recovering { until }, Some(attempt)) =
            (&sending.phase, sending.progress.attempt.clone())
        {
            let patient = now < *until;
            match self.send(cx, host, key, &mut sending, attempt, None) {
                Ok(()) => return self.park(key, sending, None),
                Err(refused) if patient && refused.reject.code.is_temporary() => {
                    return self.park(key, sending, Some(now + RECOVERY_RETRY));
                }
                Err(_) => sending.progress.attempt = None,
            }
        }
        // Nothing more leaves a closed account. Its payment still asks the receiver what has arrived.
        if now < sending.give_up_at && host.parts.account(sending.progress.payment.order.account).is_err() {
            sending.set_back(now, None, &Rejection::new(Code::F00_BAD_REQUEST, "the account was closed"));
            sending.give_up(now);
        }
        if !self.review_outside(cx, host, key, &mut sending) {
            return self.park(key, sending, None);
        }
        if let Some(state) = sending.final_state(now) {
            if state == PaymentState::Failed && sending.was_crowded_out && sending.is_untouched() {
                return self.turn_away(host, key, *sending);
            }
            return self.end(cx, host, key, *sending, state);
        }
        if host.parts.is_draining {
            return self.park(key, sending, None);
        }

        sending.phase = Phase::Ready;
        if let Some(bottleneck) = self.bottleneck(now, &mut sending) {
            return self.wait_in(cx, host, key, sending, bottleneck);
        }
        sending.tried_at = now;
        match self.attempt(cx, host, key, &mut sending) {
            Ok(()) => {
                if let Some((lane @ Bottleneck::Lane(_), _)) = sending.place {
                    self.note_movement(now, lane);
                }
                self.await_answer(cx, host, key, sending);
            }
            Err(stuck) => self.on_stuck(cx, host, key, sending, stuck),
        }
    }

    fn on_stuck(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        mut sending: Box<Sending>,
        stuck: Stuck,
    ) {
        let now = cx.now.time;
        let rejection = match stuck {
            Stuck::Unpriced(maker, path) => {
                sending.fetches += 1;
                sending.setbacks += u32::from(sending.fetches > FREE_FETCHES);
                sending.phase = Phase::Unpriced(path);
                self.unpriced.entry(maker).or_default().push(key);
                return self.park(key, sending, None);
            }
            Stuck::ForNow(ref rejection)
            | Stuck::AtFirstLane(.., ref rejection)
            | Stuck::ForGood(ref rejection) => rejection,
        };
        let (code, setbacks) = (rejection.reject.code, sending.setbacks);
        sending.set_back(now, None, rejection);
        match &stuck {
            Stuck::AtFirstLane(value, Some(wanted), _) => {
                sending.tried_value = *value;
                if let Some(lane) = self.choose_lane(now, host, &mut sending, **wanted) {
                    sending.setbacks = setbacks;
                    return self.wait_in(cx, host, key, sending, Bottleneck::Lane(lane));
                }
                sending.halve(*value);
            }
            Stuck::AtFirstLane(value, None, rejection) => sending.narrow(*value, rejection),
            Stuck::ForGood(_) if !sending.start_afresh() => {
                sending.give_up(now);
                sending.was_crowded_out = false;
            }
            _ => {}
        }
        if matches!(code, Code::T01_PEER_UNREACHABLE | Code::T02_PEER_BUSY) {
            // It is as if the first hop had said so.
            sending.hops = u8::MAX;
            self.end_try(now, &mut sending, Some(&Rejection::new(code, "")));
        } else if sending.is_untouched() {
            self.give_up_place(&mut sending);
        }
        // The same routes would give the same answer at once.
        sending.setbacks = sending.setbacks.max(PROMPT_RETRIES + 1);
        self.carry_on(cx, host, key, sending);
    }

    fn attempt(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
    ) -> Result<(), Stuck> {
        let (now, fees) = (cx.now.time, &self.fees);
        let lowest_fee = sending.lowest_fee(now, fees);
        let plan = host.plan(cx, &sending.shipment(now, lowest_fee, &self.taken_lanes(sending)))?;
        if sending.progress.payment.minimum.is_none() && plan.value > Amount::ZERO {
            self.fees.note(now, &sending.want(), &plan);
        }
        let is_proven = sending.proven.take().is_some_and(|path| path == plan.path);
        if plan.value > Amount::ZERO && !is_proven && host.parts.routes.is_doubtful(cx.now, &plan.path) {
            let (order, corridor) = (&sending.progress.payment.order, sending.progress.corridor());
            if let Some(probe) = self.send_probe(cx, host, key, order, corridor, plan.path.clone()) {
                sending.phase = Phase::Probing(probe, plan.path);
                return Ok(());
            }
        }
        let progress = &mut sending.progress;
        let (to, _) = progress.exit();
        let announced = || Some(host.parts.routes.node(to)?.exchange_key);
        progress.receiver = progress.receiver.or_else(|| self.secrets.receiver(to, announced));
        let attempt = progress
            .next_attempt(&plan, lowest_fee)
            .ok_or_else(|| Stuck::ForGood(prices::Refusal::Overflow.into()))?;
        let value = attempt.value;
        self.send(cx, host, key, sending, attempt, Some(plan))
            .map_err(|rejection| Stuck::AtFirstLane(value, None, rejection))
    }

    /// The payment's ILP address and its keys.
    fn envelope_of(&mut self, progress: &Progress, key: &EntryKey) -> Option<(String, Envelope)> {
        if let Some(outside) = &progress.outside {
            return Some((outside.details.destination.clone(), Envelope::new(outside.details.secret)));
        }
        let destination = self.secrets.destination(progress.payment.order.to.address()?, key);
        let envelope = self.secrets.envelope(&progress.receiver?, &destination)?;
        Some((destination, envelope))
    }

    /// Seals the attempt and hands it to the switch, which holds it until the payment's record is durable.
    fn send(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
        attempt: Attempt,
        plan: Option<Plan>,
    ) -> Result<(), Rejection> {
        let progress = &mut sending.progress;
        let nonce = || host.switch.outgoing_id(key, !cx.now.wall.0).0;
        let deadline = (progress.begin_packet(cx.now, &attempt, plan.is_none(), nonce))
            .unwrap_or(cx.now.time + expiry(attempt.route.len()));
        let order = &progress.payment.order;
        let (destination, envelope) = self.envelope_of(progress, &key).ok_or_else(|| {
            Rejection::new(Code::F02_UNREACHABLE, "the receiver has announced no usable key")
        })?;

        let sealed = progress.seal(&envelope, &attempt);
        let parts = sealed.iter().map(|(amount, data)| Part {
            amount: *amount,
            condition: sha256(&envelope.preimage(data)),
            data,
        });
        let id = host.switch.outgoing_id(key, attempt.number.into());
        let bundle = Bundle {
            id,
            deadline,
            resent: plan.is_none(),
            handover: progress.handover(&envelope, &sealed[0].1),
            method: order.from,
            route: attempt.route.clone(),
            destination: &destination,
            parts: parts.collect(),
        };
        let delivery = host.switch.forward(
            cx,
            &mut host.parts,
            Upstream::Payment { account: order.account, method: order.from, key },
            bundle,
            attempt.value,
        )?;
        if let Some(delivery) = delivery {
            self.deliver(cx, host, &delivery)?;
        }

        (sending.tried_value, sending.hops) = (attempt.value, attempt.route.len() as u8);
        sending.began_at.get_or_insert(cx.now.time);
        progress.launched(attempt);
        plan.iter().for_each(|plan| host.parts.routes.occupy(&plan.path, &plan.amounts));
        sending.phase = Phase::Flying { since: cx.now.time, envelope: Box::new(envelope), plan };
        host.parts.gate.hold(sending.record(cx), Held::Launch(id));
        Ok(())
    }
}
