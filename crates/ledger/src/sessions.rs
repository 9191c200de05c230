//! The hub's connections: who each calls as, what each has yet to hear, and the wait for the disk.
//!
//! Every frame that shows the ledger leaves through one gate, once all that was written before it is durable.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::mem;
use std::time::Duration;

use tallow_journal::{Context, Gate};
use tallow_money::Name;
use tallow_oversight::Caller;
use tallow_wire::{Conn, PublicKey, Time, earliest};

use crate::budgets::{Allowance, Role};
use crate::ledger::Ledger;
use crate::marks::{Marks, Reach};
use crate::{DepositReport, Frame, FromHub, HoldId, MAX_WATCHED_PEERS, PAGE, Reply, Update};

/// How long news that nobody waits for may wait for other news to ride with.
pub const LAZY_PUSH: Duration = Duration::from_secs(5);
/// The least time between two marks that go to all members, so that any of them can prove a loss.
const MARK_PACE: Duration = Duration::from_secs(2);
/// Answers that one connection may have waiting for the disk before its requests are refused.
const MAX_WAITING_ANSWERS: usize = 256;
/// With this many updates waiting for the disk, further news is saved up for one more.
const MAX_WAITING_UPDATES: usize = 8;
/// Connections that act for one key. The oldest makes way for a new one.
const MAX_OPERATOR_PROXIES: usize = 512;
const MAX_MEMBER_PROXIES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Haste {
    Now,
    Lazy,
}

/// What has changed since a subscriber's last update.
#[derive(Default)]
struct News {
    assets: BTreeSet<Name>,
    holds: BTreeSet<HoldId>,
    due: Option<Time>,
    /// It has a mark even for a key with no account, which may have had one.
    is_first: bool,
}

#[derive(Default)]
struct Subscriber {
    /// In order. `None` watches every hold.
    peers: Option<Vec<PublicKey>>,
    news: News,
    report: DepositReport,
    /// Of its last mark.
    marked: Reach,
}

struct Session {
    /// Who it calls as.
    key: PublicKey,
    is_proxy: bool,
    /// With a named token, it calls as whoever is the operator.
    token: Option<Caller>,
    subscriber: Option<Subscriber>,
    stranger_allowance: Allowance,
    answers_waiting: usize,
    updates_waiting: usize,
}

#[derive(Clone, Copy)]
enum Kind {
    Answer,
    Update,
}

#[derive(Default)]
pub(crate) struct Sessions {
    open: HashMap<Conn, Session>,
    /// The connection that has proved each key. Only this one can subscribe.
    own: HashMap<PublicKey, Conn>,
    /// Oldest first.
    proxies: HashMap<PublicKey, VecDeque<Conn>>,
    hurried: BTreeSet<Conn>,
    /// In order of time. An entry is spent if its session's news has left since.
    lazy: VecDeque<(Time, Conn)>,
    gate: Gate<(Conn, Kind, Vec<u8>)>,
    pub marks: Marks,
    /// Of the last mark that all were given, and when they may be given the next.
    marked: Reach,
    next_marks: Time,
}

impl Subscriber {
    fn watches(&self, own: PublicKey, hold: &HoldId) -> bool {
        let peer = if hold.payer == own { hold.payee } else { hold.payer };
        self.peers.as_ref().is_none_or(|peers| peers.binary_search(&peer).is_ok())
    }
}

impl Session {
    fn waiting(&mut self, kind: Kind) -> &mut usize {
        match kind {
            Kind::Answer => &mut self.answers_waiting,
            Kind::Update => &mut self.updates_waiting,
        }
    }
}

impl Sessions {
    pub fn open(&mut self, cx: &mut Context<'_>, conn: Conn, key: PublicKey, role: Role) {
        let session = Session {
            key,
            is_proxy: false,
            token: None,
            subscriber: None,
            stranger_allowance: Allowance::of(Role::Stranger),
            answers_waiting: 0,
            updates_waiting: 0,
        };
        self.open.insert(conn, session);
        self.own.insert(key, conn);
        if role == Role::Stranger {
            cx.net.restrict(conn);
        }
    }

    /// The key has an account, so its connection no longer gives way to others.
    pub fn admit(&self, cx: &mut Context<'_>, key: PublicKey) {
        self.own.get(&key).inspect(|conn| cx.net.admit(**conn));
    }

    pub fn close(&mut self, conn: Conn) {
        match self.open.remove(&conn) {
            Some(Session { key, is_proxy: true, .. }) => {
                let proxies = self.proxies.entry(key).or_default();
                proxies.retain(|other| *other != conn);
                if proxies.is_empty() {
                    self.proxies.remove(&key);
                }
            }
            Some(Session { key, .. }) if self.own.get(&key) == Some(&conn) => _ = self.own.remove(&key),
            _ => {}
        }
    }

