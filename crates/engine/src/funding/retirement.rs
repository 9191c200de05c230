//! Funding's side of retiring a hub: the payouts that it will never answer.
//!
//! The operator can only guess how they ended. Each guess is kept, and held against the statement if the hub returns.

use std::collections::{BTreeMap, BTreeSet};

use data_encoding::HEXLOWER;
use tallow_journal::{Context, EntryKey, Urgency};
use tallow_money::{Name, Total};
use tallow_wire::{PublicKey, WallTime, encode, sha256};

use super::outbox::key_of;
use super::{Funding, Parts, Record};
use crate::business::{Id, LostPayouts};
use crate::store::{Memo, entry_key};
use crate::types::history::{Payout, PayoutState, own_account};
use crate::types::request::Refusal;

/// In a refusal, or to an approver.
const MAX_NAMED: usize = 20;

fn name_of(payout: &Payout) -> String {
    format!("{}/{}", payout.account, payout.key)
}

fn describe((name, payout): (&String, &&Payout)) -> String {
    format!("{name:?} of {} {}", payout.amount, payout.method.asset())
}

/// It is true until the statement has been compared with it.
fn guess(payout: EntryKey) -> Memo<bool> {
    Memo::new(entry_key("guessed payout", own_account(), &Id { bytes: payout }.to_string()))
}

/// Whether the payout's state was a guess so far.
pub fn take_guess(cx: &mut Context<'_>, payout: EntryKey) -> bool {
    guess(payout).find(cx).filter(|it| *it).inspect(|_| guess(payout).write(cx, &false)).is_some()
}

/// The [`terms`] of the hub's last retirement, if they decided anything.
fn decision(hub: Name) -> Memo<Option<[u8; 32]>> {
    Memo::new(entry_key("retirement", own_account(), hub.as_str()))
}

fn terms(payouts: Option<LostPayouts>, paid: &[String]) -> [u8; 32] {
    sha256(&encode(&(payouts.map(|rest| rest == LostPayouts::Paid), BTreeSet::from_iter(paid))))
}

impl Funding {
    /// For a request to retire a hub that the node no longer has.
    pub fn check_retired(
        &self,
        cx: &mut Context<'_>,
        hub: Name,
        payouts: Option<LostPayouts>,
        paid: &[String],
    ) -> Result<(), Refusal> {
        self.retired_key(hub).ok_or_else(|| Refusal::NotFound(format!("there is no hub named {hub}")))?;
        let decides = payouts.is_some() || !paid.is_empty();
        if decides && decision(hub).find(cx).flatten().is_some_and(|first| first != terms(payouts, paid)) {
            return Err(Refusal::Invalid(format!(
                "hub {hub} is already retired, and its payouts were decided otherwise. That stands: correct the \
                 customers' balances instead"
            )));
        }
        Ok(())
    }

    pub fn retired_key(&self, hub: Name) -> Option<PublicKey> {
        self.hubs.get(&hub)?.progress.retired_key
    }

    pub fn retired_as(&self, key: PublicKey) -> Option<Name> {
        self.hubs.iter().find(|(_, client)| client.progress.retired_key == Some(key)).map(|(hub, _)| *hub)
    }

    fn undecided_at(&self, hub: Name, asked_at: Option<WallTime>) -> BTreeMap<String, &Payout> {
        let accounts = self.hubs.get(&hub).into_iter().flat_map(|client| client.accounts.values());
        accounts
            .flat_map(|it| it.outbox.to_decide(asked_at))
            .map(|payout| (name_of(payout), payout))
            .collect()
    }

    /// The payouts that a retirement would end, in words that fit no others.
    pub fn describe_undecided(&self, hub: Name, asked_at: Option<WallTime>) -> Vec<String> {
        let (all, mut totals) = (self.undecided_at(hub, asked_at), BTreeMap::<Name, Total>::new());
        all.values()
            .skip(MAX_NAMED)
            .for_each(|it| *totals.entry(it.method.asset()).or_default() += it.amount);
        let rest = (all.len() > MAX_NAMED).then(|| {
            let totals = Vec::from_iter(totals.iter().map(|(asset, total)| format!("{total} {asset}")));
            let mark = HEXLOWER.encode(&sha256(&encode(&Vec::from_iter(all.keys())))[..8]);
            format!("and {} more, of {} in all (list {mark})", all.len() - MAX_NAMED, totals.join(" and "))
        });
        all.iter()
            .take(MAX_NAMED)
            .map(|it| format!("it ends the payout {}", describe(it)))
            .chain(rest)
            .collect()
    }

    /// Whether the hub may be retired.
    pub fn check_lost(
        &self,
        hub: Name,
        payouts: Option<LostPayouts>,
        paid: &[String],
        asked_at: Option<WallTime>,
    ) -> Result<(), Refusal> {
        let Some(client) = self.hubs.get(&hub) else { return Ok(()) };
        let mut undecided = self.undecided_at(hub, asked_at);
        let unknown = paid.iter().find(|name| !undecided.contains_key(*name));
        paid.iter().for_each(|name| _ = undecided.remove(name));
        let cause = if client.is_up() {
            format!("hub {hub} is up, and only a hub that is lost can be retired")
        } else if let Some(name) = unknown {
            format!("no payout {name:?} waits for hub {hub}: name each as ACCOUNT/KEY")
        } else if !undecided.is_empty() && payouts.is_none() {
            format!(
                "hub {hub} has not answered {} of the node's payouts, and may have paid them: name those that it \
                 paid, and say whether the rest count as `paid` or `returned`. The first are {}",
                undecided.len(),
                Vec::from_iter(undecided.iter().take(MAX_NAMED).map(describe)).join(", ")
            )
        } else {
            return Ok(());
        };
        Err(Refusal::Invalid(cause))
    }

    pub fn retire(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        hub: Name,
        payouts: Option<LostPayouts>,
        paid: &[String],
        asked_at: Option<WallTime>,
    ) {
        let decided = BTreeSet::from_iter(self.undecided_at(hub, asked_at).into_values().map(key_of));
        let client = self.client(hub);
        let (terms, paid) = (terms(payouts, paid), BTreeSet::from_iter(paid));
        let state_of = |payout: &Payout| {
            let is_paid = payouts == Some(LostPayouts::Paid) || paid.contains(&name_of(payout));
            if is_paid && decided.contains(&key_of(payout)) {
                PayoutState::Paid
            } else {
                PayoutState::Returned("the hub was retired".into())
            }
        };
        let guessed = Vec::from_iter(client.accounts.values().flat_map(|account| account.outbox.undecided()));
        decision(hub).write(cx, &(!guessed.is_empty()).then_some(terms));
        for payout in guessed {
            guess(key_of(payout)).write(cx, &true);
            client.trail.set_unlisted(cx, key_of(payout), state_of(payout) == PayoutState::Paid);
        }
        client.accounts.values_mut().for_each(|account| account.outbox.end_all(cx, parts, state_of));
        client.forget_plans(cx.now.time, parts);
        client.give_up_count();
        client.progress.retired_key = client.key;
        Record::Progress(hub, client.progress).append(cx, Urgency::Now);
    }
}
