//! What has come of the plain packets that this node's own accounts send to ILP clients at other nodes.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use tallow_ilp::Code;
use tallow_money::{Amount, Name};
use tallow_wire::{NodeId, Time};

use super::handed::FREE_UNPAID_PACKETS;
use super::refusals::Refusals;
use super::{Downstream, Flight, Parts, Passage, lesson};
use crate::frame::{Bundle, Handover, Rejection};
use crate::routes::{Outcome, Path};
use crate::types::upstream::Upstream;

/// Far more than the probes with which a sender begins, and which its receiver turns away.
const TRUSTED_REJECTS: usize = 32;
/// After those, the account keeps off the path for this long from each further one.
pub(super) const AVOIDED_FOR: Duration = Duration::from_secs(30);
const MAX_PATHS: usize = 4_096;
/// The last node cannot tell this node's accounts apart, so they share half of what it allows them all.
const MOST_UNCLEAR: u32 = FREE_UNPAID_PACKETS / 2;
/// The other half is for this many of each account, whatever the others have done.
const ALWAYS_UNCLEAR: u32 = 16;
/// Each time, this many accounts are forgiven a packet. That is slower than the last node forgives them all.
const UNCLEAR_FADES: Duration = Duration::from_secs(4);
const FORGIVEN_ACCOUNTS: usize = 3;

#[derive(Debug, Default)]
pub(super) struct Exits {
    /// The final Rejects that each path has brought each account since it last delivered, and when the last came.
    rejects: BTreeMap<Vec<NodeId>, BTreeMap<Name, (usize, Time)>>,
    pub refusals: Refusals,
    /// By last node.
    unclear: BTreeMap<NodeId, Unclear>,
    faded_at: Time,
}

/// The packets that this node's accounts have left unpaid at one last node.
#[derive(Debug, Default)]
struct Unclear {
    by_account: BTreeMap<Name, Count>,
    total: u32,
    last_forgiven: Option<Name>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    packets: u32,
    /// The places of those that were forgiven, up to [`ALWAYS_UNCLEAR`]. What others leave later cannot take them.
    freed: u32,
}

impl Unclear {
    /// An account may have half of what the others have left.
    fn room(&self, account: Name) -> u32 {
        let Count { packets: own, freed } = self.by_account.get(&account).copied().unwrap_or_default();
        (MOST_UNCLEAR.saturating_sub(self.total - own) / 2).max(ALWAYS_UNCLEAR).saturating_sub(own).max(freed)
    }

    fn add(&mut self, account: Name) {
        let Count { packets, freed } = self.by_account.entry(account).or_default();
        (*packets, *freed, self.total) = (*packets + 1, freed.saturating_sub(1), self.total + 1);
    }

    fn forgive(&mut self, account: Name) {
        if let Some(Count { packets, freed }) = self.by_account.get_mut(&account) {
            (*packets, *freed, self.total) = (*packets - 1, ALWAYS_UNCLEAR.min(*freed + 1), self.total - 1);
            if *packets == 0 {
                self.by_account.remove(&account);
            }
        }
    }

    /// The accounts take turns.
    fn fade(&mut self) {
        for _ in 0..FORGIVEN_ACCOUNTS.min(self.by_account.len()) {
            let after = (self.last_forgiven.map_or(Unbounded, Excluded), Unbounded);
            let next = self.by_account.range(after).chain(&self.by_account).next();
            self.last_forgiven = next.map(|(account, _)| *account);
            self.last_forgiven.into_iter().for_each(|account| self.forgive(account));
        }
    }
}

/// Too large, too small or too late.
pub(super) fn is_about_packet(code: Code) -> bool {
    matches!(
        code,
        Code::F08_AMOUNT_TOO_LARGE | Code::R01_INSUFFICIENT_SOURCE_AMOUNT | Code::R02_INSUFFICIENT_TIMEOUT
    )
}

pub(super) fn nodes(path: &Path) -> Vec<NodeId> {
    path.steps.iter().map(|step| step.node).collect()
}

/// The account and the last node, if that will hand this to a client and list it until it is paid.
fn sender_and_exit(passage: &Passage, next: NodeId, bundle: &Bundle<'_>) -> Option<(Name, NodeId)> {
    let account = match passage.upstream {
        Upstream::Client { account, .. } => account,
        Upstream::Payment { account, .. } if bundle.handover == Handover::Once => account,
        _ => return None,
    };
    (passage.taken > Amount::ZERO).then(|| (account, bundle.route.last().map_or(next, |hop| hop.node)))
}

