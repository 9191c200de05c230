//! The sending end of a payment: one try after another, until all has arrived or the receiver has closed it.
//!
//! What is in flight or overdue never stands for more than the account has. A receiver in league with the customer could
//! fulfil both a bundle and its retry, and the node would pay twice for what it charged once.

use tallow_journal::Context;
use tallow_wire::{NodeId, Time};

use super::sending::Sending;
use super::wait::Wait;
use crate::containers::timers::DUE_PER_ROUND;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::prices;
use crate::routes::{Outcome, Path, Refusal, Trip};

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
                let wait = self.await_next_hop(cx, host, key, &mut sending);
                self.set_wait(cx.now.time, sending, wait);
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
                let wait = sending.await_answers(cx.now.time, host);
                self.set_wait(cx.now.time, sending, wait);
                self.seek_other_route(cx, host, key);
            } else {
                self.advance(cx, host, sending);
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
                self.keep_flying(cx, host, sending);
            } else if sending.progress.exit().0 == host.parts.id && sending.final_state(cx.now.time).is_none()
            {
                // This node's own receiver answers at once, so the next bundle waits for the next round.
                let retry_at = cx.now.time + sending.pause(cx.now.time, &key);
                self.set_wait(cx.now.time, sending, Wait::Timer(retry_at));
            } else {
                self.carry_on(cx, host, sending);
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
            let path = match sending.waiting.on() {
                Wait::Price(awaited, path) if *awaited == maker => path.clone(),
                // A stripe wanted the price.
                _ => {
                    if arrived {
                        self.keep_flying(cx, host, sending);
                    } else {
                        self.sending.insert(key, sending);
                    }
                    continue;
                }
            };
            if arrived {
                self.advance(cx, host, sending);
                continue;
            }
            let by = path.steps.iter().position(|step| step.node == maker).map_or(0, |index| index + 1);
            host.parts.routes.report(cx.now, &path, Outcome::Refused { by, kind: Refusal::Price });
            let rejection = prices::Refusal::Stale.into();

            sending.set_back(cx.now.time, Some(path), &rejection);
            self.carry_on(cx, host, sending);
        }
    }

    fn keep_flying(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, mut sending: Box<Sending>) {
        if !self.is_held && self.extend_volley(cx, host, sending.key, &mut sending) {
            let wait = sending.await_answers(cx.now.time, host);
            self.set_wait(cx.now.time, sending, wait);
        } else {
            self.sending.insert(sending.key, sending);
        }
    }
}

impl Sending {
    /// Until its flights are overdue, by what their routes usually take.
    pub(super) fn await_answers(&mut self, now: Time, host: &Host<'_>) -> Wait {
        let (routes, plans) = (&host.parts.routes, self.flights().iter().filter_map(|it| it.plan.as_ref()));
        let longest = plans.map(|plan| routes.patience(&plan.path)).max();
        self.patience = longest.unwrap_or_else(|| routes.patience(&Path::default()));
        Wait::Flights(Some(now + self.patience))
    }
}
