//! One try of a payment: a bundle, or several stripes side by side, each on a route of its own.
//!
//! More stripes may join while any is in flight. The next try begins when all have ended. Stripes cut the tail of remittances, which would otherwise cross the
//! mesh once for each piece: see `journal/stripes.md`.

use std::collections::BTreeMap;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Ppm, Total};
use tallow_wire::Time;

use super::progress::{Attempt, Progress, expiry};
use super::sending::Sending;
use crate::business::Id;
use crate::frame::{Bundle, BundleId, Handover, Part, Rejection, Timing};
use crate::gate::Held;
use crate::payments::Payments;
use crate::payments::envelope::Envelope;
use crate::payments::host::Host;
use crate::payments::plan::{Flight, Plan, Shipment, Stuck};
use crate::prices;
use crate::types::order::Mode;
use crate::types::upstream::Upstream;

/// In flight together. With 1, pieces go one after another.
const MAX_STRIPES: usize = 8;
/// A piece leaves nothing, or at least this part of the largest so far. Less might round to nothing on the way.
const CRUMB: u64 = 1_024;

/// A receipt has a bit for each.
const STRIPES_PER_VOLLEY: u32 = u16::BITS;

impl Payments {
    /// On `Ok`, bundles have left, or else the probe with the key that it gives.
    pub(super) fn send_volley(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
    ) -> Result<Option<EntryKey>, Stuck> {
        let now = cx.now.time;
        host.learn_receiver(&mut sending.progress);
        let lowest_fee = sending.lowest_fee(now, &self.fees);
        sending.lost_swap = sending.lost_swap.filter(|_| !sending.is_closing(now));
        let planned = if let Some(swap) = sending.lost_swap {
            swap.plan(&sending.progress.payment)
        } else if sending.progress.is_offering() {
            self.plan_offer(cx, host, sending)
        } else {
            self.plan_piece(cx, host, sending, lowest_fee)
        };
        let (proven, plan) =
            (sending.proven.take(), planned.map_err(|stuck| sending.progress.explain(stuck))?);
        host.check_exit(&sending.progress)?;
        host.check_takes_payee(&mut sending.progress)?;
        if host.set_fair_limit(cx, &mut sending.progress, &plan)? {
            return self.send_volley(cx, host, key, sending);
        }
        if let Err(unpriced) = host.renew_prices(cx, sending, &plan) {
            sending.proven = proven;
            return Err(unpriced);
        }
        let is_proven = proven.is_some_and(|path| path == plan.path);
        if plan.value > Amount::ZERO && !is_proven && host.parts.routes.is_doubtful(cx.now, &plan.path) {
            let (order, corridor) = (&sending.progress.payment.order, sending.progress.corridor());
            if let Some(probe) = self.send_probe(cx, host, key, order, corridor, plan.path.clone()) {
                return Ok(Some(probe));
            }
        }

        // More bundles are no help to a hop that is busy, and an outside receiver takes one packet at a time.
        let may_stripe =
            sending.progress.outside.is_none() && !sending.seat.has_met_busy() && !plan.path.steps.is_empty();
        let may_stripe = may_stripe
            && sending
                .wanted()
                .is_none_or(|wanted| sending.may_stripe_exact() && plan.delivered.total() < wanted);
        let is_striped =
            may_stripe && plan.value > Amount::ZERO && plan.value.total() < sending.progress.unsent();
        self.send_piece(cx, host, key, sending, (plan, lowest_fee), is_striped)?;
        sending.renewed.clear();

        if is_striped {
            self.add_stripes(cx, host, key, sending);
        }
        launch(cx, host, sending, 0);
        Ok(None)
    }

