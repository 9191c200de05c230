//! All of a node's business at one hub: what to ask next, and what the answers mean.

mod arrears;
mod exits;
mod old_failures;
mod reading;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tallow_journal::{Context, Position, Urgency};
use tallow_ledger::{
    Decisions, Frame, FromHub, Hold, HoldId, LARGEST_BATCH, MAX_ASSETS, MAX_WATCHED_PEERS, Mark, Movement,
    Order, Outcome, PAGE, Refusal, Reply, Request, Standing, Subscription, Update,
};
use tallow_money::{Method, Name, SCALE, Total};
use tallow_wire::{Conn, PublicKey, Time, earliest};

pub use self::exits::ExitsAtHubs;
use super::connection::{Channel, HubConnection, NUDGE_ID};
use super::crumbs::Crumbs;
use super::deposits::Deposits;
use super::hub_account::HubAccount;
use super::outbox::NoRoom;
use super::rollback::ForkSearch;
use super::trail::Trail;
use super::{OwnLine, Parts, Record, rollback};
use crate::books::{Lane, LaneId, Shortfall};
use crate::store::HubProgress;
use crate::store::Needs;
use crate::types::event::Event;

/// The usual time between two batches. Each costs a commit here and at the hub, and wakes the peers that it funds.
const PACE: Duration = Duration::from_millis(200);
/// The same while a lane is running dry.
const URGENT_PACE: Duration = Duration::from_millis(5);
/// New history is followed by a batch within this time, even by an empty one. Its number is how the hub shows a node
/// that its books have gone back.
const MARK_PACE: Duration = Duration::from_millis(500);
/// The wait after the hub refuses a whole request.
const BACK_OFF: Duration = Duration::from_millis(500);

/// The same for every hub.
#[derive(Clone, Copy)]
pub struct Identity {
    pub key: PublicKey,
    /// Until then nothing is released. The bound does not need that, but a short peer that has just started too splits its
    /// money less evenly if credit comes back at once. See `journal/capital.md`.
    pub settled_in_at: Time,
}

/// Whether the hub on this connection still has all that it ever confirmed.
enum Trust {
    /// With the holds that it has reported, which are not in the books yet.
    Unchecked(BTreeMap<HoldId, Hold>),
    /// The books may be old, and the hub cannot show that they are not. A batch would only hide it.
    NoWitness,
    Sound,
    WentBack,
}

pub struct HubClient {
    hub: Name,
    pub key: Option<PublicKey>,
    pub progress: HubProgress,
    /// By asset.
    pub accounts: BTreeMap<Name, HubAccount>,
    /// What the hub keeps, once it has said.
    pub decimals: Option<BTreeMap<Name, u8>>,
    /// What it last said, perhaps to an earlier run.
    pub last_decimals: BTreeMap<Name, u8>,
    pub halted: Option<String>,
    pub own_money: Vec<OwnLine>,
    pub connection: Option<HubConnection>,
    /// The last connection's, if that ended with lines unread.
    long_patience: Duration,
    /// The hub has reported every watched lane's holds on this connection, or has been asked to.
    subscribed: bool,
    /// What it has said of itself on this connection.
    standing: Option<Standing>,
    trust: Trust,
    /// Between its word that it has accepted a loss, and the rewind.
    fork: Option<ForkSearch>,
    /// The last that came while the hub was unchecked.
    unchecked_mark: Option<(Mark, Option<Decisions>)>,
    /// The journal has yet to get it.
    has_new_mark: bool,
    told_went_back: bool,
    exits_to_tell: u32,
    /// The count in the last batch that it has answered.
    exits_kept: u32,
    refuses_batches: bool,
    /// A backup that reaches this far has the node's account here.
    account_at: Option<Position>,
    lost_exits: exits::LostExits,
    pub deposits: Deposits,
    pub trail: Trail,
    crumbs: Crumbs,
    /// Orders that did not fit the last batch.
    planned: VecDeque<Order>,
    /// When an account next has something to do.
    due: Option<Time>,
    /// The [`height`] that a batch of this run has followed, and whether there is more.
    marked: u64,
    is_unmarked: bool,
    next_mark: Time,
    last_batch: Time,
    next_batch: Time,
    next_request: Time,
    next_arrears: Time,
    has_listed_arrears: bool,
    promises: arrears::Promises,
    old_failures: old_failures::Search,
}

