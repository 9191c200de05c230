//! A second copy of a payment's late pieces, on another route. See `journal/late-pieces.md`.
//!
//! An honest receiver takes only one of the two. A dishonest one can fulfil both. The node chose to send the copy, so it
//! bears that, up to its operator's limit. Such a receiver gets no copy again.

use tallow_journal::{Context, EntryKey};
use tallow_money::Total;
use tallow_wire::Time;

use super::progress::expiry;
use super::sending::Sending;
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::plan::{Flight, Plan, Shipment, Stuck};
use crate::routes::{Path, Trip, Want};
use crate::types::cause::OVERTAKEN;
use crate::types::history::{Activity, News};

impl Sending {
    fn in_flight(&self) -> Total {
        self.progress.attempts.iter().map(|attempt| attempt.value).sum()
    }

    /// Whether all that it has in flight left before `since`, and may be sent once more.
    fn may_be_copied(&self, now: Time, host: &Host<'_>, since: Time) -> bool {
        let (progress, order) = (&self.progress, &self.progress.payment.order);
        let is_late = |it: &Flight| it.since < since && it.plan.is_some() && host.switch.may_overtake(it.id);
        self.is_flying()
            && self.flights().iter().all(is_late)
            && progress.outside.is_none()
            // Only a customer's own money is put at stake, and none whose cost the operator has promised.
            && (order.firm_quote().is_none() && progress.recall.is_none() && !order.is_way_back())
            && !(self.seat.has_met_busy() || self.is_closing(now) || host.parts.is_draining)
            && !host.parts.routes.is_crowded(now)
            // A copy may meet a stall too, but a receiver that sits on money must not draw one into every lane.
            && self.unsettled.total() <= progress.principal()
            && self.in_flight() <= host.parts.accounts.available(order.account, order.from)
            && host.switch.claims.copies.allows(host.parts.settings, progress.exit().0, order.from.asset(), self.in_flight())
    }
}

/// Writes the row of a payment that has ended once more, if its receiver has taken any `amount` twice.
pub(super) fn tell_taken_twice(cx: &mut Context<'_>, key: EntryKey, amount: Total) {
    if amount > Total::ZERO
        && let Some(Activity::Sent(mut payment)) = Activity::find(cx, &key)
    {
        **payment.taken_twice.get_or_insert_default() += amount;
        payment.news = News::TakenTwice;
        Activity::Sent(payment).archive(cx, key);
    }
}

impl Payments {
    /// An outside receiver's time is not the mesh's, nor is this node's own wait for a core.
    pub(in crate::payments) fn time(
        &self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        sending: &Sending,
        plan: &Plan,
        trip: Trip,
    ) {
        let crosses_mesh =
            plan.value.0 > 0 && sending.progress.outside.is_none() && !plan.path.steps.is_empty();
        if crosses_mesh && !self.admission.is_congested(cx.now.time) {
            host.parts.routes.time(cx.now, &plan.path, trip);
        }
    }

    /// The payment's pieces are overdue. A copy is no use unless the receiver answers on another route, so a probe goes first.
    pub(super) fn seek_other_route(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, key: EntryKey) {
        let (now, sending) = (cx.now.time, &self.sending[&key]);
        if self.is_held || self.admission.is_congested(now) || !sending.may_be_copied(now, host, now) {
            return;
        }
        let late = sending.flights().iter().filter_map(|it| Some(it.plan.as_ref()?.path.clone()));
        let avoid = &Vec::from_iter(sending.avoid.iter().cloned().chain(late));
        let usual = sending.shipment(now, None, &[]);
        let (want, value) = (Want { avoid, ..usual.want }, sending.in_flight());
        // The copy itself can wait for a price, or for room on its first lane.
        let path = match host
            .plan(cx, &Shipment { want, value, flights: &[], account: None, is_wide: true, ..usual })
        {
            Ok(plan) => plan.path,
            Err(Stuck::Unpriced(_, path)) => path,
            Err(_) => return,
        };
        if avoid[sending.avoid.len()..]
            .iter()
            .all(|late| host.parts.routes.gone_round(cx.now, late, &path).is_some())
        {
            let (order, corridor) = (sending.progress.payment.order.clone(), sending.progress.corridor());
            self.send_probe(cx, host, key, &order, corridor, path);
        }
    }

    /// A probe that left `since` has come back on `proven`, before any answer to the payment's pieces.
    pub(super) fn overtake(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        (proven, since): (Path, Time),
    ) {
        let now = cx.now.time;
        let Some(sending) = self.sending.get(&key).filter(|_| !self.is_held) else { return };
        // If the probe was slow too, a copy would be no quicker.
        let was_prompt = now.since(since) * 2 <= since.since(sending.tried_at);
        if !was_prompt || !sending.may_be_copied(now, host, since) {
            return;
        }
        let mut sending = self.sending.remove(&key).expect("it was just found");
        let late = Rejection::from(OVERTAKEN);
        let setbacks = sending.setbacks;
        for attempt in std::mem::take(&mut sending.progress.attempts) {
            let Some(Flight { id, plan: Some(plan), since, .. }) = sending.land(attempt.number) else {
                unreachable!("each attempt has a flight with a plan")
            };
            host.parts.routes.vacate(&plan.path, &plan.amounts);
            host.switch.overtake(cx, &mut host.parts, id, (sending.progress.exit().0, plan.path.clone()));
            let until = since + expiry(plan.path.steps.len());
            sending.stalled_at =
                host.parts.routes.gone_round(cx.now, &plan.path, &proven).map(|relay| (relay, until));
            sending.set_back(now, Some(plan.path), &late);
        }
        (sending.setbacks, sending.proven) = (setbacks + 1, Some(proven));
        sending.seat.owe_retry();
        sending.hold(host);
        self.advance(cx, host, sending);
    }
}