    /// Sends more of the payment beside its stripes in flight, now that one has ended or a price has come. Returns
    /// whether any left.
    pub(super) fn extend_volley(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
    ) -> bool {
        let (now, flying) = (cx.now.time, sending.flights().len());
        let is_stopped = sending.is_closed()
            || sending.is_closing(now)
            || host.parts.is_draining
            || sending.obstacle(host).is_some();
        if !is_stopped
            && may_add_stripe(sending)
            && self.admission.admits_stripe(now, &sending.applicant(now), &mut sending.seat)
        {
            self.add_stripes(cx, host, key, sending);
        }
        let has_grown = sending.flights().len() > flying;
        if has_grown {
            launch(cx, host, sending, flying);
        }
        has_grown
    }

    fn add_stripes(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
    ) {
        while may_add_stripe(sending) {
            // A sliver of room is not worth a bundle, unless it takes all that is left.
            let least = sending.progress.unsent().min(Total(sending.largest_piece.total().0 / 4));
            let plan = match self.plan_piece(cx, host, sending, None) {
                Ok(plan)
                    if plan.value.total() >= least && !host.parts.routes.is_doubtful(cx.now, &plan.path) =>
                {
                    plan
                }
                Err(Stuck::Unpriced(maker, _)) if sending.fetches < MAX_STRIPES as u32 => {
                    sending.fetches += 1;
                    return self.unpriced.entry(maker).or_default().push(key);
                }
                _ => return,
            };
            if self.send_piece(cx, host, key, sending, (plan, None), true).is_err() {
                return;
            }
        }
    }

    /// At a start. An attempt whose flight the switch has not brought back had ended, or had no money.
    pub(super) fn rejoin(
        &mut self,
        now: Time,
        key: EntryKey,
        sending: &mut Sending,
        flights: &BTreeMap<(EntryKey, u32), BundleId>,
    ) {
        sending.progress.attempts.retain(|attempt| flights.contains_key(&(key, attempt.number)));
        for number in Vec::from_iter(sending.progress.attempts.iter().map(|attempt| attempt.number)) {
            sending.take_off(Flight { id: flights[&(key, number)], number, since: now, plan: None });
        }
        if sending.is_flying() {
            sending.envelope = self.envelope_of(&sending.progress, &key).map(Box::new);
        }
    }

    /// The operator settles a packet that the next hop has yet to answer for.
    pub(in crate::payments) fn stop_asking(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
    ) {
        let Some(mut sending) = self.sending.remove(&key) else { return };
        sending.stop_asking(cx, host);
        while let Some((_, number, outcome)) = host.switch.next_outcome() {
            self.absorb(cx, host, &mut sending, number, outcome);
        }
        self.sending.insert(key, sending);
    }

    fn plan_piece(
        &self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        lowest_fee: Option<Ppm>,
    ) -> Result<Plan, Stuck> {
        let taken_lanes = self.admission.taken_lanes(&sending.seat);
        let (shipment, unsent) =
            (sending.shipment(cx.now.time, lowest_fee, &taken_lanes), sending.progress.unsent());
        if let Some(wanted) = sending.wanted().filter(|_| shipment.value > Total::ZERO) {
            let unbegun =
                (sending.progress.payment.sent == Total::ZERO && !sending.is_flying()).then_some(unsent);
            return host.plan_toward(
                cx,
                &Shipment { value: unsent, unbegun, ..shipment },
                wanted + sending.progress.cushion(),
                (sending.window.total(), sending.may_stripe_exact()),
            );
        }
        let planned = host.plan(cx, &shipment);
        if sending.progress.outside.is_some() {
            if let Some(plan) = host.plan_crumb(cx, sending, &shipment, &planned).transpose()? {
                sending.carry_crumb(&plan);
                return Ok(plan);
            }
            let plan = planned?;
            let Some(last) = host.plan_no_surplus(cx, sending, &shipment, &plan).transpose()? else {
                return host.in_whole_units(cx, &sending.progress, &shipment, plan);
            };
            sending.end_with(&last);
            return Ok(last);
        }
        let plan = planned?;
        let rest = unsent.saturating_sub(plan.value.total());
        let crumb = Amount(sending.largest_piece.max(plan.value).0 / CRUMB).total();
        if Total::ZERO < rest && rest < crumb && plan.value > Amount::ZERO {
            let divisible = unsent >= crumb + crumb;
            let value = if divisible { Total(unsent.0.div_ceil(2)) } else { unsent };
            return host.plan(cx, &Shipment { value, divisible, ..shipment });
        }
        Ok(plan)
    }

