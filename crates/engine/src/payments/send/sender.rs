//! The sending end of a payment: one try after another, until all has arrived or the receiver has closed it.
//!
//! What is in flight or overdue never stands for more than the account has. A receiver in league with the customer could
//! fulfil both a bundle and its retry, and the node would pay twice for what it charged once.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_wire::{NodeId, Time};

use super::hub_outages::OutageDecision;
use super::sending::{Phase, Sending};
use crate::admission::{LASTING, MAX_PAUSE, PROMPT_RETRIES, Verdict};
use crate::containers::timers::DUE_PER_ROUND;
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::plan::Stuck;
use crate::payments::receive::dust::TOO_MUCH_DUST;
use crate::prices;
use crate::routes::{Outcome, Path, Refusal, Trip};
use crate::types::history::PaymentState;
use crate::types::phases::PaymentPhase;

/// More fetches than these in a row mean that the payment is wandering from maker to maker.
const FREE_FETCHES: u32 = 3;

impl Payments {
    pub(crate) fn step(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        self.admission.begin_round(cx.now.time, || host.parts.links.distance());
        self.shed_unsent(cx, host);
        self.absorb_late(cx, host);
        self.stop_some(cx);
        self.step_remittances(cx, host);
        self.stopped_in_round = 0;
        for _ in 0..DUE_PER_ROUND {
            let Some(key) = self.retries.pop_due(cx.now.time) else { break };
            if self.probes.contains_key(&key) {
                self.on_overdue_probe(cx, host, &key);
                continue;
            }
            let mut sending = self.sending.remove(&key).expect("a payment that ends cancels its retry");
            if sending.progress.has_packet_out() && cx.now.time >= sending.packet_expires {
                let look_at = self.await_next_hop(cx, host, key, &mut sending);
                self.park(key, sending, look_at);
            } else if sending.is_flying() {
                let (waited, grace) =
                    (cx.now.time.since(sending.tried_at), self.admission.grace(cx.now.time));
                // Until these bundles expired, every new payment would follow them into the same stall.
                for flight in sending.flights().iter().filter(|_| waited >= grace) {
                    let Some(plan) = &flight.plan else { continue };
                    host.parts.routes.report(cx.now, &plan.path, Outcome::Overdue);
                    self.time(cx, host, &sending, plan, Trip::Lasts(cx.now.time.since(flight.since)));
                }
                self.admission.on_overdue(cx.now.time, &sending.applicant(cx.now.time), &mut sending.seat);
                self.await_answer(cx, host, key, sending);
                self.seek_other_route(cx, host, key);
            } else {
                self.advance(cx, host, key, sending);
            }
        }
        self.end_waits(cx, host);
        self.checks.end_waits(cx.now.time, host);
        self.repeat_inquiries(cx, host);
        self.send_closings(cx, host);
        self.send_statuses(cx, host);
        self.ask_for_lost_statuses(cx, host);
    }

    /// Runs last in every round, so that a Fulfill and the payment's progress commit together.
    pub(crate) fn absorb_outcomes(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        self.absorb_waiting(cx, host);
        // Those have made room. What this node's own receiver takes is answered at once.
        self.serve_lines(cx, host);
        self.absorb_waiting(cx, host);
    }

    /// Also runs before each request: a Fulfill has debited its account, but until now its amount is reserved too.
    pub(crate) fn absorb_waiting(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        self.absorb_late(cx, host);
        while let Some((key, number, outcome)) = host.switch.next_outcome() {
            self.prefetch_outcomes(host.switch);
            // A payment that is written off may leave a bundle of nothing behind.
            let Some(mut sending) = self.sending.remove(&key) else {
                self.absorb_probe(cx, host, &key, &outcome);
                self.absorb_closing(cx, host, &key, &outcome);
                self.absorb_note(cx, host, &key, &outcome);
                continue;
            };
            let flight = sending.flights().iter().find(|flight| flight.number == number);
            sending.answered_in = flight.map(|flight| cx.now.time.since(flight.since));
            sending.stopwatch.note_answer(sending.answered_in.unwrap_or_default());
            self.absorb(cx, host, &mut sending, number, outcome);
            sending.answered_in = None;
            if !sending.progress.attempts.is_empty() {
                self.keep_flying(cx, host, key, sending);
            } else if sending.progress.exit().0 == host.parts.id && sending.final_state(cx.now.time).is_none()
            {
                // This node's own receiver answers at once, so the next bundle waits for the next round.
                let retry_at = cx.now.time + sending.pause(cx.now.time, &key);
                self.park(key, sending, Some(retry_at));
            } else {
                self.carry_on(cx, host, key, sending);
            }
        }
    }

