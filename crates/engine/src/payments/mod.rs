//! Payments between Tallow nodes, over STREAM.
//!
//! A payment's amount is a range, and each bundle, or volley of bundles, carries the next stretch of it. The receiver
//! takes one only if it starts where the last ended, so nothing is taken twice however often it is sent. A whole
//! payment is a single bundle.
//!
//! Neither a Reject nor a timeout proves that nothing arrived. A payment that falls short therefore ends only
//! when the receiver has closed it and said what it took.

mod admission;
mod aftermath;
mod attempt_log;
mod cancel;
mod charges;
mod checks;
mod closings;
mod corridor;
mod cover;
mod distance;
mod drought;
mod dust;
mod envelope;
mod exact;
mod exits;
mod fees;
mod firm;
mod gathering;
mod host;
mod inquiries;
mod lag;
mod line;
mod lost_at_home;
mod lost_books;
mod lost_charges;
mod lost_statuses;
mod lowest_fees;
mod node_window;
mod notes;
mod orders;
mod origin;
mod outcome;
mod outside;
mod overtake;
mod plan;
mod prefetch;
pub(crate) mod prepared;
mod probe;
mod progress;
mod queueing;
mod quotes;
mod receipts;
mod receiver;
mod recount;
mod refunds;
mod refused_dust;
mod reminders;
mod remittances;
mod restoring;
mod returns;
mod seals;
mod secrets;
mod sender;
mod sending;
mod series;
mod statuses;
mod table;
mod totals;
mod tries;
mod turned_away;
mod unclaimed;
mod undecided;
mod unmade;
mod unsettled;
mod untold;
mod volley;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::{HashMap, HashMapExt};

use self::aftermath::Aftermath;
use self::checks::Checks;
use self::closings::Closings;
use self::corridor::{Corridor, CorridorId};
use self::dust::Dust;
pub(crate) use self::exits::Exits;
pub(crate) use self::host::Host;
use self::inquiries::Inquiries;
use self::lag::Lag;
use self::line::Line;
use self::lost_statuses::LostStatuses;
use self::lowest_fees::LowestFees;
use self::node_window::NodeWindow;
use self::notes::Asked;
use self::outside::{Connections, Misses};
pub use self::outside::{Invitations, StreamDetails};
use self::prepared::Sealing;
pub use self::prepared::{PreparedOrder, Preparer};
pub(crate) use self::progress::Progress;
use self::quotes::Enquiry;
use self::refused_dust::RefusedDust;
use self::remittances::Remittances;
use self::seals::Seals;
use self::secrets::Secrets;
use self::sending::{Bottleneck, Probe, Sending};
pub use self::series::MOST_SUPERSEDED;
pub(crate) use self::tries::TryKey;
pub use self::tries::key_of_try;
use self::untold::Untold;
use crate::allowance::Allowance;
use tallow_journal::EntryKey;
use tallow_journal::pacing::Shortage;
use tallow_money::Name;
use tallow_oversight::Spent;
use tallow_wire::{Budget, NodeId, SecretKey, Time, Timings, earliest};

use crate::demand::Demand;
use crate::lazy_set::LazySet;
use crate::request::{PendingCursor, Ticket};
use crate::timers::LazyTimers;
use crate::view::CodeCounts;

/// The retry budget of a node that delivers nothing.
const FREE_RETRIES: Budget = Budget::new(40, 400);
const MAX_SAVED_RETRIES: u32 = 16_000;

