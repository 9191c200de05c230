//! The sender's side of [`crate::admission`]: it describes its payments, and does what it is told.

use std::time::Duration;

use tallow_journal::Context;
use tallow_wire::Time;

use super::sending::Sending;
use super::wait::Wait;
use crate::admission::{Applicant, CROWDED_OUT, MAX_SHED, OVERLOADED, Turn, Verdict};
use crate::books::{LaneId, Load};
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::store::Party;
use crate::types::request::Mode;

const SWEEP: Duration = Duration::from_secs(30);

impl Sending {
    pub fn applicant(&self, now: Time) -> Applicant {
        Applicant {
            key: self.key,
            account: self.progress.payment.order.account,
            corridor: self.progress.corridor(),
            remaining: self.progress.remaining(),
            is_divisible: self.progress.mode() != Mode::Whole,
            needs_route: !self.needs_no_route(),
            is_untouched: self.is_untouched(),
            has_tried: self.progress.payment.attempts > 0,
            is_flying: self.is_flying(),
            is_closing: self.is_closing(now),
            setbacks: self.setbacks,
            taken_at: self.taken_at,
            began_at: self.began_at,
            tried_at: self.tried_at,
            tried_value: self.tried_value,
            patience: self.patience,
        }
    }

    fn has_room_on(&self, now: Time, host: &mut Host<'_>, lane: LaneId) -> bool {
        let order = &self.progress.payment.order;
        let from = Party::Account(order.account, order.from);
        host.switch.check_room(now, host.parts.books, from, lane, self.load).is_ok()
    }
}

impl Payments {
    pub(in crate::payments) fn shed_unsent(&mut self, cx: &Context<'_>, host: &mut Host<'_>) {
        let now = cx.now.time;
        let Some(longest) = self.admission.begin_shedding(now) else { return };
        let mut stale = Vec::new();
        for it in self.sending.values_mut().filter(|it| it.is_untouched()) {
            if self.admission.sheds(&mut it.seat, now >= it.taken_at + longest) {
                stale.push((it.taken_at, it.key));
            }
        }
        stale.sort_unstable();
        for (_, key) in stale.into_iter().take(MAX_SHED) {
            let sending = self.sending.remove(&key).expect("just listed");
            self.refuse(cx, host, *sending, OVERLOADED);
        }
    }

    /// Has the payments that wait for a lane look for a route again, since the lane is about to be forgotten.
    pub(crate) fn leave_lane(&mut self, now: Time, lane: LaneId) {
        while let Some(key) = self.admission.first_to_wait_for(lane) {
            let sending = self.sending.remove(&key).expect("a payment that ends leaves its line");
            self.set_wait(now, sending, Wait::Timer(now));
        }
    }

    /// The lane `full` has had no room for `load`. The payment stays in its line while that has none either.
    pub(in crate::payments) fn ask_for_lane(
        &mut self,
        now: Time,
        host: &mut Host<'_>,
        sending: &mut Sending,
        (full, load): (LaneId, Load),
    ) -> Verdict {
        let own =
            sending.seat.awaited_lane().filter(|own| *own != full && !sending.has_room_on(now, host, *own));
        if own.is_none() {
            sending.load = load;
        }
        let awaited = (own.unwrap_or(full), sending.next_value(now).min(sending.progress.remaining()));
        self.admission.on_full_lane(now, &sending.applicant(now), &mut sending.seat, full, awaited)
    }

    /// The payment's try has left.
    pub(in crate::payments) fn note_departure(&mut self, now: Time, sending: &Sending, host: &Host<'_>) {
        if sending.progress.exit().0 == host.parts.id {
            let plan = sending.flights().last().and_then(|flight| flight.plan.as_ref());
            self.admission.on_sent_home(plan.map_or(0, |plan| plan.parts.into()));
        }
        let Some(id) = sending.seat.awaited_lane() else { return };
        let (lane, plan) = (&host.parts.books[id], sending.flights().first().and_then(|it| it.plan.as_ref()));
        let first = plan.and_then(|plan| plan.path.steps.first());
        let took_another =
            first.is_some_and(|step| (step.node, step.method) != (lane.peer.node_id(), lane.method));
        self.admission.on_departure(now, id, took_another);
    }

    pub(in crate::payments) fn serve_lines(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        let now = cx.now.time;
        for mut service in self.admission.begin_services(now, cx.journal.lag(now), host.parts.is_draining) {
            while let Some(key) = self.admission.call_next(now, &mut service) {
                let sending = self.sending.get_mut(&key).expect("a payment that ends leaves its line");
                let has_room =
                    sending.seat.awaited_lane().is_some_and(|lane| sending.has_room_on(now, host, lane));
                let who = sending.applicant(now);
                let turn = match self.admission.turn(now, &mut service, (&who, &mut sending.seat), has_room) {
                    Turn::Probe => {
                        self.probe(cx, host, who.corridor, &key);
                        self.admission.turn_after_probe(who.corridor)
                    }
                    // Neither a top-up nor a bundle's end will make room for it, so less may have to do.
                    Turn::GoWithoutRoom(lane) if host.parts.books[lane].flying_out.count == 0 => {
                        sending.halve(sending.tried_value);
                        Turn::Go
                    }
                    turn => turn,
                };
                if turn == Turn::Wait {
                    break;
                }
                let sending = self.sending.remove(&key).expect("it was just found");
                match turn {
                    Turn::Refuse => self.refuse(cx, host, *sending, CROWDED_OUT),
                    _ => self.advance(cx, host, sending),
                }
            }
        }
        if now >= self.swept_at + SWEEP {
            self.admission.sweep(now - SWEEP);
            self.hub_outages.sweep(now);
            self.refused_dust.sweep(now);
            self.swept_at = now;
        }
    }

    /// `rejection` is why the try did not reach the receiver, if it did not.
    pub(in crate::payments) fn end_try(
        &mut self,
        now: Time,
        sending: &mut Sending,
        rejection: Option<&Rejection>,
    ) {
        // What another network refuses says nothing of the way to it.
        let is_inside =
            |rejection: &&Rejection| sending.progress.outside.is_none() || rejection.distance < sending.hops;
        let code = rejection.filter(is_inside).map(|rejection| rejection.reject.code);
        self.admission.on_try_ended(now, &sending.applicant(now), &mut sending.seat, code);
    }

    pub(in crate::payments) fn give_up_place(&mut self, now: Time, sending: &mut Sending) {
        self.admission.give_up_places(now, &sending.applicant(now), &mut sending.seat);
    }
}