    fn send_piece(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
        (plan, lowest_fee): (Plan, Option<Ppm>),
        is_stripe: bool,
    ) -> Result<(), Stuck> {
        sending.check_spare(host, plan.value).map_err(Stuck::ForNow)?;
        let progress = &mut sending.progress;
        let (to, _) = progress.exit();
        let announced = || Some(host.parts.routes.node(to)?.exchange_key);
        let prepared =
            self.sealing.as_ref().filter(|(of, _)| *of == key).map(|(_, sealing)| sealing.receiver);
        progress.receiver = progress.receiver.or(prepared).or_else(|| self.secrets.receiver(to, announced));
        let mut attempt = progress
            .next_attempt(&plan, lowest_fee, is_stripe)
            .ok_or_else(|| Stuck::ForGood(prices::Refusal::Overflow.into()))?;
        if sending.needs_one_seal(host, &plan) {
            attempt.parts = 1;
        }
        let may_be_taken = self
            .send(cx, host, key, sending, &attempt, plan)
            .map_err(|rejection| Stuck::AtFirstLane(attempt.value, None, rejection))?;
        let (reached, is_void) =
            (sending.progress.reached, !may_be_taken && sending.progress.stays_home(&attempt));
        sending.progress.launched(attempt);
        sending.hold(host);
        // No hop has a copy that could arrive later.
        if is_void {
            sending.progress.reached = reached;
        }
        Ok(())
    }

    /// The payment's ILP address and its keys.
    fn envelope_of(&mut self, progress: &Progress, key: &EntryKey) -> Option<(String, Envelope)> {
        if let Some(outside) = &progress.outside {
            return Some((outside.details.destination.clone(), Envelope::new(outside.details.secret)));
        }
        let destination = self.secrets.preparer.destination(progress.payment.order.to.address()?, key);
        let envelope = self.secrets.envelope(&progress.receiver?, &destination)?;
        Some((destination, envelope))
    }