#[derive(Debug)]
pub(crate) struct Payments {
    /// Payments that have ended since the process started.
    pub complete: u64,
    pub incomplete: u64,
    pub bad: u64,
    pub times: Timings,
    pub failures: CodeCounts,
    pub turned_away: Demand,
    pub dust: Dust,
    refused_dust: RefusedDust,
    pub checks: Checks,
    pub closings: Closings,
    pub untold: Untold,
    pub aftermath: Aftermath,
    pub lost_statuses: LostStatuses,
    inquiries: Inquiries,
    pub seals: Seals,
    pub remittances: Remittances,
    /// The books may be old, and the latest may have ended what these have pending.
    pub is_held: bool,
    sending: HashMap<EntryKey, Box<Sending>>,
    /// The same payments, in the order in which they are listed.
    listed: LazySet<PendingCursor>,
    /// Those that wait for the operator's word after a restore.
    undecided: BTreeSet<PendingCursor>,
    retries: LazyTimers<EntryKey>,
    /// Callers who would rather hear "pending" than wait longer.
    waits: LazyTimers<(EntryKey, Ticket)>,
    /// Payments that wait for a maker's snapshot.
    unpriced: BTreeMap<NodeId, Vec<EntryKey>>,
    /// Those whose fetch has ended and whose turn has not come, by maker and whether its snapshot arrived.
    fetched: VecDeque<(NodeId, bool, std::vec::IntoIter<EntryKey>)>,
    /// Frozen and closed accounts whose payments are being stopped, with the last that was, and the cause.
    stopping: BTreeMap<Name, (PendingCursor, &'static str)>,
    stopped_in_round: usize,
    enquiries: Vec<Enquiry>,
    pub fees: LowestFees,
    secrets: Secrets,
    /// What came prepared with the order that is being taken on. A payment that must wait does not keep it.
    sealing: Option<(EntryKey, Sealing)>,
    /// What the request that is being served takes from an allowance.
    pub allowance: Option<Box<Spent>>,
    /// What payments that were refused in this round had taken.
    pub unspent: Vec<Spent>,
    pending_by_account: HashMap<Name, usize>,
    corridors: HashMap<CorridorId, Corridor>,
    swept_at: Time,
    shed_at: Time,
    /// None is empty.
    lines: BTreeMap<Bottleneck, Line>,
    retry_budget: Allowance,
    /// What this round has sent of payments that end at this node.
    own_parts: usize,
    journal_lag: Lag,
    window: NodeWindow,
    droughts: drought::Droughts,
    probes: HashMap<EntryKey, Probe>,
    notes: HashMap<EntryKey, Asked>,
    invitations: Invitations,
    connections: Connections,
    /// The receipts of the pending payments that are to their own accounts, each with its payment's key.
    own_swaps: HashMap<EntryKey, EntryKey>,
    /// Those of the pending payments to this node that the operator has said were paid before a restore.
    charged_receipts: BTreeSet<EntryKey>,
    misses: Misses,
}

impl Payments {
    pub fn new(key: &SecretKey) -> Self {
        Self {
            complete: 0,
            incomplete: 0,
            bad: 0,
            times: Timings::default(),
            failures: CodeCounts::default(),
            turned_away: Demand::default(),
            pending_by_account: HashMap::new(),
            dust: Dust::new(),
            refused_dust: RefusedDust::default(),
            checks: Checks::default(),
            closings: Closings::default(),
            untold: Untold::new(key),
            aftermath: Aftermath::default(),
            lost_statuses: LostStatuses::default(),
            inquiries: Inquiries::default(),
            seals: Seals::new(key),
            remittances: Remittances::default(),
            is_held: false,
            sending: HashMap::new(),
            listed: LazySet::default(),
            undecided: BTreeSet::new(),
            fees: LowestFees::default(),
            retries: LazyTimers::default(),
            waits: LazyTimers::default(),
            unpriced: BTreeMap::new(),
            fetched: VecDeque::new(),
            stopping: BTreeMap::new(),
            stopped_in_round: 0,
            enquiries: Vec::new(),
            secrets: Secrets::new(key),
            sealing: None,
            allowance: None,
            unspent: Vec::new(),
            corridors: HashMap::new(),
            swept_at: Time(0),
            shed_at: Time(0),
            lines: BTreeMap::new(),
            retry_budget: Allowance::new(FREE_RETRIES, 1, MAX_SAVED_RETRIES),
            own_parts: 0,
            journal_lag: Lag::default(),
            window: NodeWindow::default(),
            droughts: Default::default(),
            probes: HashMap::new(),
            notes: HashMap::new(),
            invitations: Invitations::new(key),
            connections: Connections::default(),
            own_swaps: HashMap::new(),
            charged_receipts: BTreeSet::new(),
            misses: Misses::default(),
        }
    }

    pub fn preparer(&self) -> Preparer {
        self.secrets.preparer.clone()
    }

    pub fn set_shortage(&mut self, shortage: Shortage) {
        self.window.is_machine_full = shortage >= Shortage::Full;
    }

    pub fn overload_refusals(&self) -> u64 {
        self.window.refusals
    }

    pub fn has_backlog(&self) -> bool {
        self.lines.contains_key(&Bottleneck::Node) || self.window.was_overloaded()
    }

    pub fn pending(&self) -> usize {
        self.sending.len()
    }

    pub fn deadline(&self) -> Option<Time> {
        let lines = self.lines.values().filter_map(|line| line.wake_at).min();
        let at_once = (!self.fetched.is_empty() || !self.stopping.is_empty()).then_some(Time(0));
        let notes = earliest([
            self.checks.deadline(),
            self.closings.owed.deadline(),
            self.untold.deadline(),
            self.inquiries.deadline(),
            self.lost_statuses.deadline(),
        ]);
        earliest([at_once, notes, self.retries.next(), self.waits.next(), lines, self.remittances.deadline()])
    }

    pub fn replay(&mut self, progress: Progress) {
        self.sending.insert(progress.payment.order.entry_key(), Box::new(Sending::replayed(progress)));
    }

    pub fn replay_end(&mut self, key: &EntryKey) {
        self.sending.remove(key);
    }

    /// In the order of their keys. A payment that is in no record may yet be refused, and must then stay forgotten.
    pub fn checkpoint(&self) -> impl Iterator<Item = &Progress> {
        let sorted: BTreeMap<_, _> =
            self.sending.iter().filter(|(_, sending)| !sending.is_untouched()).collect();
        sorted.into_values().map(|sending| &sending.progress)
    }
}