impl HubClient {
    pub fn new(hub: Name) -> Self {
        Self {
            hub,
            key: None,
            progress: HubProgress::default(),
            accounts: BTreeMap::new(),
            decimals: None,
            last_decimals: BTreeMap::new(),
            halted: None,
            own_money: Vec::new(),
            connection: None,
            long_patience: Duration::ZERO,
            subscribed: false,
            standing: None,
            trust: Trust::Unchecked(BTreeMap::new()),
            fork: None,
            unchecked_mark: None,
            has_new_mark: false,
            told_went_back: false,
            exits_to_tell: 0,
            exits_kept: 0,
            refuses_batches: false,
            account_at: None,
            lost_exits: Default::default(),
            deposits: Deposits::default(),
            trail: Trail::new(hub),
            crumbs: Crumbs::default(),
            planned: VecDeque::new(),
            due: None,
            marked: 0,
            is_unmarked: false,
            next_mark: Time(0),
            last_batch: Time(0),
            next_batch: Time(0),
            next_request: Time(0),
            next_arrears: Time(0),
            has_listed_arrears: false,
            promises: Default::default(),
            old_failures: Default::default(),
        }
    }

    pub fn conn(&self) -> Option<Conn> {
        self.connection.as_ref().map(|connection| connection.conn)
    }

    pub fn is_up(&self) -> bool {
        matches!(self.trust, Trust::Sound)
    }

    /// It is up, and every line of its statement is in the books.
    pub fn is_current(&self) -> bool {
        self.is_up() && self.progress.line >= self.deposits.last_line && !self.progress.seeks_payouts
    }

    /// It is journalled, or the next restart would end the doubt.
    pub fn set_awaited(&mut self, cx: &mut Context<'_>, is_awaited: bool) {
        if std::mem::replace(&mut self.progress.is_awaited, is_awaited) != is_awaited {
            self.check_again();
            Record::Progress(self.hub, self.progress).append(cx, Urgency::Now);
        }
    }

    pub fn accept_own_loss(&mut self, cx: &mut Context<'_>) {
        self.progress.doubt_unread_lines();
        Record::Progress(self.hub, self.progress).append(cx, Urgency::Now);
    }

    pub fn has_planned(&self) -> bool {
        !self.planned.is_empty()
    }

    pub fn knows_all_holds(&self) -> bool {
        self.is_up() && self.subscribed && self.planned.is_empty() && self.may_ask(Channel::Orders)
    }

    pub fn ask_for_holds(&mut self) {
        self.subscribed = false;
    }

    /// Works on an account, and notes when it next has something to do.
    pub fn with_account(&mut self, method: Method, work: impl FnOnce(&mut HubAccount)) {
        let account = self.accounts.entry(method.asset()).or_insert_with(|| {
            let decimals = self.decimals.as_ref().and_then(|decimals| decimals.get(&method.asset()));
            HubAccount::new(method, decimals.copied().unwrap_or(SCALE))
        });
        work(account);
        self.due = earliest([self.due, account.credit.due()]);
        if account.credit.take_urgency() {
            self.next_batch = self.last_batch + URGENT_PACE;
        }
    }

    fn with_each_account(&mut self, mut work: impl FnMut(&mut HubAccount)) {
        for method in Vec::from_iter(self.accounts.values().map(|account| account.method)) {
            self.with_account(method, &mut work);
        }
    }

    /// The hub, another hub or the operator has just shown what this one could not.
    pub fn check_again(&mut self) {
        if matches!(self.trust, Trust::NoWitness) {
            (self.trust, self.subscribed) = (Trust::Unchecked(BTreeMap::new()), false);
        }
    }

    /// `None` if the two names together are too long.
    fn method_of(&self, asset: Name) -> Option<Method> {
        Method::new(asset.as_str(), self.hub.as_str()).ok()
    }

