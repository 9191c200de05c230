//! The rows by which a node knows, once a hub or its own books have lost lines of its statement, what those were.

use tallow_journal::{Context, Entry, EntryKey};
use tallow_ledger::{Line, Posting};
use tallow_money::{Method, Name, Total};
use tallow_wire::{PublicKey, WallTime, encode, sha256};

use super::codec::{Stored, read_whole, with_written};
use super::entry_key;
use crate::business::{HubDeposit, Id};
use crate::types::history::own_account;

/// What is kept of a statement line.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// How often the hub had numbered its lines anew by then.
    pub rewinds: u32,
    pub line: u64,
    /// When the hub booked it.
    pub at: WallTime,
    /// See [`Step::name_of`]. A line needs none if a repeat would be booked like any other.
    pub name: Option<EntryKey>,
    /// The key of the node's own payout, if it was one.
    pub payout: Option<EntryKey>,
    /// It is a deposit that could not be credited.
    pub went_back: bool,
}

/// Steps that have left the journal's records for a row.
pub struct TrailPage {
    pub steps: Vec<Step>,
}

/// A line that the node had read and the hub has lost.
#[derive(Clone, Copy)]
pub struct LostLine {
    pub rewinds: u32,
    pub line: u64,
    pub went_back: bool,
}

/// A payout that only books which were lost knew, as the statement shows it.
pub struct LostPayout {
    /// The rewinds before its line, and that line.
    pub place: (u32, u64),
    pub method: Method,
    pub amount: Total,
    pub to: Option<PublicKey>,
    pub memo: Option<Name>,
    pub is_back: bool,
}

/// How many lost deposits of one amount an account had from an earlier release, which kept no trail.
#[derive(Default)]
pub struct Untraced {
    pub count: u64,
}

/// What the review of a movement in no customer's name stands for, if that may repeat a lost one.
pub struct OwnDoubt {
    pub change: i128,
    pub at: WallTime,
}

impl OwnDoubt {
    pub(crate) fn write(&self, cx: &mut Context<'_>, review: Id) {
        put(cx, Self::key(review), self);
    }

    pub(crate) fn find(cx: &mut Context<'_>, review: Id) -> Option<Self> {
        get(cx, Self::key(review))
    }

    fn key(review: Id) -> EntryKey {
        entry_key("doubted movement", own_account(), &review.to_string())
    }
}

/// What the review of a payout stands for, if only the operator can know how that ended.
pub struct PayoutDoubt {
    pub payout: EntryKey,
    pub question: Question,
    /// The review's time.
    pub at: WallTime,
    /// The review is. That one's own row may move to the store.
    pub is_returned: bool,
}

#[derive(Clone, Copy)]
pub enum Question {
    /// The hub never answered it, was restored, and refuses it now.
    Refused,
    /// It counted as paid when its hub was retired. The hub is back, and its statement lacks it.
    Unlisted,
    /// A withdrawal that came back by this deposit, which a release before 7ee4699c took for capital.
    Failed(HubDeposit),
}

impl PayoutDoubt {
    pub(crate) fn write(&self, cx: &mut Context<'_>, review: Id) {
        put(cx, Self::key(review), self);
    }

    pub(crate) fn find(cx: &mut Context<'_>, review: Id) -> Option<Self> {
        get(cx, Self::key(review))
    }

    fn key(review: Id) -> EntryKey {
        entry_key("doubted payout", own_account(), &review.to_string())
    }
}

pub(super) fn put(cx: &mut Context<'_>, key: EntryKey, row: &impl for<'a> Stored<'a>) {
    let value = with_written(row, <[u8]>::to_vec);
    cx.journal.archive(Entry { key, owner: String::new(), at: cx.now.wall, value });
}

pub(super) fn get<T: for<'a> Stored<'a>>(cx: &mut Context<'_>, key: EntryKey) -> Option<T> {
    cx.journal.find(&key).map(|value| read_whole(&value).expect("the history holds what we wrote"))
}

impl Step {
    /// The same for a movement that is made again, whatever its line. This hash is a stored format.
    pub fn name_of(hub: Name, line: &Line, sender: Option<PublicKey>) -> EntryKey {
        let Posting { to, asset, amount, .. } = line.posting;
        let hash = sha256(&encode(&("line", hub, line.key, sender, to, line.memo, asset, amount.0)));
        *hash.first_chunk().expect("a hash is longer than a key")
    }
}

impl TrailPage {
    fn key(hub: Name, number: u64) -> EntryKey {
        entry_key("trail", own_account(), &format!("{hub} {number}"))
    }

    pub fn write(&self, cx: &mut Context<'_>, hub: Name, number: u64) {
        put(cx, Self::key(hub, number), self);
    }

    /// Only damage hides a page. The journal then fails, and nothing of the round commits.
    pub fn read(cx: &mut Context<'_>, hub: Name, number: u64) -> Self {
        get(cx, Self::key(hub, number)).unwrap_or(Self { steps: Vec::new() })
    }
}

impl LostLine {
    pub fn write(&self, cx: &mut Context<'_>, name: EntryKey) {
        put(cx, name, self);
    }

    pub fn find(cx: &mut Context<'_>, name: EntryKey) -> Option<Self> {
        get(cx, name)
    }
}

/// They are counted anew after each rewind.
#[derive(Clone, Copy)]
pub struct UntracedOf {
    pub hub: Name,
    pub rewinds: u32,
    pub account: Name,
}

impl UntracedOf {
    fn key(self, what: &str) -> EntryKey {
        entry_key("untraced", self.account, &format!("{} {} {what}", self.hub, self.rewinds))
    }

    /// Returns false if that has been done.
    pub fn begin_count(self, cx: &mut Context<'_>) -> bool {
        let is_new = cx.journal.find(&self.key("counted")).is_none();
        if is_new {
            put(cx, self.key("counted"), &Untraced::default());
        }
        is_new
    }

    fn key_of_sum(self, (method, amount): (Method, Total)) -> EntryKey {
        self.key(&format!("{method} {}", amount.0))
    }

    pub fn count(self, cx: &mut Context<'_>, sum: (Method, Total)) -> u64 {
        get::<Untraced>(cx, self.key_of_sum(sum)).unwrap_or_default().count
    }

    pub fn add(self, cx: &mut Context<'_>, sum: (Method, Total), change: i64) {
        let count = self.count(cx, sum).saturating_add_signed(change);
        put(cx, self.key_of_sum(sum), &Untraced { count });
    }
}

impl Id {
    fn doubt_key(self) -> EntryKey {
        entry_key("doubt", own_account(), &self.to_string())
    }

    /// For the review of a deposit that may repeat an untraced one.
    pub(crate) fn mark_as_possible_repeat(self, cx: &mut Context<'_>) {
        put(cx, self.doubt_key(), &Untraced { count: 1 });
    }

    pub(crate) fn is_possible_repeat(self, cx: &mut Context<'_>) -> bool {
        cx.journal.find(&self.doubt_key()).is_some()
    }
}
