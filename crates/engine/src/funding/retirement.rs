//! Funding's side of retiring a hub: the payouts that it will never answer.

use tallow_journal::{Context, Urgency};
use tallow_money::Name;
use tallow_wire::PublicKey;

use super::{Funding, Parts, Record};
use crate::business::LostPayouts;
use crate::history::PayoutState;
use crate::request::Refusal;

impl Funding {
    pub fn retired_key(&self, hub: Name) -> Option<PublicKey> {
        self.hubs.get(&hub)?.progress.retired_key
    }

    /// Whether the hub may be retired.
    pub fn check_lost(&self, hub: Name, payouts: Option<LostPayouts>) -> Result<(), Refusal> {
        let Some(client) = self.hubs.get(&hub) else { return Ok(()) };
        let pending: usize = client.accounts.values().map(|account| account.outbox.len()).sum();
        let cause = if client.is_up() {
            format!("hub {hub} is up, and only a hub that is lost can be retired")
        } else if pending > 0 && payouts.is_none() {
            format!(
                "hub {hub} has not answered {pending} of the node's payouts, and may have paid them: \
                 say whether they count as `paid` or `returned`"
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
    ) {
        let client = self.client(hub);
        let state = match payouts {
            Some(LostPayouts::Paid) => PayoutState::Paid,
            _ => PayoutState::Returned("the hub was retired".into()),
        };
        client.accounts.values_mut().for_each(|account| account.outbox.end_all(cx, parts, &state));
        client.forget_plans(cx.now.time, parts);
        client.progress.retired_key = client.key;
        Record::Progress(hub, client.progress).append(cx, Urgency::Now);
    }
}
