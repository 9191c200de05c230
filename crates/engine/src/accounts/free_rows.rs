//! Bounds how fast a customer can grow the history with requests that cost it nothing.
//!
//! Whether a payment will fail is known only later, so no request is charged in advance. An account that has too many
//! such rows is given new ones slowly, and each request that does move money lets in many more. So after an outage an
//! honest sender is back at its rate within a few round trips.

use std::time::Duration;

use foldhash::HashMap;
use tallow_money::Name;
use tallow_wire::{Budget, Time};

use crate::containers::allowance::Allowance;
use crate::types::refusal::Refusal;

/// The new requests of an account that is over its limit.
const TRICKLE: Budget = Budget::new(1, 64);
/// The rows that one payment makes up for. Dust makes up only for its own.
const FORGIVEN: u32 = 100;
const MAX_EARNED: u32 = 65_536;
const SWEEP: Duration = Duration::from_secs(60);

/// Each is limited apart, so that an outage of one leaves the others alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Free {
    /// One that failed or only moved money in a circle, or the key of a file.
    Payment,
    /// One that was returned.
    Payout,
    /// Any, until money comes in.
    Invoice,
}

#[derive(Debug, Default)]
pub(crate) struct FreeRows {
    debts: HashMap<(Name, Free), Debt>,
    swept_at: Time,
}

#[derive(Debug)]
struct Debt {
    /// One row is forgiven each second, until then.
    clear_at: Time,
    allowance: Allowance,
}

impl Free {
    fn limit(self) -> (u64, &'static str) {
        match self {
            Self::Payment => (4_096, "too many of the account's payments have failed or moved nothing"),
            Self::Payout => (4_096, "too many of the account's payouts have been returned"),
            Self::Invoice => (100_000, "the account has opened too many invoices for what it has received"),
        }
    }
}

impl FreeRows {
    /// Call it last, for a request under a new key.
    pub fn admit(&mut self, now: Time, account: Name, kind: Free) -> Result<(), Refusal> {
        let Some(debt) = self.debts.get_mut(&(account, kind)) else { return Ok(()) };
        let (most, cause) = kind.limit();
        let is_admitted = debt.clear_at.since(now).as_secs() < most || debt.allowance.take(now);
        is_admitted.then_some(()).ok_or(Refusal::Busy(cause))
    }

    pub fn add(&mut self, now: Time, account: Name, kind: Free) {
        if now >= self.swept_at + SWEEP {
            self.debts.retain(|_, debt| now < debt.clear_at);
            self.swept_at = now;
        }
        let new = Debt { clear_at: now, allowance: Allowance::new(TRICKLE, 1, MAX_EARNED) };
        let debt = self.debts.entry((account, kind)).or_insert(new);
        debt.clear_at = debt.clear_at.max(now) + Duration::from_secs(1);
    }

    /// Money has moved.
    pub fn forgive(&mut self, now: Time, account: Name, kind: Free, is_dust: bool) {
        let Some(debt) = self.debts.get_mut(&(account, kind)) else { return };
        let rows = if is_dust { 1 } else { FORGIVEN };
        debt.clear_at = debt.clear_at - Duration::from_secs(rows.into());
        debt.allowance.earn(rows);
        if debt.clear_at <= now {
            self.debts.remove(&(account, kind));
        }
    }
}
