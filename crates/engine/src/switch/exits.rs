//! What has come of the plain packets that this node's own accounts send to ILP clients at other nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_ilp::Code;
use tallow_money::{Amount, Name};
use tallow_wire::{NodeId, Time};

use super::handed::{FREE_UNPAID_PACKETS, leaves_unknown};
use super::{Downstream, Flight, Parts, Passage, lesson};
use crate::frame::{Bundle, Handover, Rejection};
use crate::routes::{Outcome, Path};
use crate::upstream::Upstream;

/// Far more than the probes with which a sender begins, and which its receiver turns away.
const TRUSTED_REJECTS: usize = 32;
/// After those, the account keeps off the path for this long from each further one.
const AVOIDED_FOR: Duration = Duration::from_secs(30);
const MAX_PATHS: usize = 4_096;
/// The last node cannot tell this node's accounts apart, so each may use a quarter of what it allows them all.
const MOST_UNCLEAR: u32 = FREE_UNPAID_PACKETS / 4;
const UNCLEAR_FADES: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(super) struct Exits {
    /// The final Rejects that each path has brought each account since it last delivered, and when the last came.
    rejects: BTreeMap<Vec<NodeId>, BTreeMap<Name, (usize, Time)>>,
    /// When all will have faded of the packets that an account has left unpaid at a last node.
    unclear_until: BTreeMap<(Name, NodeId), Time>,
    sweep_at: Time,
}

fn nodes(path: &Path) -> Vec<NodeId> {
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
        now: Time,
        parts: &Parts<'_>,
        passage: &Passage,
        next: NodeId,
        bundle: &Bundle<'_>,
    ) -> Result<(), Rejection> {
        let key = sender_and_exit(passage, next, bundle).filter(|_| !bundle.resent);
        let Some(until) = key.and_then(|key| self.unclear_until.get(&key)).filter(|until| now < **until)
        else {
            return Ok(());
        };
        // Any that are in flight may end the same way.
        let flying = match passage.upstream {
            Upstream::Client { account, method, .. } => {
                parts.accounts.under_way(account, method).flying_in.count
            }
            _ => 0,
        };
        if until.since(now) + UNCLEAR_FADES * (flying + 1) <= UNCLEAR_FADES * MOST_UNCLEAR {
            return Ok(());
        }
        let cause = "too many of this account's packets have had no clear answer from the receiver";
        Err(Rejection::new(Code::T05_RATE_LIMITED, cause))
    }

    pub fn note_fulfill(&mut self, parts: &Parts<'_>, flight: &Flight) {
        if let Some(path) = flight.path.as_ref().filter(|_| !self.rejects.is_empty()) {
            self.rejects.remove(&nodes(path));
        }
        if !self.unclear_until.is_empty()
            && let Some((key, _)) = flight.sender_and_exit(parts)
            && flight.passage.given >= parts.settings.dust_of(flight.bundle().method.asset())
        {
            self.unclear_until.entry(key).and_modify(|until| *until = *until - UNCLEAR_FADES);
        }
    }

    pub fn note_reject(&mut self, now: Time, parts: &Parts<'_>, flight: &Flight, rejection: &Rejection) {
        if leaves_unknown(rejection.reject.code)
            && let Some((key, hops)) = flight.sender_and_exit(parts)
            && usize::from(rejection.distance) >= hops
        {
            let until = self.unclear_until.entry(key).or_default();
            *until = now.max(*until) + UNCLEAR_FADES;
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
        let is_about_packet = matches!(
            code,
            Code::F08_AMOUNT_TOO_LARGE
                | Code::R01_INSUFFICIENT_SOURCE_AMOUNT
                | Code::R02_INSUFFICIENT_TIMEOUT
        );
        if code.is_temporary() || code == Code::R00_TRANSFER_TIMED_OUT || (is_by_relay && !is_about_packet) {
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
        if self.sweep_at <= now {
            self.sweep_at = now + UNCLEAR_FADES;
            self.unclear_until.retain(|_, until| now < *until);
        }
    }
}
