//! All of a node's business at one hub: what to ask next, and what the answers mean.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallow_journal::{Context, Urgency};
use tallow_ledger::{
    Frame, FromHub, LARGEST_BATCH, Line, MOST_ASSETS, Movement, Order, Outcome, Posting, Refusal, Reply,
    Request, Update,
};
use tallow_money::{Method, Name, SCALE};
use tallow_wire::{Conn, PublicKey, Time, earliest};

use super::purse::Purse;
use super::session::Session;
use super::{Parts, Record};
use crate::books::LaneId;
use crate::event::Event;
use crate::history::{Activity, Credit, Payout, PayoutState, own_account};
use crate::store::{HubProgress, entry_key};

/// The least time between two batches.
const PACE: Duration = Duration::from_millis(200);
/// The wait after the hub refuses a whole request.
const BACK_OFF: Duration = Duration::from_millis(500);
/// The wait after a statement line that the node has no room for.
const REREAD_AFTER: Duration = Duration::from_secs(2);

/// The same for every hub.
#[derive(Clone, Copy)]
pub struct Identity {
    pub key: PublicKey,
    /// Until then peers may send again packets that were admitted before a restart, so nothing is released.
    pub settled_in_at: Time,
}

/// A statement line would take the node past one of its limits.
struct NoRoom;

pub struct Teller {
    hub: Name,
    pub key: Option<PublicKey>,
    pub progress: HubProgress,
    /// By asset.
    pub purses: BTreeMap<Name, Purse>,
    /// What the hub keeps, once it has said.
    pub decimals: Option<BTreeMap<Name, u8>>,
    pub halted: Option<String>,
    session: Option<Session>,
    /// The hub has reported every watched lane's holds on this connection, or has been asked to.
    subscribed: bool,
    told_up: bool,
    last_receipt: u64,
    /// Orders that did not fit the last batch.
    planned: VecDeque<Order>,
    /// When a purse next has something to do.
    due: Option<Time>,
    next_batch: Time,
    next_request: Time,
    next_statement: Time,
}

impl Teller {
    pub fn new(hub: Name) -> Self {
        Self {
            hub,
            key: None,
            progress: HubProgress::default(),
            purses: BTreeMap::new(),
            decimals: None,
            halted: None,
            session: None,
            subscribed: false,
            told_up: false,
            last_receipt: 0,
            planned: VecDeque::new(),
            due: None,
            next_batch: Time(0),
            next_request: Time(0),
            next_statement: Time(0),
        }
    }

    pub fn conn(&self) -> Option<Conn> {
        self.session.as_ref().map(|session| session.conn)
    }

    /// Works on a purse, and notes when it next has something to do.
    pub fn with_purse(&mut self, method: Method, work: impl FnOnce(&mut Purse)) {
        let purse = self.purses.entry(method.asset()).or_insert_with(|| {
            let decimals = self.decimals.as_ref().and_then(|decimals| decimals.get(&method.asset()));
            Purse::new(method, decimals.copied().unwrap_or(SCALE))
        });
        work(purse);
        self.due = earliest([self.due, purse.due()]);
    }

    /// `None` if the two names together are too long.
    fn method_of(&self, asset: Name) -> Option<Method> {
        Method::new(asset.as_str(), self.hub.as_str()).ok()
    }

    /// For a method that the hub has named. The operator's lanes need no room.
    fn open_purse(&mut self, method: Method) -> Result<(), NoRoom> {
        if self.purses.len() >= MOST_ASSETS && !self.purses.contains_key(&method.asset()) {
            return Err(NoRoom);
        }
        self.with_purse(method, |_| {});
        Ok(())
    }

    pub fn review(&mut self, now: Time, id: LaneId, parts: &mut Parts<'_>) {
        if let Some(session) = self.session.as_mut().filter(|_| parts.books[id].starved) {
            session.suspect();
        }
        let mut known = true;
        self.with_purse(parts.books[id].method, |purse| {
            known = purse.watch(id).is_some();
            purse.review(now, id, parts);
        });
        self.subscribed &= known; // The peer may have funded its hold before the lane was added here.
    }

