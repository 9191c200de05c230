//! How long payouts wait, from the customers' requests and their wallets' statements at the hubs.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_ledger::Line;
use tallow_money::Total;
use tallow_wire::WallTime;

/// One customer's payouts, each with its time on the run's clock. The two halves may come from two machines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Payouts {
    /// Those that its node confirmed, by when they were asked for.
    confirmed: Vec<(Duration, Total)>,
    statement: Option<Statement>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Statement {
    arrivals: Vec<(Duration, Total)>,
    read_at: Duration,
}

impl Payouts {
    pub fn confirm(&mut self, asked_at: Duration, amount: Total) {
        self.confirmed.push((asked_at, amount));
    }

    /// `epoch` is the wall time at which the run's clock started.
    pub fn add_statement(&mut self, lines: &[Line], epoch: WallTime, read_at: Duration) {
        let arrivals = lines.iter().map(|line| (line.at.since(epoch), line.posting.amount)).collect();
        self.statement = Some(Statement { arrivals, read_at });
    }

    pub fn merge(&mut self, other: Self) {
        self.confirmed.extend(other.confirmed);
        self.statement = self.statement.take().or(other.statement);
    }

    pub fn confirmed(&self) -> Total {
        self.confirmed.iter().map(|&(_, amount)| amount).sum()
    }

    /// Each payout takes the first line of its own amount, so small ones that pass a large one do not hide its wait.
    pub fn longest_wait(&self) -> Option<Duration> {
        let Statement { mut arrivals, read_at } = self.statement.clone()?;
        let wait = |&(asked_at, amount): &(Duration, Total)| {
            let line = arrivals.iter().position(|&(_, arrived)| arrived == amount);
            line.map_or(read_at, |line| arrivals.remove(line).0).saturating_sub(asked_at)
        };
        self.confirmed.iter().map(wait).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payout_waits_for_its_own_line_or_until_the_statement_is_read() {
        let timed = |list: &[(u64, u128)]| {
            Vec::from_iter(list.iter().map(|&(s, amount)| (Duration::from_secs(s), Total(amount))))
        };
        let longest_s = |arrivals| {
            let statement = Statement { arrivals: timed(arrivals), read_at: Duration::from_secs(60) };
            let payouts = Payouts { confirmed: timed(&[(1, 9), (2, 5), (3, 5)]), statement: Some(statement) };
            payouts.longest_wait().unwrap().as_secs()
        };
        assert_eq!(longest_s(&[(2, 5), (3, 5), (20, 9)]), 19);
        assert_eq!(longest_s(&[(1, 9), (2, 5)]), 57);
    }
}
