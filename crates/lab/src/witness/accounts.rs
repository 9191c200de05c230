//! What a node may hold against its customers, and stake on second copies. The wire does not show whose a flight is.

use std::collections::BTreeMap;

use tallow_engine::frame::BundleId;
use tallow_engine::{CopyLimit, OwnFlight};
use tallow_money::{Method, Name, Total};

#[derive(Default)]
pub struct Accounts {
    /// Those whose Fulfills may have come too late to count.
    pub(super) late: Sent,
    /// Those that had no answer when their lanes were closed.
    pub(super) cut_off: Sent,
    /// By asset: what copies had cost or put at risk, when the node was last looked at.
    staked: Option<BTreeMap<Name, Total>>,
    /// How often that has grown to more than the limit then in force.
    pub copies_over_limit: u32,
}

type Sent = BTreeMap<BundleId, OwnFlight>;

impl Accounts {
    /// The most that a balance may show as `lost`, and as `unanswered`.
    pub fn most_held(&self, account: Name, method: Method) -> [Total; 2] {
        [&self.late, &self.cut_off].map(|flights| {
            flights.values().filter(|it| it.balance == (account, method)).map(|it| it.taken).sum()
        })
    }

    /// A start may bring back stakes that had ended.
    pub(super) fn restart(&mut self) {
        self.staked = None;
    }

    pub(super) fn watch_copies(&mut self, limits: &[CopyLimit]) {
        let stake = |it: &CopyLimit| it.lost + it.at_risk;
        if let Some(before) = self.staked.replace(limits.iter().map(|it| (it.asset, stake(it))).collect()) {
            let most = |it: &CopyLimit| it.limit.max(before.get(&it.asset).copied().unwrap_or_default());
            self.copies_over_limit += u32::from(limits.iter().any(|it| stake(it) > most(it)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stake_may_stay_over_a_lowered_limit_but_not_grow() {
        let (mut accounts, asset) = (Accounts::default(), "USD".parse().unwrap());
        let breaches = [(100, 0), (100, 60), (50, 60), (50, 61)].map(|(limit, at_risk)| {
            let (limit, at_risk) = (Total(limit), Total(at_risk));
            accounts.watch_copies(&[CopyLimit { asset, limit, lost: Total::ZERO, at_risk }]);
            accounts.copies_over_limit
        });
        assert_eq!(breaches, [0, 0, 0, 1]);
    }
}
