//! A payment may end while its receiver is away. Its closing is then stored, and sent until the receiver answers it.

use std::time::Duration;

use foldhash::HashMap;
use tallow_ilp::stream::Kind;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Total};
use tallow_wire::WallTime;

use crate::containers::timers::DUE_PER_ROUND;
use crate::payments::envelope::Envelope;
use crate::payments::host::Host;
use crate::payments::notes::Errand;
use crate::payments::plan::Shipment;
use crate::payments::remit::table::{Entry, Share, Table};
use crate::payments::{Payments, Progress};
use crate::routes::{Path, Want};
use crate::store::{Attempt, Closing, ClosingKey, Party, Record, Stage};
use crate::switch::{Outcome, lesson};
use crate::types::history::PaymentState;

const TRIED_FOR: Duration = Duration::from_secs(86_400);
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Closings {
    /// By the payment's key.
    pub owed: Table<Box<Closing>>,
    /// By the flight's key, with the payment's.
    flying: HashMap<EntryKey, (EntryKey, Path)>,
}

impl Entry for Box<Closing> {
    fn record(key: EntryKey, entry: Option<Self>) -> Record<'static> {
        Record::Closing(key, entry)
    }

    fn share(&self) -> Share {
        Share::of(self.account, self.from)
    }

    fn due(&self) -> Option<WallTime> {
        Some(WallTime(0))
    }
}

impl Payments {
    /// For a payment that ends in `state` with no word that its receiver has closed it.
    pub(super) fn keep_closing(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (key, progress): (EntryKey, &Progress),
        state: PaymentState,
    ) {
        if let Some(closing) = self.closing_of(cx.now.wall, &key, progress, state)
            && self.closings.owed.has_place(Party::Account(closing.account, closing.from))
        {
            self.closings.owed.put(cx, host.parts.accounts, key, closing.into());
        }
    }

    /// The ILP address and key of the receipt that it may leave open at a Tallow node.
    fn open_end(
        &self,
        key: &EntryKey,
        progress: &Progress,
        state: PaymentState,
    ) -> Option<(String, ClosingKey)> {
        if let Some(outside) = &progress.outside {
            let details = progress.may_close_late().then_some(&outside.details)?;
            return Some((details.destination.clone(), ClosingKey::Stream(details.secret)));
        }
        let is_open = state != PaymentState::Complete && progress.reached.max(progress.told) > Total::ZERO;
        let to = progress.payment.order.to.address().filter(|to| is_open && to.node != self.secrets.home)?;
        Some((self.secrets.preparer.destination(to, key), ClosingKey::Mesh(progress.receiver?)))
    }

    fn closing_of(
        &mut self,
        now: WallTime,
        payment: &EntryKey,
        progress: &Progress,
        state: PaymentState,
    ) -> Option<Closing> {
        let (destination, key) = self.open_end(payment, progress, state)?;
        let envelope = self.closing_envelope(key, &destination)?;
        let attempt = Attempt {
            number: progress.payment.attempts,
            offset: progress.told,
            value: Amount::ZERO,
            parts: 1,
            route: Vec::new(),
            stripe: None,
            completes: false,
        };
        let mut bare = progress.clone();
        bare.outside.iter_mut().for_each(|outside| outside.stage = Stage::Closing);
        // No erasure could reach them under the seal.
        let order = &mut bare.payment.order;
        (order.payer, order.payee, order.memo) = Default::default();
        let (account, from, mark) =
            (order.account, order.from, self.secrets.preparer.mark(progress, payment));
        let sender = (self.secrets.home, self.origin_of(progress, *payment), self.try_of(progress), mark);
        let data = bare.seal(sender, &envelope, &attempt).pop()?.1.data;
        let (sequence, until) = (envelope.open_part(&data)?.sequence, now + TRIED_FOR);
        Some(Closing { account, from, exit: progress.exit(), destination, key, data, sequence, until })
    }

    fn closing_envelope(&mut self, key: ClosingKey, destination: &str) -> Option<Envelope> {
        match key {
            ClosingKey::Mesh(receiver) => self.secrets.envelope(&receiver, destination),
            ClosingKey::Stream(secret) => Some(Envelope::new(secret)),
        }
    }

    pub(super) fn send_closings(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        for _ in 0..DUE_PER_ROUND {
            let (now, owed) = (cx.now, &mut self.closings.owed);
            let Some(key) = owed.pop_due(now.time) else { break };
            let (closing, age) =
                (owed.get(&key).expect("it is due").clone(), now.time.since(owed.since(&key)));
            // After an outage of this node's own, it is tried for a while all the same.
            if now.wall >= closing.until && age >= LONGEST_PAUSE {
                owed.remove(cx, host.parts.accounts, key);
                continue;
            }
            owed.put_off(key, now.time + (age / 2).clamp(FIRST_PAUSE, LONGEST_PAUSE));
            if !self.is_held && !host.parts.is_draining {
                self.send_closing(cx, host, key, &closing);
            }
        }
    }

    fn send_closing(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        payment: EntryKey,
        closing: &Closing,
    ) -> Option<()> {
        let &Closing { from, exit: (to, to_method), ref destination, key, .. } = closing;
        let path = host.plan(cx, &Shipment::of_nothing(Want { from, to, to_method, avoid: &[] })).ok()?.path;
        let sealed = self.closing_envelope(key, destination)?.with_condition(closing.data.clone());
        let id = host.switch.fresh_id();
        self.send_errand(
            cx,
            host,
            Errand { id, from, path: &path, destination, sealed, awaits_commit: true },
        )?;
        self.closings.flying.insert(Errand::key(id), (payment, path));
        Some(())
    }

    /// Ignores an outcome that is not a closing's.
    pub(super) fn absorb_closing(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        flight: &EntryKey,
        outcome: &Outcome,
    ) {
        let Some((payment, path)) = self.closings.flying.remove(flight) else { return };
        let Some(closing) = self.closings.owed.get(&payment).cloned() else { return };
        let (kind, data) = match outcome {
            Outcome::Fulfilled(data) => (Kind::Fulfill, data),
            Outcome::Rejected(rejection) => (Kind::Reject, &rejection.reject.data),
        };
        let is_closed =
            self.closing_envelope(closing.key, &closing.destination).and_then(|it| match closing.key {
                ClosingKey::Mesh(_) => Some(it.open_reply(kind, closing.sequence, data)?.0.closed),
                ClosingKey::Stream(_) => it.open(kind, closing.sequence, data).map(|_| true),
            });
        match (is_closed, outcome.rejection()) {
            (Some(true), _) => _ = self.closings.owed.remove(cx, host.parts.accounts, payment),
            (None, Some(rejection)) => host.parts.routes.report(cx.now, &path, lesson(rejection)),
            _ => {}
        }
    }
}
