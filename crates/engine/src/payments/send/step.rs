//! The next step of a payment that has nothing in flight.

use tallow_ilp::Code;
use tallow_journal::Context;
use tallow_wire::Time;

use super::hub_outages::OutageDecision;
use super::sending::Sending;
use super::wait::Wait;
use crate::admission::{CROWDED_OUT, MAX_PAUSE, PROMPT_RETRIES, Verdict};
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::plan::Stuck;
use crate::payments::receive::dust::TOO_MUCH_DUST;
use crate::types::history::PaymentState;
use crate::types::request::Refusal;

/// More fetches than these in a row mean that the payment is wandering from maker to maker.
const FREE_FETCHES: u32 = 3;

enum Step {
    Wait(Wait),
    /// No bundle could leave. It tries again, now or after a pause.
    Retry,
    End(PaymentState),
    /// As if it had never been taken on.
    Refuse(Refusal),
}

impl Payments {
    /// Takes the next step, now or after a pause.
    pub(in crate::payments) fn carry_on(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: Box<Sending>,
    ) {
        let pause = sending.pause(cx.now.time, &sending.key);
        if pause.is_zero() {
            self.advance(cx, host, sending);
        } else {
            self.set_wait(cx.now.time, sending, Wait::Pause(pause));
        }
    }

    /// Ends the payment, sends its next bundle, or finds what it must wait for.
    pub(in crate::payments) fn advance(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        mut sending: Box<Sending>,
    ) {
        if self.charge_told(cx, host, &mut sending) | self.charge_late(cx, host, &mut sending) {
            sending.record(cx);
        }
        sending.stop_if_barred(cx, host);
        let step = (self.awaits_operator(cx, &sending).map(|look_at| Step::Wait(Wait::Operator(look_at))))
            .or_else(|| self.step_for_hubs(cx, host, &mut sending))
            .or_else(|| self.step_to_end(cx, host, &mut sending))
            .or_else(|| self.wait_for_node(cx, host, &mut sending).map(Step::Wait))
            .or_else(|| self.step_for_admission(cx.now.time, host, &mut sending))
            .unwrap_or_else(|| self.try_now(cx, host, &mut sending));
        match step {
            Step::Wait(wait) => self.set_wait(cx.now.time, sending, wait),
            Step::Retry => self.carry_on(cx, host, sending),
            Step::End(state) => self.end(cx, host, sending.key, sending, state),
            Step::Refuse(why) => self.refuse(cx, host, *sending, why),
        }
    }

    fn step_for_hubs(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) -> Option<Step> {
        match self.review_hubs(cx, host, sending)? {
            OutageDecision::Waits(until) => Some(Step::Wait(Wait::Hub(until))),
            OutageDecision::Ends(hub) if sending.is_untouched() => Some(Step::Refuse(Refusal::HubDown(hub))),
            OutageDecision::Ends(_) => {
                sending.give_up(cx.now.time);
                None
            }
        }
    }

    /// `None` if it has more to send or to ask.
    fn step_to_end(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) -> Option<Step> {
        let now = cx.now.time;
        if self.list_instead_of_failing(cx, host, sending)
            || !self.review_outside(cx, host, sending.key, sending)
        {
            return Some(Step::Wait(Wait::Operator(None)));
        }
        // A try of a return that sent nothing is worth no row: its minimum is a stranger's.
        let is_void = sending.seat.was_crowded_out() || sending.progress.recall.is_some();
        Some(match sending.final_state(now) {
            Some(PaymentState::Failed) if is_void && sending.is_untouched() => Step::Refuse(CROWDED_OUT),
            Some(_) if sending.progress.awaits_rows(cx) => {
                sending.record(cx);
                Step::Wait(Wait::Journal(now + MAX_PAUSE))
            }
            Some(state) => Step::End(state),
            None => {
                sending.state_by_receiver(now)?;
                self.stop_for_overdue(cx, host, sending);
                Step::Wait(Wait::Overdue(None))
            }
        })
    }

