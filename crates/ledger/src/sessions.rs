//! The hub's connections: what each may ask, what each has yet to hear, and the wait for the disk.
//!
//! Every frame that shows the ledger leaves through one gate, once all that was written before it is durable.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::mem;
use std::time::Duration;

use tallow_journal::{Context, Gate};
use tallow_money::Name;
use tallow_wire::{Budget, Conn, PublicKey, Time};

use crate::ledger::Ledger;
use crate::{Frame, FromHub, HoldId, LARGEST_BATCH, PAGE, Update};

/// How long news that nobody waits for may wait for other news to ride with.
pub const LAZY_PUSH: Duration = Duration::from_secs(5);
/// Frames that one connection may have waiting for the disk before its requests are refused.
const MOST_WAITING: usize = 256;
/// Tokens a second, and at once. An order on a hold costs one: see `Hub::cost` for the rest.
const MEMBER_BUDGET: Budget = Budget::new(10_000, 16 * LARGEST_BATCH as u32);
const OPERATOR_BUDGET: Budget = Budget::new(1_000_000, 1_000_000);
const STRANGER_BUDGET: Budget = Budget::new(50, 500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Operator,
    Member,
    Stranger,
}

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
}

struct Session {
    key: PublicKey,
    /// `None` until it subscribes.
    news: Option<News>,
    /// Used while the key has no account, and forgotten with the connection.
    stranger_budget: Budget,
    waiting: usize,
}

#[derive(Default)]
pub(crate) struct Sessions {
    open: HashMap<Conn, Session>,
    subscribers: HashMap<PublicKey, Conn>,
    /// By account, so that dialling again earns nothing.
    budgets: HashMap<PublicKey, Budget>,
    hurried: BTreeSet<Conn>,
    /// In order of time. An entry is spent if its session's news has left since.
    lazy: VecDeque<(Time, Conn)>,
    gate: Gate<(Conn, Vec<u8>)>,
}

impl Sessions {
    pub fn open(&mut self, conn: Conn, key: PublicKey) {
        self.open.insert(conn, Session { key, news: None, stranger_budget: STRANGER_BUDGET, waiting: 0 });
    }

    pub fn close(&mut self, conn: Conn) {
        if let Some(session) = self.open.remove(&conn) {
            self.subscribers.remove(&session.key);
        }
    }

    pub fn caller(&self, conn: Conn) -> Option<PublicKey> {
        self.open.get(&conn).map(|session| session.key)
    }

    /// Whether the connection may have a request of this cost served now.
    pub fn afford(&mut self, now: Time, conn: Conn, role: Role, cost: u32) -> bool {
        let Some(session) = self.open.get_mut(&conn) else { return false };
        let budget = match role {
            Role::Operator => self.budgets.entry(session.key).or_insert(OPERATOR_BUDGET),
            Role::Member => self.budgets.entry(session.key).or_insert(MEMBER_BUDGET),
            Role::Stranger => &mut session.stranger_budget,
        };
        session.waiting < MOST_WAITING && budget.take(now, cost)
    }

    /// All that the caller has at the hub becomes news to it.
    pub fn subscribe(&mut self, conn: Conn, ledger: &Ledger) {
        let Some(session) = self.open.get_mut(&conn) else { return };
        let key = Some(session.key);
        session.news = Some(News {
            assets: ledger.balances_after(key, None).map(|((_, asset), _)| asset).collect(),
            holds: ledger.holds_after(key, None).map(|(id, _)| id).collect(),
            due: None,
        });
        self.subscribers.insert(session.key, conn);
    }

    /// Notes, for `account` if it subscribes, a change to its balance in `asset` or to `hold`.
    pub fn tell(&mut self, now: Time, account: PublicKey, asset: Name, hold: Option<HoldId>, haste: Haste) {
        let Some(&conn) = self.subscribers.get(&account) else { return };
        let Some(news) = self.open.get_mut(&conn).and_then(|session| session.news.as_mut()) else { return };
        news.assets.insert(asset);
        news.holds.extend(hold);
        if haste == Haste::Now {
            self.hurried.insert(conn);
        } else if news.due.is_none() {
            news.due = Some(now + LAZY_PUSH);
            self.lazy.push_back((now + LAZY_PUSH, conn));
        }
    }

    /// Sends the connection's news, if it has any.
    pub fn push(&mut self, cx: &mut Context<'_>, conn: Conn, ledger: &Ledger) {
        let Some(Session { key, news: Some(news), .. }) = self.open.get_mut(&conn) else { return };
        let (key, news) = (*key, mem::take(news));
        let mut assets = news.assets.into_iter().peekable();
        let mut holds = news.holds.into_iter().peekable();
        while assets.peek().is_some() || holds.peek().is_some() {
            let update = Update {
                balances: assets.by_ref().map(|asset| (asset, ledger.balance(key, asset))).collect(),
                holds: holds.by_ref().take(PAGE).map(|id| (id, ledger.hold(&id))).collect(),
                last_receipt: ledger.account(key).map_or(0, |account| account.last_receipt),
            };
            self.send_when_durable(cx, conn, &FromHub::Update(update));
        }
    }

    pub fn send_when_durable(&mut self, cx: &mut Context<'_>, conn: Conn, frame: &FromHub) {
        if let Some(session) = self.open.get_mut(&conn) {
            session.waiting += 1;
            self.gate.hold(cx.journal.flush(), (conn, frame.to_bytes()));
        }
    }

    pub fn end_round(&mut self, cx: &mut Context<'_>, ledger: &Ledger) {
        while let Some(&(due, conn)) = self.lazy.front() {
            let live = self.open.get(&conn).and_then(|session| session.news.as_ref()?.due) == Some(due);
            if live && due > cx.now.time {
                break;
            }
            self.lazy.pop_front();
            self.hurried.extend(live.then_some(conn));
        }
        while let Some(conn) = self.hurried.pop_first() {
            self.push(cx, conn, ledger);
        }
        while let Some((conn, frame)) = self.gate.release(cx.journal.committed()) {
            if let Some(session) = self.open.get_mut(&conn) {
                session.waiting -= 1;
                cx.net.send(conn, &frame);
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.lazy.front().map(|(due, _)| *due)
    }
}