    pub fn up(&mut self, now: Time, conn: Conn) {
        (self.session, self.subscribed) = (Some(Session::new(now, conn)), false);
    }

    pub fn down(&mut self, now: Time, parts: &mut Parts<'_>) {
        self.session = None;
        self.forget_plans(now, parts);
        if std::mem::take(&mut self.told_up) {
            parts.events.push(Event::HubDown { hub: self.hub });
        }
    }

    pub fn close(&mut self, cx: &mut Context<'_>) {
        if let Some(session) = &mut self.session {
            session.close(cx);
        }
    }

    pub fn on_frame(&mut self, cx: &mut Context<'_>, own: PublicKey, bytes: &[u8], parts: &mut Parts<'_>) {
        let Some(session) = &mut self.session else { return };
        session.heard(cx.now.time);
        let understood = match FromHub::from_bytes(bytes) {
            Ok(FromHub::Update(update)) => return self.on_update(cx, own, update, parts),
            Ok(FromHub::Answer { id, reply }) => (session.answered(cx.now.time, id))
                .ok_or_else(|| "it answered a request that was not made".into())
                .and_then(|request| self.on_answer(cx, own, request, reply, parts)),
            Ok(FromHub::Unreadable(cause)) => Err(format!("it could not read our frame: {cause}")),
            Err(error) => Err(error.to_string()),
        };
        if let Err(cause) = understood {
            tracing::warn!(hub = %self.hub, ?cause, "closing the connection to the hub");
            self.close(cx);
        }
    }

    fn on_update(&mut self, cx: &mut Context<'_>, own: PublicKey, update: Update, parts: &mut Parts<'_>) {
        self.last_receipt = self.last_receipt.max(update.last_receipt);
        for (asset, balance) in update.balances {
            if let Some(method) = self.method_of(asset)
                && self.open_purse(method).is_ok()
            {
                self.with_purse(method, |purse| purse.on_balance(cx.now.time, balance));
            }
        }
        for (id, hold) in update.holds {
            let peer = if id.payer == own { id.payee } else { id.payer };
            match self.method_of(id.asset).and_then(|method| parts.books.find(peer, method)) {
                Some(lane) if id.payer == own => parts.books.observe_out(cx, lane, hold),
                Some(lane) if id.payee == own => parts.books.observe_in(cx, lane, hold),
                _ => {}
            }
        }
    }

    fn on_answer(
        &mut self,
        cx: &mut Context<'_>,
        own: PublicKey,
        request: Request,
        reply: Reply,
        parts: &mut Parts<'_>,
    ) -> Result<(), String> {
        match (request, reply) {
            (Request::Ping, Reply::Pong) => {}
            (Request::Subscribe, Reply::Subscribed { decimals, sequence }) => {
                self.on_subscribed(own, decimals, sequence, parts);
            }
            (Request::Batch { orders, .. }, Reply::Batch(outcomes)) if orders.len() == outcomes.len() => {
                // With a slow hub the next batch is due already, and statements would never get a turn.
                self.next_batch = self.next_batch.max(cx.now.time + Duration::from_millis(1));
                (orders.into_iter().zip(outcomes))
                    .for_each(|(order, outcome)| self.on_outcome(cx, order, outcome, parts));
            }
            (Request::Statement { .. }, Reply::Statement(lines)) => {
                self.on_statement(cx, own, &lines, parts)?
            }
            (request, Reply::Refused(refusal)) => {
                tracing::debug!(hub = %self.hub, %refusal, "the hub refused a request");
                self.subscribed &= request != Request::Subscribe;
                self.next_request = cx.now.time + BACK_OFF;
                let drops_orders = matches!(request, Request::Batch { .. }) || !self.planned.is_empty();
                self.forget_plans(cx.now.time, parts);
                if refusal == Refusal::Busy && drops_orders {
                    self.plan_unanswered(own);
                }
            }
            _ => return Err("its answer does not fit the request".into()),
        }
        Ok(())
    }