impl Flight {
    /// With the number of hops to the last node.
    fn sender_and_exit(&self, parts: &Parts<'_>) -> Option<((Name, NodeId), usize)> {
        let (
            Upstream::Client { ticket: Some(_), .. } | Upstream::Payment { .. },
            Downstream::Peer { link, .. },
        ) = (self.passage.upstream, self.downstream)
        else {
            return None;
        };
        let bundle = self.bundle();
        Some((sender_and_exit(&self.passage, parts.links[link].node, &bundle)?, bundle.route.len() + 1))
    }
}

impl Exits {
    pub fn check(
        &self,
        parts: &Parts<'_>,
        passage: &Passage,
        next: NodeId,
        bundle: &Bundle<'_>,
    ) -> Result<(), Rejection> {
        let key = sender_and_exit(passage, next, bundle);
        let Some(room) = key.and_then(|(account, exit)| Some(self.unclear.get(&exit)?.room(account))) else {
            return Ok(());
        };
        // Any that are in flight may end the same way.
        let flying = match passage.upstream {
            Upstream::Client { account, method, .. } => {
                parts.accounts.under_way(account, method).flying_in.count
            }
            _ => 0,
        };
        if flying < room {
            return Ok(());
        }
        let cause = "too many of this account's packets have had no clear answer from the receiver";
        Err(Rejection::new(Code::T05_RATE_LIMITED, cause))
    }

    pub fn note_fulfill(&mut self, parts: &Parts<'_>, flight: &Flight) {
        if let Some(path) = flight.path.as_ref().filter(|_| !self.rejects.is_empty()) {
            self.rejects.remove(&nodes(path));
        }
        self.refusals.note_fulfill(flight);
        if !self.unclear.is_empty()
            && let Some(((account, exit), _)) = flight.sender_and_exit(parts)
            && flight.passage.given >= parts.settings.dust_of(flight.bundle().method.asset())
        {
            self.unclear.entry(exit).and_modify(|unclear| unclear.forgive(account));
        }
    }

    pub fn note_reject(&mut self, now: Time, parts: &Parts<'_>, flight: &Flight, rejection: &Rejection) {
        self.refusals.note_reject(now, flight, rejection);
        if rejection.may_have_arrived()
            && let Some(((account, exit), hops)) = flight.sender_and_exit(parts)
            && usize::from(rejection.distance) >= hops
        {
            self.sweep(now);
            self.unclear.entry(exit).or_default().add(account);
        }
    }

    /// What a Reject of a client's packet says of its path, if anything. A receiver turns probes away, and a packet can
    /// be too large, too small or too late, but any relay can say so too. Such a Reject counts only for the account
    /// that got it, which can have as many as it likes for nothing.
    pub fn lesson(
        &mut self,
        now: Time,
        from: Upstream,
        path: &Path,
        rejection: &Rejection,
    ) -> Option<Outcome> {
        let code = rejection.reject.code;
        let is_by_relay = (1..path.steps.len()).contains(&rejection.distance.into());
        if code.is_temporary()
            || code == Code::R00_TRANSFER_TIMED_OUT
            || (is_by_relay && !is_about_packet(code))
        {
            return Some(lesson(rejection));
        }
        if let Upstream::Client { account, .. } = from
            && path.steps.len() > 1
        {
            if self.rejects.len() >= MAX_PATHS {
                self.rejects.clear();
            }
            let (count, last) = self.rejects.entry(nodes(path)).or_default().entry(account).or_default();
            (*count, *last) = (*count + 1, now);
        }
        None
    }

    /// When the path last rejected a packet of this account, if the account should try another.
    pub fn avoided_since(&self, now: Time, account: Name, path: &Path) -> Option<Time> {
        if self.rejects.is_empty() {
            return None;
        }
        let (count, last) = *self.rejects.get(&nodes(path))?.get(&account)?;
        (count >= TRUSTED_REJECTS && now < last + AVOIDED_FOR).then_some(last)
    }

    /// It rides on rounds that happen anyway.
    pub fn sweep(&mut self, now: Time) {
        while !self.unclear.is_empty() && self.faded_at + UNCLEAR_FADES <= now {
            self.faded_at = self.faded_at + UNCLEAR_FADES;
            self.unclear.values_mut().for_each(Unclear::fade);
            self.unclear.retain(|_, unclear| unclear.total > 0);
        }
        if self.unclear.is_empty() {
            self.faded_at = now;
        }
    }
}