    /// `None` if the node itself lets the payment send.
    fn wait_for_node(
        &mut self,
        cx: &mut Context<'_>,
        host: &Host<'_>,
        sending: &mut Sending,
    ) -> Option<Wait> {
        let (now, progress) = (cx.now.time, &sending.progress);
        // A closing for this node's own receiver is answered at once, and leaves nothing in flight.
        let closes_here =
            progress.exit().0 == host.parts.id && progress.outside.is_none() && sending.is_closing(now);
        if host.parts.is_draining && !closes_here {
            // One that has nothing to close can still end at its timeout.
            Some(Wait::Restart(Some(sending.give_up_at).filter(|at| now < *at)))
        } else if let Some(pause) = sending.awaits_backup(cx, &mut self.restore) {
            if sending.awaits_dead_store() {
                self.cut_waits(now, sending);
            }
            Some(Wait::Backup(now + pause))
        } else {
            self.is_held.then(|| Wait::Journal(now + sending.spread(MAX_PAUSE, &sending.key)))
        }
    }

    /// `None` if it may try.
    fn step_for_admission(&mut self, now: Time, host: &mut Host<'_>, sending: &mut Sending) -> Option<Step> {
        if sending.is_untouched() && self.refused_dust.covers(now, &sending.progress) {
            return Some(Step::Refuse(Refusal::Busy(TOO_MUCH_DUST)));
        }
        let verdict = self.admission.ask(now, &sending.applicant(now), &mut sending.seat);
        sending.step_for(now, host, verdict)
    }

    fn try_now(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, sending: &mut Sending) -> Step {
        let now = cx.now.time;
        sending.tried_at = now;
        match self.send_volley(cx, host, sending.key, sending) {
            Ok(probe) => {
                self.note_departure(now, sending, host);
                Step::Wait(probe.map_or_else(|| sending.await_answers(now, host), Wait::Probe))
            }
            Err(stuck) => self.on_stuck(cx, host, sending, stuck),
        }
    }

    fn on_stuck(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        stuck: Stuck,
    ) -> Step {
        let now = cx.now.time;
        let rejection = match stuck {
            Stuck::Unpriced(maker, path) => {
                sending.fetches += 1;
                sending.setbacks += u32::from(sending.fetches > FREE_FETCHES);
                return Step::Wait(Wait::Price(maker, path));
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
                let verdict = self.ask_for_lane(now, host, sending, **wanted);
                if let Some(step) = sending.step_for(now, host, verdict) {
                    sending.setbacks = setbacks;
                    return step;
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
            self.end_try(now, sending, Some(&Rejection::new(code, "")));
        } else if sending.is_untouched() {
            self.give_up_place(now, sending);
        }
        // The same routes would give the same answer at once.
        sending.setbacks = sending.setbacks.max(PROMPT_RETRIES + 1);
        Step::Retry
    }
}

impl Sending {
    /// Nothing more leaves a closed or frozen account. Its payment still asks the receiver what has arrived.
    fn stop_if_barred(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        let now = cx.now.time;
        if now < self.give_up_at
            && let Some(cause) = self.obstacle(host)
        {
            let was_closing = self.is_closing(now);
            self.set_back(now, None, &cause.into());
            self.give_up(now);
            // Its turn to be stopped has not come, and will pass it over.
            if !was_closing {
                self.record(cx);
            }
        }
    }

    /// `None` if the verdict is to go.
    fn step_for(&mut self, now: Time, host: &mut Host<'_>, verdict: Verdict) -> Option<Step> {
        let (bottleneck, step) = match verdict {
            Verdict::Go => return None,
            Verdict::Wait(bottleneck) => (bottleneck, Step::Wait(Wait::Line(bottleneck))),
            Verdict::Refuse(bottleneck) => (bottleneck, Step::Refuse(CROWDED_OUT)),
        };
        self.note_full_lane(now, host, bottleneck);
        Some(step)
    }
}
