//! Payments between Tallow nodes, over STREAM.
//!
//! A payment's amount is a range, and each bundle carries the next stretch of it. The receiver takes a bundle
//! only if it starts where the last one ended, so nothing is taken twice however often it is sent. A whole
//! payment is a single bundle.
//!
//! Neither a Reject nor a timeout proves that nothing arrived. A payment that falls short therefore ends only
//! when the receiver has closed it and said what it took.

mod blockages;
mod dust;
mod envelope;
mod fees;
mod host;
mod lowest_fees;
mod orders;
mod outcome;
mod outside;
mod pacing;
mod patience;
mod plan;
mod progress;
mod quotes;
mod receiver;
mod sender;
mod sending;
mod strain;
mod throttle;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tallow_journal::EntryKey;
use tallow_money::{Method, Name};
use tallow_wire::{NodeId, SecretKey, Time, earliest};

use self::blockages::Blockages;
use self::dust::Dust;
use self::envelope::Secrets;
pub(crate) use self::host::Host;
use self::lowest_fees::LowestFees;

use self::outside::Connections;

pub use self::outside::{Invitations, StreamDetails};
pub(crate) use self::progress::Progress;
use self::quotes::Enquiry;
use self::sending::Sending;
use self::strain::Strain;
use self::throttle::Throttle;
use crate::request::{PendingCursor, Ticket};
use crate::timers::Timers;

#[derive(Debug)]
pub(crate) struct Payments {
    /// Payments that have ended since the process started.
    pub complete: u64,
    pub incomplete: u64,
    pub dust: Dust,
    sending: HashMap<EntryKey, Box<Sending>>,
    /// The same payments, in the order in which they are listed.
    listed: BTreeSet<PendingCursor>,
    retries: Timers<EntryKey>,
    /// Callers who would rather hear "pending" than wait longer.
    waits: Timers<(EntryKey, Ticket)>,
    /// Payments that wait for a maker's snapshot.
    unpriced: BTreeMap<NodeId, Vec<EntryKey>>,
    enquiries: Vec<Enquiry>,
    fees: LowestFees,
    secrets: Secrets,
    pending_by_account: HashMap<Name, usize>,
    throttles: HashMap<(Name, Method), Throttle>,
    strain: Strain,
    blockages: Blockages,
    invitations: Invitations,
    connections: Connections,
}

impl Payments {
    pub fn new(key: &SecretKey) -> Self {
        Self {
            complete: 0,
            incomplete: 0,
            pending_by_account: HashMap::new(),
            throttles: HashMap::new(),
            dust: Dust::new(),
            sending: HashMap::new(),
            listed: BTreeSet::new(),
            fees: LowestFees::default(),
            retries: Timers::default(),
            waits: Timers::default(),
            unpriced: BTreeMap::new(),
            enquiries: Vec::new(),
            secrets: Secrets::new(key),
            strain: Strain::new(),
            blockages: Blockages::default(),
            invitations: Invitations::new(key),
            connections: Connections::default(),
        }
    }

    pub fn pending(&self) -> usize {
        self.sending.len()
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.retries.next(), self.waits.next()])
    }

    pub fn replay(&mut self, progress: Progress) {
        self.sending.insert(progress.payment.order.entry_key(), Box::new(Sending::new(progress)));
    }

    pub fn replay_end(&mut self, key: &EntryKey) {
        self.sending.remove(key);
    }

    /// In the order of their keys.
    pub fn checkpoint(&self) -> impl Iterator<Item = &Progress> {
        let sorted: BTreeMap<_, _> = self.sending.iter().collect();
        sorted.into_values().map(|sending| &sending.progress)
    }
}