    /// For a method that the hub has named. The operator's lanes need no room.
    fn open_account(&mut self, method: Method) -> Result<(), NoRoom> {
        if self.accounts.len() >= MAX_ASSETS && !self.accounts.contains_key(&method.asset()) {
            return Err(NoRoom);
        }
        self.with_account(method, |_| {});
        Ok(())
    }

    pub fn on_shortfall(&mut self, now: Time, lane: &Lane, shortfall: Shortfall) -> bool {
        self.connection.iter_mut().for_each(HubConnection::suspect);
        let mut may_take_floors = false;
        self.with_account(lane.method, |account| {
            may_take_floors = account.credit.on_shortfall(now, lane, shortfall)
        });
        may_take_floors
    }

    pub fn review(&mut self, now: Time, id: LaneId, parts: &mut Parts<'_>) {
        let mut known = true;
        self.with_account(parts.books[id].method, |account| {
            known = account.credit.knows(id);
            account.review(now, id, parts);
        });
        self.subscribed &= known; // The peer may have funded its hold before the lane was added here.
    }

    pub fn up(&mut self, now: Time, conn: Conn) {
        (self.connection, self.subscribed) = (Some(HubConnection::new(now, conn, self.long_patience)), false);
    }

    pub fn down(&mut self, now: Time, parts: &mut Parts<'_>) {
        let was_up = self.is_up();
        let behind = self.connection.as_ref().filter(|_| !self.is_current() || self.has_listed_arrears);
        self.long_patience = behind.map_or(Duration::ZERO, |connection| connection.long_patience);
        (self.connection, self.trust, self.deposits) =
            (None, Trust::Unchecked(BTreeMap::new()), Deposits::default());
        (self.standing, self.unchecked_mark, self.fork) = (None, None, None);
        (self.promises, self.old_failures) = Default::default();
        self.forget_plans(now, parts);
        if was_up {
            parts.events.push(Event::HubDown { hub: self.hub });
        }
    }

    pub fn close(&mut self, cx: &mut Context<'_>) {
        if let Some(connection) = &mut self.connection {
            connection.close(cx);
        }
    }

    pub fn on_frame(&mut self, cx: &mut Context<'_>, own: PublicKey, bytes: &[u8], parts: &mut Parts<'_>) {
        let Some(connection) = &mut self.connection else { return };
        let frame = FromHub::from_bytes(bytes);
        if let Ok(FromHub::Answer { id: NUDGE_ID, .. }) = frame {
            return;
        }
        connection.heard(cx.now.time);
        let understood = match frame {
            Ok(FromHub::Update(update)) => return self.on_update(cx, own, update, parts),
            Ok(FromHub::Answer { id, reply }) => (connection.answered(cx.now.time, id))
                .ok_or_else(|| "it answered a request that was not made".into())
                .and_then(|request| self.on_answer(cx, own, request, reply, parts)),
            Ok(FromHub::Unreadable(cause)) => Err(format!("it could not read our frame: {cause}")),
            Ok(FromHub::Mark(mark, decisions)) => {
                self.unchecked_mark = Some((mark, decisions));
                if self.is_up() {
                    self.keep_mark();
                }
                Ok(())
            }
            Ok(FromHub::Proven) => {
                self.check_again();
                Ok(())
            }
            Ok(FromHub::Operators(keys)) => {
                self.deposits.operators = keys;
                Ok(())
            }
            Ok(FromHub::Unknown) => Ok(()),
            Err(error) => Err(error.to_string()),
        };
        if let Err(cause) = understood {
            tracing::warn!(hub = %self.hub, ?cause, "closing the connection to the hub");
            self.close(cx);
        }
    }

    fn keep_mark(&mut self) {
        if let Some((mark, decisions)) = self.unchecked_mark.take() {
            self.has_new_mark |= (self.progress.mark, self.progress.decisions) != (Some(mark), decisions);
            (self.progress.mark, self.progress.decisions) = (Some(mark), decisions);
        }
    }