    pub fn dismiss(&mut self, cx: &mut Context<'_>, conn: Conn) {
        self.close(conn);
        cx.net.close(conn);
    }

    /// All but tools, which act for another key.
    pub fn dismiss_members(&mut self, cx: &mut Context<'_>, but: PublicKey) {
        let others = self.own.iter().filter(|(key, _)| **key != but).map(|(_, conn)| *conn);
        BTreeSet::from_iter(others).into_iter().for_each(|conn| self.dismiss(cx, conn));
    }

    pub fn caller(&self, conn: Conn) -> Option<PublicKey> {
        self.open.get(&conn).map(|session| session.key)
    }

    pub fn token(&self, conn: Conn) -> Option<Caller> {
        self.open.get(&conn)?.token
    }

    pub fn sign_in(&mut self, cx: &mut Context<'_>, conn: Conn, operator: PublicKey, token: Caller) {
        if self.may_become_proxy(conn) {
            self.make_proxy(cx, conn, operator, Role::Operator);
        }
        self.open.get_mut(&conn).expect("it has just called").token = Some(token);
    }

    pub fn is_connected(&self, key: PublicKey) -> bool {
        self.own.contains_key(&key)
    }

    pub fn subscribes(&self, conn: Conn) -> bool {
        self.open.get(&conn).is_some_and(|session| session.subscriber.is_some())
    }

    pub fn may_become_proxy(&self, conn: Conn) -> bool {
        !self.open[&conn].is_proxy
    }

    pub fn make_proxy(&mut self, cx: &mut Context<'_>, conn: Conn, key: PublicKey, role: Role) {
        let session = self.open.get_mut(&conn).expect("it has just called");
        self.own.remove(&session.key);
        (session.key, session.is_proxy, session.subscriber) = (key, true, None);
        if role != Role::Stranger {
            cx.net.admit(conn);
        }
        let proxies = self.proxies.entry(key).or_default();
        proxies.push_back(conn);
        if proxies.len() > if role == Role::Operator { MAX_OPERATOR_PROXIES } else { MAX_MEMBER_PROXIES } {
            let oldest = proxies[0];
            self.dismiss(cx, oldest);
        }
    }

    pub fn stranger_allowance(&mut self, conn: Conn) -> &mut Allowance {
        &mut self.open.get_mut(&conn).expect("it has just called").stranger_allowance
    }

    pub fn is_backed_up(&self, conn: Conn) -> bool {
        self.open[&conn].answers_waiting >= MAX_WAITING_ANSWERS
    }

    /// All that the caller has at the hub becomes news to it.
    pub fn subscribe(&mut self, conn: Conn, ledger: &Ledger, peers: Option<Vec<PublicKey>>) {
        let Some(session) = self.open.get_mut(&conn) else { return };
        let (key, subscriber) = (session.key, session.subscriber.get_or_insert_default());
        subscriber.peers = peers.filter(|peers| peers.len() <= MAX_WATCHED_PEERS);
        subscriber.peers.iter_mut().for_each(|peers| peers.sort_unstable());
        let holds = ledger.account(key).into_iter().flat_map(|account| &account.holds);
        subscriber.news = News {
            assets: ledger.balances_after(Some(key), None).map(|((_, asset), _)| asset).collect(),
            holds: holds.filter(|hold| subscriber.watches(key, hold)).copied().collect(),
            due: None,
            is_first: true,
        };
    }

    pub fn note_report(&mut self, conn: Conn, report: DepositReport) {
        let subscriber = self.open.get_mut(&conn).and_then(|session| session.subscriber.as_mut());
        if let Some(subscriber) = subscriber.filter(|_| report.returning.len().max(report.held.len()) <= PAGE)
        {
            subscriber.report = report;
        }
    }

    /// `None` unless the node subscribes.
    pub fn report_of(&self, node: PublicKey) -> Option<&DepositReport> {
        self.open[self.own.get(&node)?].subscriber.as_ref().map(|subscriber| &subscriber.report)
    }

    /// Notes, for `account` if it subscribes, a change to its balance in `asset` or to `hold`.
    pub fn tell(&mut self, now: Time, account: PublicKey, asset: Name, hold: Option<HoldId>, haste: Haste) {
        let Some(&conn) = self.own.get(&account) else { return };
        let Some(subscriber) = self.open.get_mut(&conn).and_then(|session| session.subscriber.as_mut())
        else {
            return;
        };
        let is_watched = hold.is_none_or(|hold| subscriber.watches(account, &hold));
        let news = &mut subscriber.news;
        news.assets.insert(asset);
        news.holds.extend(hold.filter(|_| is_watched));
        if haste == Haste::Now && is_watched {
            self.hurried.insert(conn);
        } else if news.due.is_none() {
            news.due = Some(now + LAZY_PUSH);
            self.lazy.push_back((now + LAZY_PUSH, conn));
        }
    }