    fn on_subscribed(
        &mut self,
        own: PublicKey,
        decimals: BTreeMap<Name, u8>,
        sequence: u64,
        parts: &mut Parts<'_>,
    ) {
        let (hub, own_sequence) = (self.hub, self.progress.sequence);
        if sequence > own_sequence {
            self.halted = Some(format!(
                "these books are old: hub {hub} has settled batch {sequence} for this key, and the journal ends \
                 at batch {own_sequence}. Restore the latest data folder, or stop the other copy of this node"
            ));
            return;
        }
        for (asset, purse) in &mut self.purses {
            match decimals.get(asset) {
                Some(decimals) => purse.decimals = *decimals,
                None => {
                    tracing::warn!(%hub, %asset, "the hub does not keep this asset, so its lanes stay empty")
                }
            }
        }
        self.decimals = Some(decimals);
        if !std::mem::replace(&mut self.told_up, true) {
            parts.events.push(Event::HubUp { hub });
            self.plan_unanswered(own);
        }
    }

    fn plan_unanswered(&mut self, own: PublicKey) {
        let mut unanswered = Vec::new();
        self.purses.values().for_each(|purse| purse.outbox.send_unanswered(own, &mut unanswered));
        self.planned.extend(unanswered);
    }

    fn on_outcome(&mut self, cx: &mut Context<'_>, order: Order, outcome: Outcome, parts: &mut Parts<'_>) {
        let (now, hub) = (cx.now.time, self.hub);
        let (peer, asset) = match order {
            Order::Fund { payee, asset, .. } => (Some(payee), asset),
            Order::Capture { payer, asset, .. } | Order::Release { payer, asset, .. } => (Some(payer), asset),
            Order::Move {
                movement: Movement::Transfer { asset, .. } | Movement::Withdraw { asset, .. },
                ..
            } => (None, asset),
            Order::Move { .. } => unreachable!("a node sends no other movement"),
        };
        let method = self.purses[&asset].method;
        let lane = peer.and_then(|peer| parts.books.find(peer, method));
        let lasting = outcome.err().filter(|refusal| !matches!(refusal, Refusal::Short { .. }));
        if let Some(refusal) = lasting {
            tracing::warn!(%hub, ?order, %refusal, "the hub refused an order");
        }
        self.with_purse(method, |purse| match (order, lane) {
            (Order::Fund { .. }, Some(lane)) => purse.topped_up(now, lane, lasting.is_some()),
            (Order::Move { key, .. }, _) => {
                purse.outbox.answered(cx, parts, key, outcome);
                purse.reconsider(now);
            }
            _ => {}
        });
        lane.into_iter().for_each(|lane| parts.books.touch(lane));
    }

    /// What each line leads to commits with the line number, so it happens once.
    fn on_statement(
        &mut self,
        cx: &mut Context<'_>,
        own: PublicKey,
        lines: &[Line],
        parts: &mut Parts<'_>,
    ) -> Result<(), String> {
        let in_order = lines.iter().zip(self.progress.line + 1..).all(|(line, number)| line.number == number);
        if lines.is_empty() || !in_order {
            return Err("its statement has a gap".into());
        }
        for line in lines {
            if line.posting.to == Some(own)
                && let Err(NoRoom) = self.on_receipt(cx, line, parts)
            {
                // To skip the line would lose a deposit, and to hang up would stop the lanes' top-ups.
                tracing::warn!(hub = %self.hub, line = line.number, "deposits wait: too many assets or refunds");
                self.next_statement = cx.now.time + REREAD_AFTER;
                break;
            }
            self.progress.line = line.number;
        }
        Record::Progress(self.hub, self.progress).append(cx, Urgency::Soon);
        Ok(())
    }