    fn on_update(&mut self, cx: &mut Context<'_>, own: PublicKey, update: Update, parts: &mut Parts<'_>) {
        self.deposits.last_line = self.deposits.last_line.max(update.last_line);
        for &(asset, balance) in &update.balances {
            if let Some(method) = self.method_of(asset)
                && self.open_account(method).is_ok()
            {
                self.with_account(method, |account| account.on_balance(cx.now.time, balance));
            }
        }
        update.holds.iter().for_each(|&(id, hold)| self.on_hold(cx, own, id, hold, parts));
        if update.holds.len() < PAGE {
            self.reconcile(cx, parts, |asset| update.balances.iter().any(|(of, _)| *of == asset));
        }
    }

    fn on_hold(
        &mut self,
        cx: &mut Context<'_>,
        own: PublicKey,
        id: HoldId,
        hold: Hold,
        parts: &mut Parts<'_>,
    ) {
        let peer = match id {
            HoldId { payer, payee: peer, .. } if payer == own => peer,
            HoldId { payer: peer, payee, .. } if payee == own => peer,
            _ => return,
        };
        let Some(lane) = self.method_of(id.asset).and_then(|method| parts.books.find(peer, method)) else {
            return;
        };
        match &mut self.trust {
            Trust::Unchecked(reported) => _ = reported.insert(id, hold),
            Trust::Sound if id.payer == own => parts.books.observe_out(cx, lane, hold),
            Trust::Sound => parts.observe(cx, lane, |books, cx| books.observe_in(cx, lane, hold)),
            Trust::NoWitness | Trust::WentBack => {}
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
        let is_about_holds = matches!(request, Request::Batch { .. } | Request::Subscribe { .. });
        match (request, reply) {
            (Request::Ping, Reply::Pong) | (Request::Report(_), Reply::Done | Reply::Refused(_)) => {}
            (Request::Arrears { orders, .. }, Reply::Arrears(promises)) => {
                self.on_arrears(cx, orders.len(), &promises)
            }
            (Request::Arrears { .. }, Reply::Refused(_)) => self.has_listed_arrears = true,
            (Request::Standing { .. }, Reply::Standing(standing)) => {
                self.standing = Some(standing);
                let round_trip = self.connection.as_ref().map(|connection| connection.round_trip);
                parts.books.outages.note_round_trip(self.hub, round_trip.unwrap_or_default());
            }
            (Request::Standing { .. }, Reply::Refused(Refusal::Unsupported))
            | (Request::Subscribe { .. }, Reply::Subscribed(Subscription { is_proven: None, .. })) => {
                return Err("it runs a release before 0.5, and must upgrade".into());
            }
            (Request::Subscribe { .. }, Reply::Subscribed(subscription)) => {
                self.on_subscribed(cx, own, subscription, parts);
            }
            (Request::Batch { sequence, orders }, Reply::Batch(outcomes))
                if orders.len() == outcomes.len() =>
            {
                if !orders.is_empty() {
                    self.progress.confirmed = sequence;
                }
                self.note_batch_kept(sequence);
                // A lost order on a hold shows in the hold's counters.
                if orders.iter().any(|order| order.movement().is_some()) {
                    Record::Progress(self.hub, self.progress).append(cx, Urgency::Soon);
                }
                (orders.into_iter().zip(outcomes))
                    .for_each(|(order, outcome)| self.on_outcome(cx, order, outcome, parts));
            }
            (Request::Statement { after, .. }, reply) if self.old_failures.is_asking => {
                self.on_old_lines(cx, after, reply, parts)
            }
            (Request::Statement { after, .. }, Reply::Statement(lines))
                if !Needs::of_lines(cx, own, &lines).is_in_store() =>
            {
                self.on_statement(cx, own, (after, &lines), parts)?
            }
            (Request::Statement { .. }, Reply::Refused(_) | Reply::Statement(_)) => {
                self.deposits.next_request = cx.now.time + BACK_OFF
            }
            (request, Reply::Refused(refusal)) => {
                tracing::debug!(hub = %self.hub, %refusal, "the hub refused a request");
                self.subscribed &= !matches!(request, Request::Subscribe { .. });
                self.next_request = cx.now.time + BACK_OFF;
                if matches!(request, Request::Batch { .. }) {
                    (self.marked, self.refuses_batches) = (0, true);
                }
                let refused = if let Request::Batch { orders, .. } = request { orders } else { Vec::new() };
                // A backlog goes on where it stopped. All else depends on the moment, and is planned anew.
                let rest = refused.iter().chain(&self.planned).filter(|_| refusal == Refusal::Busy);
                let backlog = rest.copied().filter(|order| self.is_owed_in_any_case(order)).collect();
                self.forget_plans(cx.now.time, parts);
                self.planned = backlog;
            }
            _ => return Err("its answer does not fit the request".into()),
        }
        // A hub keeps one connection for each key, so no order that was sent on an earlier one can still reach it.
        if is_about_holds && self.knows_all_holds() {
            let lanes = self.accounts.values().flat_map(|account| account.credit.lanes());
            lanes.for_each(|id| parts.books.forget_orders(cx, id));
        }
        Ok(())
    }

    fn is_owed_in_any_case(&self, order: &Order) -> bool {
        let payout = |(key, movement): (_, Movement)| self.accounts.get(&movement.asset())?.outbox.find(key);
        order.movement().and_then(payout).is_some_and(|payout| !payout.is_capital())
    }

    fn on_subscribed(
        &mut self,
        cx: &mut Context<'_>,
        own: PublicKey,
        subscription: Subscription,
        parts: &mut Parts<'_>,
    ) {
        let (hub, sequence, own_sequence) = (self.hub, subscription.sequence, self.progress.sequence);
        let was_lost_whole = own_sequence == 0 && sequence > 0 && super::accepted_loss().find(cx).is_some();
        let HubProgress { may_be_behind, is_awaited, .. } = self.progress;
        self.note_loss_of_both(cx, subscription.is_proven);
        if sequence > own_sequence && (cx.journal.has_accepted_loss() || may_be_behind || was_lost_whole) {
            tracing::error!(
                %hub,
                "the books lack what went with batches {} to {sequence} at this hub. Its statement and its holds \
                 count: a payout that was lost shows as the node's own money, and a lost payment as a lane's loss",
                own_sequence + 1
            );
            self.note_lost_batches(sequence);
            self.progress.sequence = sequence;
            self.accept_own_loss(cx);
        } else if sequence > own_sequence {
            self.halted = Some(format!(
                "these books are old: hub {hub} has settled batch {sequence} for this key, and the journal ends \
                 at batch {own_sequence}. Restore the latest data folder, or stop the other copy of this node. \
                 If the latest books are lost, run `tallow restore`"
            ));
            return;
        }
        // Whatever the hub has lost came before these books, if it has not started on doubtful data since their mark.
        let has_heard_since =
            self.unchecked_mark.zip(self.progress.mark).is_some_and(|((new, _), old)| new.base == old.base);
        let is_witness = match self.standing {
            Some(Standing::WentBack) => true, // The check below finds it out.
            Some(Standing::LossAccepted { .. }) if is_awaited => false,
            _ => subscription.is_proven != Some(false) || has_heard_since,
        };
        if may_be_behind && self.standing != Some(Standing::WentBack) {
            self.progress.may_be_behind = false;
            Record::Progress(hub, self.progress).append(cx, Urgency::Now);
        }
        if is_awaited && !is_witness {
            self.trust = Trust::NoWitness;
            return;
        }
        if sequence < own_sequence {
            self.marked = 0;
        }
        self.with_each_account(|_| {});
        for (asset, account) in &mut self.accounts {
            match subscription.decimals.get(asset) {
                Some(decimals) => account.credit.decimals = *decimals,
                None => {
                    tracing::warn!(%hub, %asset, "the hub does not keep this asset, so its lanes stay empty")
                }
            }
        }
        if let Trust::Unchecked(reported) = &mut self.trust {
            let reported = std::mem::take(reported);
            self.check(cx, own, &subscription, reported, parts);
        }
        if let Some(key) = self.key.filter(|_| self.last_decimals != subscription.decimals) {
            self.last_decimals.clone_from(&subscription.decimals);
            super::decimals_at(key).write(cx, &self.last_decimals);
        }
        self.decimals = Some(subscription.decimals);
    }

    /// Decides whether the hub on this connection is to be trusted.
    fn check(
        &mut self,
        cx: &mut Context<'_>,
        own: PublicKey,
        subscription: &Subscription,
        reported: BTreeMap<HoldId, Hold>,
        parts: &mut Parts<'_>,
    ) {
        let hub = self.hub;
        if matches!(self.standing, Some(Standing::LossAccepted { .. })) {
            self.with_each_account(|account| account.outbox.doubt_unanswered(cx, account.method));
        }
        if let Some(fork) = &mut self.fork {
            let read_at = self.trail.time_of(cx, &self.progress, fork.asked);
            if let Some(shared_lines) = fork.answered(read_at.is_none() || read_at == subscription.line_at) {
                let takes_untraced = shared_lines < self.trail.untraced_left(&self.progress);
                // A node that has not caught up since its upgrade may not have read a transfer's line at all.
                let may_be_unread =
                    self.progress.untraced_lines > 0 && self.accounts.values().any(|it| it.posted.is_none());
                // To retire a hub ends payouts as paid that it has never seen.
                self.progress.seeks_payouts |=
                    (takes_untraced || may_be_unread) && self.progress.retired_key.is_none();
                let books = (&mut self.progress, &mut self.trail, &mut *parts);
                rollback::rewind(cx, (hub, own), books, (subscription, shared_lines), &reported);
                for account in self.accounts.values_mut() {
                    account.rewind(cx);
                    if takes_untraced {
                        account.outbox.loss.note_untraced(cx, account.method);
                    }
                }
                self.keep_mark();
                Record::Progress(hub, self.progress).append(cx, Urgency::Now);
                // It is checked again, by what the node knows now.
                (self.standing, self.fork) = (Some(Standing::Sound), None);
            }
            self.subscribed = false;
            return;
        }
        let lost = rollback::lost(hub, own, &self.progress, parts.books, subscription, &reported);
        let lost = lost.or((self.standing == Some(Standing::WentBack)).then(|| "another member's".into()));
        if let Some(lost) = lost {
            if !std::mem::replace(&mut self.told_went_back, true) {
                tracing::error!(
                    %hub, lost,
                    "the hub has gone back, and counts as down until it has its latest data or accepts the loss"
                );
                parts.events.push(Event::HubWentBack { hub });
            }
            let Some(Standing::LossAccepted { shared_lines }) = self.standing else {
                self.trust = Trust::WentBack;
                return;
            };
            (self.fork, self.subscribed) =
                (Some(ForkSearch::up_to(shared_lines.min(self.progress.line))), false);
            return;
        }
        (self.trust, self.told_went_back) = (Trust::Sound, false);
        // An acceptance covers only what came before it, so a restart must not forget which run this is.
        self.keep_mark();
        self.set_awaited(cx, false);
        let (line_at, doubted) = (subscription.line_at, self.doubted_lines(parts));
        let checked = HubProgress { line_at, doubted, ..self.progress };
        if std::mem::replace(&mut self.progress, checked) != checked {
            Record::Progress(hub, checked).append(cx, Urgency::Soon);
        }
        self.deposits.begin(subscription.operator, &self.progress);
        reported.into_iter().for_each(|(id, hold)| self.on_hold(cx, own, id, hold, parts));
        parts.events.push(Event::HubUp { hub });
        self.reconcile(cx, parts, |_| true);
    }

    fn on_outcome(&mut self, cx: &mut Context<'_>, order: Order, outcome: Outcome, parts: &mut Parts<'_>) {
        let (now, hub) = (cx.now.time, self.hub);
        let (peer, asset) = match order {
            Order::Fund { payee, asset, .. } => (Some(payee), asset),
            Order::Capture { payer, asset, .. } | Order::Release { payer, asset, .. } => (Some(payer), asset),
            Order::Move { movement, .. }
            | Order::MoveAfter { movement, .. }
            | Order::MoveAgain { movement, .. } => (None, movement.asset()),
        };
        let lasting = outcome.err().filter(|refusal| !refusal.is_temporary());
        if let Some(refusal) = lasting {
            tracing::warn!(%hub, ?order, %refusal, "the hub refused an order");
        }
        let Some(method) = self.method_of(asset) else {
            if let Some((_, Movement::Refund { line, .. })) = order.movement()
                && (outcome.is_ok() || lasting.is_some())
            {
                self.deposits.note_sent_back(now, line);
            }
            return;
        };
        let lane = peer.and_then(|peer| parts.books.find(peer, method));
        if let (Order::Fund { .. }, Some(lane)) = (order, lane) {
            parts.books[lane].peer_lacks_account = outcome.err() == Some(Refusal::NoCounterparty);
        }
        let mut has_paid = false;
        self.with_account(method, |account| match (order, order.movement(), lane) {
            (Order::Fund { .. }, _, Some(lane)) => account.credit.topped_up(now, lane, lasting.is_some()),
            (_, Some((key, _)), _) => {
                let paid = account.outbox.answered(cx, parts, key, outcome);
                has_paid = paid > Total::ZERO;
                account.count_line(cx, -paid.0.cast_signed());
                account.reconsider(now);
            }
            _ => {}
        });
        if let Some((key, _)) = order.movement().filter(|_| has_paid) {
            self.trail.set_unlisted(cx, key, true);
        }
        lane.into_iter().for_each(|lane| parts.books.touch(lane));
    }

    /// Orders were lost or refused. Whatever is still to do is found again from the books.
    pub fn forget_plans(&mut self, now: Time, parts: &mut Parts<'_>) {
        self.planned.clear();
        for account in self.accounts.values_mut() {
            account.credit.lanes().for_each(|id| parts.books.touch(id));
            account.reconsider(now);
            self.due = earliest([self.due, account.credit.due()]);
        }
    }

    pub fn end_round(&mut self, cx: &mut Context<'_>, identity: Identity, parts: &mut Parts<'_>) {
        if self.is_current() && !cx.journal.is_restoring() {
            self.accounts.values_mut().for_each(|account| account.outbox.return_inherited(cx, parts));
        }
        self.is_unmarked = self.is_up() && height(cx, parts) > self.marked;
        if std::mem::take(&mut self.has_new_mark) {
            Record::Progress(self.hub, self.progress).append(cx, Urgency::Soon);
        }
        if self.next_arrears_at().is_some_and(|at| at <= cx.now.time) {
            self.list_arrears(cx, identity.key, parts);
        }
        if self.next_request_at().is_some_and(|at| at <= cx.now.time) {
            self.ask_next(cx, identity, parts);
        }
        self.search_history(cx, parts);
        if self.next_reading_at().is_some_and(|at| at <= cx.now.time) {
            self.read_on(cx, parts, identity.key);
        }
        if self.next_search_at().is_some_and(|at| at <= cx.now.time) {
            self.seek_old_failures(cx, identity.key);
        }
        if self.trail.awaits_store_until.take_if(|at| *at <= cx.now.time).is_some() {
            self.reconcile(cx, parts, |_| true);
        }
        self.accounts.values_mut().for_each(HubAccount::tell_loss);
        if let Some(connection) = &mut self.connection {
            connection.end_round(cx);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([
            self.next_request_at(),
            self.trail.awaits_store_until,
            self.next_reading_at(),
            self.deposits.searches_history().then_some(self.deposits.next_request),
            self.next_arrears_at(),
            self.next_search_at(),
            self.connection.as_ref().and_then(HubConnection::deadline),
        ])
    }

    fn may_ask(&self, channel: Channel) -> bool {
        let is_idle = self.connection.as_ref().is_some_and(|connection| connection.is_idle(channel));
        is_idle && self.halted.is_none() && !matches!(self.trust, Trust::WentBack | Trust::NoWitness)
    }

    fn next_request_at(&self) -> Option<Time> {
        let pressing = (!self.subscribed || !self.planned.is_empty()).then_some(Time(0));
        let batch = self.due.map(|due| due.max(self.next_batch));
        earliest([pressing, batch, self.is_unmarked.then_some(self.next_mark)])
            .filter(|_| self.may_ask(Channel::Orders))
            .map(|at| at.max(self.next_request))
    }

    fn next_reading_at(&self) -> Option<Time> {
        self.deposits.due(self.progress.line).filter(|_| self.may_ask(Channel::Statement))
    }

    fn ask_next(&mut self, cx: &mut Context<'_>, identity: Identity, parts: &mut Parts<'_>) {
        let mark_is_due = self.is_unmarked && self.next_mark <= cx.now.time;
        // Orders go with a mark, and do not wait behind it.
        let horizon = if mark_is_due { cx.now.time + PACE } else { cx.now.time };
        let batch_is_due = self.due.is_some_and(|due| due.max(self.next_batch) <= horizon);
        if self.subscribed && self.planned.is_empty() && batch_is_due {
            self.plan(cx, identity, parts);
        }
        let Some(connection) = &mut self.connection else { return };
        if self.standing.is_none() {
            let HubProgress { mark, line_at, decisions, .. } = self.progress;
            connection.ask(cx, Channel::Orders, Request::Standing { mark, line_at, decisions });
        } else if !self.subscribed {
            self.subscribed = true;
            let lanes = parts.books.iter().filter(|(_, lane)| lane.method.hub() == self.hub);
            let peers: BTreeSet<_> = lanes.map(|(_, lane)| lane.peer).collect();
            let peers = (peers.len() <= MAX_WATCHED_PEERS).then(|| peers.into_iter().collect());
            let line = self.fork.map_or(self.progress.line, |fork| fork.asked);
            connection.ask(cx, Channel::Orders, Request::Subscribe { peers, line });
        } else if !self.planned.is_empty() || mark_is_due {
            (self.marked, self.is_unmarked) = (height(cx, parts), false);
            self.next_mark = cx.now.time + MARK_PACE;
            self.progress.is_guest = self.planned.is_empty() && !self.progress.has_dealt();
            let orders = self.planned.drain(..self.planned.len().min(LARGEST_BATCH)).collect();
            self.progress.number_next_batch(self.exits_to_tell);
            Record::Progress(self.hub, self.progress).append(cx, Urgency::Now);
            connection.ask_when_durable(
                cx,
                parts.gate,
                Channel::Orders,
                Request::Batch { sequence: self.progress.sequence, orders },
            );
        }
    }

    fn read_on(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, account: PublicKey) {
        let (Some(connection), after) = (&mut self.connection, self.progress.line) else { return };
        let outboxes = self.accounts.values().map(|account| &account.outbox);
        // Until a loss is counted, the node does not know which refunds it owes again.
        let read = if outboxes.clone().any(|outbox| outbox.loss.is_counting) { 0 } else { after };
        match self.deposits.take_report(read, outboxes, (self.hub, parts.accounts, &self.trail)) {
            Some(report) => {
                connection.ask_when_durable(cx, parts.gate, Channel::Statement, Request::Report(report))
            }
            None => {
                let after = self.deposits.next_after(after).unwrap_or(after);
                connection.ask(cx, Channel::Statement, Request::Statement { account, after })
            }
        }
    }

    fn plan(&mut self, cx: &mut Context<'_>, identity: Identity, parts: &mut Parts<'_>) {
        let (mut orders, is_current) = (Vec::new(), self.is_current());
        for account in self.accounts.values_mut() {
            if account.credit.due().is_some_and(|due| due <= cx.now.time + PACE) {
                if is_current {
                    account.outbox.return_fractions(cx, parts, account.credit.decimals);
                    account.return_withdrawals(cx, parts);
                }
                account.outbox.drop_lost_refunds(cx, parts, &self.trail);
                account.plan(cx, parts, identity, &mut orders);
            }
        }
        // No number of payouts in one asset holds up the lanes in another.
        orders.sort_by_key(|order| order.movement().is_some());
        self.planned = orders.into();
        self.due = earliest(self.accounts.values().map(|account| account.credit.due()));
        (self.last_batch, self.next_batch) = (cx.now.time, cx.now.time + PACE);
    }
}

/// It grows with all that a customer would miss if the books went back. A client's packets, and a payment that is
/// still under way, move balances long before they write history.
fn height(cx: &Context<'_>, parts: &Parts<'_>) -> u64 {
    cx.journal.history_height() + parts.accounts.moves()
}
