//! Tests a route and its receiver with a packet that is worth nothing.
//!
//! Only the receiver can fulfil it. It belongs to no payment, so it leaves none in doubt.

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Ppm, Total};
use tallow_wire::sha256;

use super::progress::expiry;
use super::sending::{Probe, Sending};
use super::wait::Wait;
use crate::admission::{CorridorId, is_busy};
use crate::frame::{Bundle, Hop, Part, Rejection, Timing};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::plan::{Shipment, Stuck};
use crate::routes::{self, Path};
use crate::switch::{Outcome, lesson};
use crate::types::address::Address;
use crate::types::order::Order;
use crate::types::upstream::Upstream;

impl Payments {
    /// On a route that the payment with the key `waiter` could take.
    pub(in crate::payments) fn probe(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        corridor: CorridorId,
        waiter: &EntryKey,
    ) {
        let (now, sending) = (cx.now.time, &self.sending[waiter]);
        let shipment = Shipment {
            value: Total::ZERO,
            minimum: None,
            max_fee: Ppm::WHOLE,
            sets_minimum: false,
            ..sending.shipment(now, None, &[])
        };
        let plan = match host.plan(cx, &shipment) {
            Ok(plan) => plan,
            // There is no such receiver, as its payments will find.
            Err(Stuck::ForGood(_)) => return self.admission.on_answer(now, corridor),
            Err(_) => return,
        };
        self.send_probe(
            cx,
            host,
            *waiter,
            &self.sending[waiter].progress.payment.order.clone(),
            corridor,
            plan.path,
        );
    }

    /// Returns the probe's key, if it has left.
    pub(super) fn send_probe(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        waiter: EntryKey,
        order: &Order,
        corridor: CorridorId,
        path: Path,
    ) -> Option<EntryKey> {
        let (now, id, (method, node, to_method)) = (cx.now.time, host.switch.fresh_id(), corridor);
        // For an outside receiver any name will do, since its exit node answers either way.
        let to = Address {
            node,
            method: to_method,
            account: order.to.address().map_or(order.account, |to| to.account),
        };
        let key = u128::from(id.0).to_le_bytes();
        let receiver = self.secrets.receiver(node, || Some(host.parts.routes.node(node)?.exchange_key))?;
        let destination = &self.secrets.preparer.destination(&to, &key);
        let envelope = self.secrets.envelope(&receiver, destination)?;
        let data = &envelope.seal_part(0, Amount::ZERO, None);
        let hops =
            path.steps.iter().map(|step| Hop { node: step.node, method: step.method, least: Amount::ZERO });
        let bundle = Bundle {
            id,
            deadline: now + expiry(hops.len()),
            timing: Timing::Durable,
            handover: Default::default(),
            method,
            route: hops.collect(),
            destination,
            parts: vec![Part { amount: Amount::ZERO, condition: sha256(&envelope.preimage(data)), data }],
        };
        let upstream = Upstream::Payment { account: order.account, method, key, number: 0 };
        if host.switch.forward(cx, &mut host.parts, upstream, bundle, Amount::ZERO).ok()?.is_some() {
            // The receiver is this node.
            self.admission.on_answer(now, corridor);
            return None;
        }
        host.switch.let_leave(cx, &mut host.parts, id);
        let overdue = self.retries.set(now + host.parts.routes.patience(&path), key);
        self.probes.insert(key, Probe { corridor, path, since: now, overdue, waiter });
        Some(key)
    }

    /// Ignores an outcome that is not a probe's.
    pub(super) fn absorb_probe(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: &EntryKey,
        outcome: &Outcome,
    ) {
        let Some(Probe { corridor, path, since, overdue, waiter }) = self.probes.remove(key) else { return };
        self.retries.cancel(overdue, *key);
        let now = cx.now.time;
        // The exit of an outside payment need not have the account that was named, so its F07 is the answer.
        let is_outside = self.sending.get(&waiter).is_some_and(|it| it.progress.outside.is_some());
        match outcome.rejection().filter(|it| !is_outside || it.reject.code != Code::F07_CANNOT_RECEIVE) {
            None => host.parts.routes.report(
                cx.now,
                &path,
                routes::Outcome::Delivered { shortfall: Ppm(0), took: now.since(since) },
            ),
            Some(rejection) if rejection.reject.code == Code::F07_CANNOT_RECEIVE => {}
            Some(rejection) => host.parts.routes.report(cx.now, &path, lesson(rejection)),
        }
        let code = outcome.rejection().map(|rejection| rejection.reject.code);
        self.admission.on_probe_ended(
            now,
            corridor,
            since,
            code,
            cx.journal.lag(now) + cx.journal.round_trip(),
        );
        if let Some(mut sending) = self.take_waiter(key, waiter) {
            match outcome.rejection().filter(|rejection| rejection.reject.code != Code::F07_CANNOT_RECEIVE) {
                Some(rejection) => {
                    sending.set_back(now, Some(path), rejection);
                    sending.seat.owe_retry();
                    if is_busy(rejection.reject.code) {
                        self.end_try(now, &mut sending, Some(rejection));
                    }
                    self.carry_on(cx, host, sending);
                }
                None => {
                    sending.proven = Some(path);
                    self.advance(cx, host, sending);
                }
            }
        } else if outcome.rejection().is_none() {
            self.overtake(cx, host, waiter, (path, since));
        }
    }

    /// The probe is left to expire. It is worth nothing, so its payment can try another route at once.
    pub(super) fn on_overdue_probe(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, key: &EntryKey) {
        let Probe { path, waiter, since, overdue, .. } = self.probes.get_mut(key).expect("it was just found");
        let due_at = *since + self.admission.grace(cx.now.time);
        if cx.now.time < due_at {
            *overdue = self.retries.set(due_at, *key);
            return;
        }
        let (path, waiter) = (path.clone(), *waiter);
        host.parts.routes.report(cx.now, &path, routes::Outcome::Overdue);
        if let Some(mut sending) = self.take_waiter(key, waiter) {
            let rejection = Rejection::new(Code::T01_PEER_UNREACHABLE, "the route did not answer a probe");
            sending.set_back(cx.now.time, Some(path), &rejection);
            sending.seat.owe_retry();
            self.carry_on(cx, host, sending);
        }
    }

    /// The payment, if it still waits for this probe.
    fn take_waiter(&mut self, probe: &EntryKey, waiter: EntryKey) -> Option<Box<Sending>> {
        matches!(self.sending.get(&waiter)?.waiting.on(), Wait::Probe(awaited) if awaited == probe)
            .then_some(())?;
        self.sending.remove(&waiter)
    }
}