    /// A transfer goes to the customer that its memo names, or back to its sender if there is none such.
    /// Without a memo it is the node's own.
    fn on_receipt(&mut self, cx: &mut Context<'_>, line: &Line, parts: &mut Parts<'_>) -> Result<(), NoRoom> {
        let Posting { from, asset, amount, .. } = line.posting;
        let (Some(_), Some(method)) = (from, self.method_of(asset)) else { return Ok(()) };
        self.open_purse(method)?;
        let (key, at) = (format!("{}/{}", self.hub, line.number), cx.now.wall);
        match line.memo {
            Some(account) if parts.customers.contains_key(&account) => {
                parts.accounts.credit(cx, account, method, amount);
            }
            Some(_) => {
                let (account, state) = (own_account(), PayoutState::Pending);
                let refund = Payout { account, key, method, amount, to: from, at, state };
                let refund = self.purses[&asset].outbox.refunds.added_up(refund).ok_or(NoRoom)?;
                self.with_purse(method, |purse| {
                    purse.outbox.refund(cx, refund);
                    purse.reconsider(cx.now.time);
                });
                return Ok(());
            }
            None => {}
        }
        let account = line.memo.unwrap_or_else(own_account);
        let entry = entry_key("deposit", account, &key);
        Activity::Credit(Credit { account, key, method, amount, at }).archive(cx, entry);
        Ok(())
    }

    /// Orders were lost or refused. Whatever is still to do is found again from the books.
    pub fn forget_plans(&mut self, now: Time, parts: &mut Parts<'_>) {
        self.planned.clear();
        for purse in self.purses.values_mut() {
            purse.lanes().for_each(|id| parts.books.touch(id));
            purse.reconsider(now);
            self.due = earliest([self.due, purse.due()]);
        }
    }

    pub fn end_round(&mut self, cx: &mut Context<'_>, identity: Identity, parts: &mut Parts<'_>) {
        if self.next_request_at().is_some_and(|at| at <= cx.now.time) {
            self.ask_next(cx, identity, parts);
        }
        if let Some(session) = &mut self.session {
            session.end_round(cx);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.next_request_at(), self.session.as_ref().and_then(Session::deadline)])
    }

    fn next_request_at(&self) -> Option<Time> {
        self.session.as_ref().filter(|session| session.is_idle() && self.halted.is_none())?;
        let pressing = (!self.subscribed || !self.planned.is_empty()).then_some(Time(0));
        let batch = self.due.map(|due| due.max(self.next_batch));
        Some(earliest([pressing, batch, self.statement_due()])?.max(self.next_request))
    }

    fn statement_due(&self) -> Option<Time> {
        (self.last_receipt > self.progress.line).then_some(self.next_statement)
    }

    fn ask_next(&mut self, cx: &mut Context<'_>, identity: Identity, parts: &mut Parts<'_>) {
        let now = cx.now.time;
        let batch_is_due = self.due.is_some_and(|due| due.max(self.next_batch) <= now);
        if self.subscribed && self.planned.is_empty() && batch_is_due {
            self.plan(cx, identity, parts);
        }
        let statement_is_due = self.statement_due().is_some_and(|due| due <= now);
        let Some(session) = &mut self.session else { return };
        if !self.subscribed {
            self.subscribed = true;
            session.ask(cx, Request::Subscribe);
        } else if !self.planned.is_empty() {
            let orders = self.planned.drain(..self.planned.len().min(LARGEST_BATCH)).collect();
            self.progress.sequence += 1;
            Record::Progress(self.hub, self.progress).append(cx, Urgency::Now);
            session.ask_when_durable(cx, Request::Batch { sequence: self.progress.sequence, orders });
        } else if statement_is_due {
            session.ask(cx, Request::Statement { account: identity.key, after: self.progress.line });
        }
    }

    fn plan(&mut self, cx: &mut Context<'_>, identity: Identity, parts: &mut Parts<'_>) {
        let (mut orders, may_release) = (Vec::new(), cx.now.time >= identity.settled_in_at);
        for purse in self.purses.values_mut() {
            purse.collect(cx, parts.books, may_release, &mut orders);
            purse.spend(cx.now.time, parts, &mut orders);
            purse.outbox.send_funded(identity.key, &mut orders);
        }
        self.planned = orders.into();
        self.due = earliest(self.purses.values().map(Purse::due));
        self.next_batch = cx.now.time + PACE;
    }
}
