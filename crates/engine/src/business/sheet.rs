//! One method's balance sheet, and the watch for balances that nothing backs.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Total, read_optional_sum, read_sum};
use tallow_wire::Time;
use utoipa::ToSchema;

use crate::types::event::Event;

const AUDIT_EVERY: Duration = Duration::from_secs(1);

/// `at_hub + in_holds + uncaptured + unbacked = owed_to_customers + owed_in_payouts + owed_to_peers + equity`, exactly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalanceSheet {
    pub method: Method,
    /// The sum of the balances above zero, closed accounts included.
    #[serde(deserialize_with = "read_sum")]
    pub owed_to_customers: Total,
    /// Payouts, withdrawals and refunds of deposits that the hub has not made yet.
    #[serde(deserialize_with = "read_sum")]
    pub owed_in_payouts: Total,
    /// What peers have earned and then released. The node funds it again.
    #[serde(default, deserialize_with = "read_sum")]
    pub owed_to_peers: Total,
    /// In no hold. Unknown while the hub is down, and so are `equity` and `unbacked`.
    #[serde(default, deserialize_with = "read_optional_sum")]
    pub at_hub: Option<Total>,
    /// Prepaid to peers, and neither spent nor stranded.
    #[serde(deserialize_with = "read_sum")]
    pub in_holds: Total,
    /// Earned from peers, and still in their holds.
    #[serde(deserialize_with = "read_sum")]
    pub uncaptured: Total,
    /// What peers have taken beyond their due, or do not release, and parts of a cent on closed lanes. It backs nothing.
    #[serde(deserialize_with = "read_sum")]
    pub stranded: Total,
    /// What is left when all that is owed has been paid.
    #[serde(default, deserialize_with = "read_optional_sum")]
    pub equity: Option<Total>,
    /// What is owed beyond all that backs it.
    #[serde(default, deserialize_with = "read_optional_sum")]
    pub unbacked: Option<Total>,
    /// The hub has answered every payout that was sent, and the node has read all of its deposits.
    pub reconciled: bool,
}

impl BalanceSheet {
    /// Fills in `equity` and `unbacked` from the rest.
    pub(crate) fn balanced(self) -> Self {
        let owed = self.owed_to_customers + self.owed_in_payouts + self.owed_to_peers;
        let backing = self.at_hub.map(|at_hub| at_hub + self.in_holds + self.uncaptured);
        Self {
            equity: backing.map(|backing| backing.saturating_sub(owed)),
            unbacked: backing.map(|backing| owed.saturating_sub(backing)),
            ..self
        }
    }
}

/// Gives one notice each time that a method's balances stop being backed. It rides on rounds that happen anyway.
#[derive(Debug, Default)]
pub(crate) struct Auditor {
    next: Time,
    is_behind: bool,
    unbacked: BTreeSet<Method>,
}

impl Auditor {
    /// Asked once in each round.
    pub fn is_due(&mut self, now: Time) -> bool {
        self.is_behind = now < self.next;
        !self.is_behind
    }

    /// For a node that must look at its last round even if no other comes.
    pub fn deadline(&self) -> Option<Time> {
        self.is_behind.then_some(self.next)
    }

    pub fn hurry(&mut self) {
        self.next = Time(0);
    }

    pub fn audit(&mut self, now: Time, sheets: &[BalanceSheet], events: &mut Vec<Event>) {
        self.next = now + AUDIT_EVERY;
        for &BalanceSheet { method, unbacked, .. } in sheets.iter().filter(|sheet| sheet.reconciled) {
            match unbacked.filter(|amount| *amount > Total::ZERO) {
                Some(amount) if self.unbacked.insert(method) => {
                    tracing::warn!(%method, %amount, "nothing backs some of the customers' balances");
                    events.push(Event::Unbacked { method, amount });
                }
                Some(_) => {}
                None => _ = self.unbacked.remove(&method),
            }
        }
    }
}