    /// A fetch of the maker's snapshot has ended. Its payments go on in [`Payments::resume_fetched`].
    pub(crate) fn on_fetched(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        maker: NodeId,
        arrived: bool,
    ) {
        self.resume_quotes(cx, host, maker, arrived);
        self.fetched.extend(self.unpriced.remove(&maker).map(|keys| (maker, arrived, keys.into_iter())));
    }

    /// The makers take turns, so a crowd that waited for one does not hold up those who waited for another.
    pub(crate) fn resume_fetched(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        for _ in 0..DUE_PER_ROUND {
            let Some((maker, arrived, mut keys)) = self.fetched.pop_front() else { break };
            let key = keys.next().expect("no list is empty");
            self.fetched.extend((keys.len() > 0).then_some((maker, arrived, keys)));
            let Some(mut sending) = self.sending.remove(&key) else { continue };
            let path = match std::mem::replace(&mut sending.phase, Phase::Ready) {
                Phase::Unpriced(awaited, path) if awaited == maker => path,
                // A stripe wanted the price.
                other => {
                    sending.phase = other;
                    if arrived {
                        self.keep_flying(cx, host, key, sending);
                    } else {
                        self.sending.insert(key, sending);
                    }
                    continue;
                }
            };
            if arrived {
                self.advance(cx, host, key, sending);
                continue;
            }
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
        mut sending: Box<Sending>,
    ) {
        sending.stopwatch.begin(cx.now.time, PaymentPhase::Pause);
        let pause = sending.pause(cx.now.time, &key);
        // Its trouble may be its own, and must not keep others out for as long as it lasts.
        if pause >= LASTING && !sending.seat.has_met_busy() {
            self.give_up_place(cx.now.time, &mut sending);
        }
        match pause {
            Duration::ZERO => self.advance(cx, host, key, sending),
            pause => self.park(key, sending, Some(cx.now.time + pause)),
        }
    }

    fn keep_flying(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        mut sending: Box<Sending>,
    ) {
        if !self.is_held && self.extend_volley(cx, host, key, &mut sending) {
            self.await_answer(cx, host, key, sending);
        } else {
            self.sending.insert(key, sending);
        }
    }

    fn await_answer(
        &mut self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        mut sending: Box<Sending>,
    ) {
        let (routes, plans) =
            (&host.parts.routes, sending.flights().iter().filter_map(|it| it.plan.as_ref()));
        let longest = plans.map(|plan| routes.patience(&plan.path)).max();
        sending.patience = longest.unwrap_or_else(|| routes.patience(&Path::default()));
        sending.stopwatch.begin(cx.now.time, PaymentPhase::EarlierTries);
        let overdue_at = cx.now.time + sending.patience;
        self.park(key, sending, Some(overdue_at));
    }

    pub(super) fn park(&mut self, key: EntryKey, mut sending: Box<Sending>, retry_at: Option<Time>) {
        self.admission.leave_line(&mut sending.seat);
        self.retries.reset(&mut sending.retry_at, retry_at, key);
        self.sending.insert(key, sending);
    }

    /// Ends the payment, or sends its next bundle. It has none in flight.
    pub(in crate::payments) fn advance(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        mut sending: Box<Sending>,
    ) {
        let now = cx.now.time;
        sending.stopwatch.begin(now, PaymentPhase::Held);
        if self.charge_told(cx, host, &mut sending) | self.charge_late(cx, host, &mut sending) {
            sending.record(cx);
        }
        // Nothing more leaves a closed or frozen account. Its payment still asks the receiver what has arrived.
        if now < sending.give_up_at
            && let Some(cause) = sending.obstacle(host)
        {
            let was_closing = sending.is_closing(now);
            sending.set_back(now, None, &Rejection::new(Code::F00_BAD_REQUEST, cause));
            sending.give_up(now);
            // Its turn to be stopped has not come, and will pass it over.
            if !was_closing {
                sending.record(cx);
            }
        }
        if let Some(look_at) = self.awaits_operator(cx, &sending) {
            return self.park(key, sending, look_at);
        }
        match self.review_hubs(cx, host, &mut sending) {
            Some(OutageDecision::Waits(until)) => {
                self.give_up_place(cx.now.time, &mut sending);
                return self.park(key, sending, Some(until));
            }
            Some(OutageDecision::Ends(hub)) if sending.is_untouched() => {
                return self.refuse(cx, host, key, *sending, crate::types::request::Refusal::HubDown(hub));
            }
            Some(OutageDecision::Ends(_)) => sending.give_up(now),
            None => {}
        }
        if self.list_instead_of_failing(cx, host, &mut sending)
            || !self.review_outside(cx, host, key, &mut sending)
        {
            return self.park(key, sending, None);
        }
        if let Some(state) = sending.final_state(now) {
            // A try of a return that sent nothing is worth no row: its minimum is a stranger's.
            let is_void = sending.seat.was_crowded_out() || sending.progress.recall.is_some();
            if state == PaymentState::Failed && is_void && sending.is_untouched() {
                return self.turn_away(cx, host, key, *sending);
            }
            if sending.progress.awaits_rows(cx) {
                sending.record(cx);
                return self.park(key, sending, Some(now + MAX_PAUSE));
            }
            return self.end(cx, host, key, sending, state);
        }
        if sending.state_by_receiver(now).is_some() {
            sending.stopwatch.begin(now, PaymentPhase::EarlierTries);
            return self.await_overdue(cx, host, key, sending);
        }
        // A closing for this node's own receiver is answered at once, and leaves nothing in flight.
        let ends_here = sending.progress.exit().0 == host.parts.id;
        let closes_here = ends_here && sending.progress.outside.is_none() && sending.is_closing(now);
        if host.parts.is_draining && !closes_here {
            // One that has nothing to close can still end at its timeout.
            let ends_at = Some(sending.give_up_at).filter(|at| now < *at);
            return self.park(key, sending, ends_at);
        }
        if let Some(pause) = sending.awaits_backup(cx, &mut self.restore) {
            if sending.awaits_dead_store() {
                self.cut_waits(now, &mut sending);
            }
            return self.park(key, sending, Some(now + pause));
        }
        if self.is_held {
            let retry_at = now + sending.spread(MAX_PAUSE, &key);
            return self.park(key, sending, Some(retry_at));
        }

        if sending.is_untouched() && self.refused_dust.covers(now, &sending.progress) {
            return self.refuse(cx, host, key, *sending, crate::types::request::Refusal::Busy(TOO_MUCH_DUST));
        }
        sending.phase = Phase::Ready;
        let verdict = self.admission.ask(now, &sending.applicant(now), &mut sending.seat);
        let Some(mut sending) = self.obey(cx, host, key, sending, verdict) else { return };
        sending.tried_at = now;
        match self.send_volley(cx, host, key, &mut sending) {
            Ok(()) => {
                self.note_departure(now, &sending, host);
                match sending.phase {
                    // The probe has a timer of its own.
                    Phase::Probing(_) => {
                        sending.stopwatch.begin(now, PaymentPhase::Probe);
                        self.park(key, sending, None)
                    }
                    _ => self.await_answer(cx, host, key, sending),
                }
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
                sending.phase = Phase::Unpriced(maker, path);
                sending.stopwatch.begin(now, PaymentPhase::Price);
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
            // No room will come, and a smaller piece could not be followed by the rest.
            _ if stuck.is_dry() && !sending.is_part_paid() && sending.progress.outside.is_none() => {}
            Stuck::AtFirstLane(value, Some(wanted), _) => {
                sending.tried_value = *value;
                let verdict = self.ask_for_lane(now, host, &mut sending, **wanted);
                if verdict != Verdict::Go {
                    sending.setbacks = setbacks;
                    self.obey(cx, host, key, sending, verdict);
                    return;
                }
                sending.halve(*value);
            }
            // A plan knows nothing of the limit of this node's own client.
            Stuck::AtFirstLane(value, None, rejection)
                if code == Code::F08_AMOUNT_TOO_LARGE && sending.progress.outside.is_some() =>
            {
                sending.fit_packet(*value, None, rejection);
            }
            Stuck::AtFirstLane(value, None, rejection) => sending.narrow(*value, rejection),
            // Half a remittance is worse than none, and prices and routes change.
            Stuck::ForGood(_) if !sending.start_afresh() && !sending.is_part_paid() => {
                sending.give_up(now);
                sending.seat.on_hopeless();
                sending.stop_allowing_for_repeat(cx);
            }
            // No other route will do, and only the best of those that have failed would be offered again.
            Stuck::ForNow(_) => sending.avoid.clear(),
            _ => {}
        }
        if matches!(code, Code::T01_PEER_UNREACHABLE | Code::T02_PEER_BUSY) {
            // It is as if the first hop had said so.
            sending.hops = u8::MAX;
            self.end_try(now, &mut sending, Some(&Rejection::new(code, "")));
        } else if sending.is_untouched() {
            self.give_up_place(cx.now.time, &mut sending);
        }
        // The same routes would give the same answer at once.
        sending.setbacks = sending.setbacks.max(PROMPT_RETRIES + 1);
        self.carry_on(cx, host, key, sending);
    }
}