    /// Seals the attempt and hands it to the switch, which holds it until the gate lets it leave. Returns false if this
    /// node's own receiver has declined it.
    fn send(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
        attempt: &Attempt,
        plan: Plan,
    ) -> Result<bool, Rejection> {
        let (now, number, id) = (cx.now.time, attempt.number, host.switch.fresh_id());
        let nonce = || host.switch.fresh_id().0;
        let deadline = sending
            .begin_packet(now, attempt, nonce)
            .unwrap_or(now + expiry(attempt.route.len()) + self.admission.extra_time(now));
        let progress = &mut sending.progress;
        progress.expect(&plan, attempt);
        if let Some((_, sealing)) = self.sealing.take_if(|(of, _)| *of == key) {
            assert_eq!(number, 0, "a payment is prepared only for its first bundle");
            (sending.envelope, progress.payment.id) = (Some(sealing.envelope), Some(sealing.id));
        } else if sending.envelope.is_none() {
            sending.envelope = self.envelope_of(progress, &key).map(Box::new);
        }
        let no_key = || Rejection::new(Code::F02_UNREACHABLE, "the receiver has announced no usable key");
        let (destination, envelope) = sending.envelope.as_deref().ok_or_else(no_key)?;

        if progress.payment.id.is_none() {
            progress.payment.id =
                progress.payment.order.to.address().map(|to| Id::of_payment(to, destination));
        }
        let sealed = progress.seal(
            (
                host.parts.id,
                self.origin_of(progress, key),
                self.try_of(progress),
                self.secrets.preparer.mark(progress, &key),
            ),
            envelope,
            attempt,
        );
        let mut parts = Vec::from_iter(sealed.iter().map(|(amount, part)| Part {
            amount: *amount,
            condition: part.condition,
            data: &part.data,
        }));
        let (handover, order) =
            (progress.handover(host.switch, &mut parts[0]).ok_or_else(no_key)?, &progress.payment.order);
        let mut bundle = Bundle {
            id,
            deadline,
            timing: Timing::Durable,
            handover: if handover == Handover::Repeatable && attempt.parts < plan.parts {
                Handover::OneSeal
            } else {
                handover
            },
            method: order.from,
            route: attempt.route.clone(),
            destination,
            parts,
        };
        let is_lost_swap = sending.lost_swap.is_some();
        let (method, value) =
            if is_lost_swap { (progress.exit().1, plan.delivered) } else { (order.from, attempt.value) };
        if is_lost_swap {
            bundle.convert(method, attempt.value, value);
        }
        let upstream = Upstream::Payment { account: order.account, method, key, number };
        let may_be_taken = match host.switch.forward(cx, &mut host.parts, upstream, bundle, value)? {
            Some(delivery) => self.deliver(cx, host, &delivery)?,
            None => true,
        };
        if is_lost_swap && may_be_taken {
            host.exchange_lost_swap(
                cx,
                order.account,
                (order.from, attempt.value.total()),
                (method, value.total()),
            );
        }

        sending.envelope.iter_mut().for_each(|keys| keys.1.rest());
        (sending.tried_value, sending.hops) = (attempt.value, attempt.route.len() as u8);
        sending.began_at.get_or_insert(now);
        sending.largest_piece = sending.largest_piece.max(attempt.value);
        host.parts.routes.occupy(&plan.path, &plan.amounts);
        // A lost swap says nothing of today's routes or fees.
        sending.take_off(Flight { id, number, since: now, plan: (!is_lost_swap).then_some(plan) });
        Ok(may_be_taken)
    }
}

impl Sending {
    /// What an exact amount will still lack, if its flights arrive as planned.
    fn wanted(&self) -> Option<Total> {
        let planned =
            |flight: &Flight| flight.plan.as_ref().map_or(Total::MAX, |plan| plan.delivered.total());
        Some(self.flights().iter().map(planned).fold(self.progress.lacking()?, Total::saturating_sub))
    }

    /// Stripes may miss an exact amount by a crumb, which a receiver that gathers them shows to nobody. They need its total.
    fn may_stripe_exact(&self) -> bool {
        self.progress.is_gathered() && self.progress.told >= self.progress.payment.sent
    }

    /// Parts that share a route and a fate need no seals of their own, unless a hop must see them. One that has refused
    /// a packet as too large may be such a hop. See `journal/one-seal.md`.
    fn needs_one_seal(&self, host: &mut Host<'_>, plan: &Plan) -> bool {
        plan.parts > 1
            && self.progress.payment.order.mode != Mode::Streamed
            && self.smallest_packet == Amount::ZERO
            && plan.path.steps.iter().all(|step| host.knows_remittances(step.node) == Some(true))
    }

    /// A packet that waits for its next hop gets an outcome.
    pub(in crate::payments) fn stop_asking(&self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        self.flights().iter().for_each(|flight| host.switch.stop_asking(cx, &mut host.parts, flight.id));
    }
}

fn may_add_stripe(sending: &Sending) -> bool {
    sending.flights().len() < MAX_STRIPES
        && sending.progress.unsent() > Total::ZERO
        && sending.wanted().is_none_or(|wanted| wanted > Total::ZERO && sending.may_stripe_exact())
        && sending.progress.next_stripe().is_some_and(|(_, index)| index < STRIPES_PER_VOLLEY)
}

/// Lets the flights from `first` on leave, once the payment's record is durable.
fn launch(cx: &mut Context<'_>, host: &mut Host<'_>, sending: &mut Sending, first: usize) {
    let durable_at = sending.record(cx);
    for flight in &sending.flights()[first..] {
        host.parts.gate.hold(durable_at, Held::Launch(flight.id));
    }
}