    /// The connection's news goes first.
    pub fn answer(&mut self, cx: &mut Context<'_>, conn: Conn, ledger: &Ledger, id: u64, reply: Reply) {
        if !matches!(reply, Reply::Pong) {
            cx.journal.read_barrier();
        }
        self.push(cx, conn, ledger);
        self.send_when_durable(cx, conn, Kind::Answer, &FromHub::Answer { id, reply });
    }

    fn push(&mut self, cx: &mut Context<'_>, conn: Conn, ledger: &Ledger) {
        let Some(Session { key, subscriber: Some(subscriber), .. }) = self.open.get_mut(&conn) else {
            return;
        };
        let (key, news) = (*key, mem::take(&mut subscriber.news));
        let (reach, mut mark) = (self.marks.reach(), None);
        if news.is_first || !news.assets.is_empty() || subscriber.marked.decisions != reach.decisions {
            (subscriber.marked, mark) = (reach, self.marks.present());
        }
        let mut assets = news.assets.into_iter().peekable();
        let mut holds = news.holds.into_iter().peekable();
        while assets.peek().is_some() || holds.peek().is_some() {
            let update = Update {
                balances: assets.by_ref().map(|asset| (asset, ledger.balance(key, asset))).collect(),
                holds: holds.by_ref().take(PAGE).map(|id| (id, ledger.hold(&id))).collect(),
                last_line: ledger.account(key).map_or(0, |account| account.lines),
            };
            self.send_when_durable(cx, conn, Kind::Update, &FromHub::Update(update));
        }
        if let Some(mark) = mark {
            self.send_when_durable(cx, conn, Kind::Answer, &mark);
        }
    }

    pub fn announce_proof(&mut self, cx: &mut Context<'_>) {
        self.broadcast(cx, &FromHub::Proven, |_, _| true);
    }

    fn marks_due(&self) -> Option<Time> {
        (self.marked != self.marks.reach()).then_some(self.next_marks)
    }

    fn give_marks(&mut self, cx: &mut Context<'_>, ledger: &Ledger) {
        let reach = self.marks.reach();
        let lacks_it = |key, subscriber: &mut Subscriber| {
            ledger.account(key).is_some() && mem::replace(&mut subscriber.marked, reach) != reach
        };
        self.marked = reach;
        if self.marks.present().is_some_and(|mark| self.broadcast(cx, &mark, lacks_it)) {
            self.next_marks = cx.now.time + MARK_PACE;
        }
    }

    /// Returns whether it was for any subscriber.
    fn broadcast(
        &mut self,
        cx: &mut Context<'_>,
        frame: &FromHub,
        mut is_for: impl FnMut(PublicKey, &mut Subscriber) -> bool,
    ) -> bool {
        let sessions = self.open.iter_mut();
        let conns =
            sessions.filter_map(|(conn, it)| is_for(it.key, it.subscriber.as_mut()?).then_some(*conn));
        let conns = BTreeSet::from_iter(conns);
        conns.iter().for_each(|conn| self.send_when_durable(cx, *conn, Kind::Answer, frame));
        !conns.is_empty()
    }

    fn send_when_durable(&mut self, cx: &mut Context<'_>, conn: Conn, kind: Kind, frame: &FromHub) {
        if let Some(session) = self.open.get_mut(&conn) {
            *session.waiting(kind) += 1;
            self.gate.hold(cx.journal.flush(), (conn, kind, frame.to_bytes()));
        }
    }

    pub fn end_round(&mut self, cx: &mut Context<'_>, ledger: &Ledger) {
        self.release(cx);
        while let Some(&(due, conn)) = self.lazy.front() {
            let live =
                self.open.get(&conn).and_then(|session| session.subscriber.as_ref()?.news.due) == Some(due);
            if live && due > cx.now.time {
                break;
            }
            self.lazy.pop_front();
            self.hurried.extend(live.then_some(conn));
        }
        for conn in mem::take(&mut self.hurried) {
            if self.open.get(&conn).is_some_and(|session| session.updates_waiting >= MAX_WAITING_UPDATES) {
                self.hurried.insert(conn);
            } else {
                self.push(cx, conn, ledger);
            }
        }
        if self.marks_due().is_some_and(|due| due <= cx.now.time) {
            self.give_marks(cx, ledger);
        }
        self.release(cx);
    }

    fn release(&mut self, cx: &mut Context<'_>) {
        while let Some((conn, kind, frame)) = self.gate.release(cx.journal.committed()) {
            if let Some(session) = self.open.get_mut(&conn) {
                *session.waiting(kind) -= 1;
                cx.net.send(conn, &frame);
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.lazy.front().map(|(due, _)| *due), self.marks_due()])
    }
}
