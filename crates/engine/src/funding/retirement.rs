//! Funding's side of retiring a hub: the payouts that it will never answer.

use std::collections::{BTreeMap, BTreeSet};

use tallow_journal::{Context, Urgency};
use tallow_money::Name;
use tallow_wire::PublicKey;

use super::{Funding, Parts, Record};
use crate::business::LostPayouts;
use crate::history::{Payout, PayoutState};
use crate::request::Refusal;

/// In a refusal.
const MAX_NAMED: usize = 20;

fn name_of(payout: &Payout) -> String {
    format!("{}/{}", payout.account, payout.key)
}

impl Funding {
    pub fn retired_key(&self, hub: Name) -> Option<PublicKey> {
        self.hubs.get(&hub)?.progress.retired_key
    }

    pub fn retired_as(&self, key: PublicKey) -> Option<Name> {
        self.hubs.iter().find(|(_, client)| client.progress.retired_key == Some(key)).map(|(hub, _)| *hub)
    }

    /// Whether the hub may be retired.
    pub fn check_lost(
        &self,
        hub: Name,
        payouts: Option<LostPayouts>,
        paid: &[String],
    ) -> Result<(), Refusal> {
        let Some(client) = self.hubs.get(&hub) else { return Ok(()) };
        let pending = client.accounts.values().flat_map(|account| account.outbox.undecided());
        let mut undecided: BTreeMap<_, _> = pending.map(|payout| (name_of(payout), payout)).collect();
        let unknown = paid.iter().find(|name| !undecided.contains_key(*name));
        paid.iter().for_each(|name| _ = undecided.remove(name));
        let cause = if client.is_up() {
            format!("hub {hub} is up, and only a hub that is lost can be retired")
        } else if let Some(name) = unknown {
            format!("no payout {name:?} waits for hub {hub}: name each as ACCOUNT/KEY")
        } else if !undecided.is_empty() && payouts.is_none() {
            let describe =
                |(name, it): (&String, &&Payout)| format!("{name:?} of {} {}", it.amount, it.method.asset());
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
    ) {
        let client = self.client(hub);
        let paid = BTreeSet::from_iter(paid);
        let state_of = |payout: &Payout| {
            let is_paid = payouts == Some(LostPayouts::Paid) || paid.contains(&name_of(payout));
            if is_paid { PayoutState::Paid } else { PayoutState::Returned("the hub was retired".into()) }
        };
        client.accounts.values_mut().for_each(|account| account.outbox.end_all(cx, parts, state_of));
        client.forget_plans(cx.now.time, parts);
        client.progress.retired_key = client.key;
        Record::Progress(hub, client.progress).append(cx, Urgency::Now);
    }
}
