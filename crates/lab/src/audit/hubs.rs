//! Hubs are checked against what their operator ordered, since a ledger that only adds up proves little.

use super::{Evidence, Findings, Supply};
use crate::plan::{Plan, Process};

pub fn check(plan: &Plan, evidence: &Evidence, found: &mut Findings) {
    for (&method, supply) in &evidence.supplies {
        let &Supply { deposited, withdrawn, present, ordered, ref misbooked } = supply;
        let wrong = if present + withdrawn != deposited {
            format!("has {present}, after {deposited} in and {withdrawn} out")
        } else if let Some(ordered) = ordered.filter(|ordered| *ordered != deposited) {
            format!("took in {deposited}, and deposits of {ordered} were ordered")
        } else if let Some(&first) = misbooked.first() {
            format!("has wrong balances in {} accounts, such as {}'s", misbooked.len(), Process::Node(first))
        } else {
            continue;
        };
        found.money_created += 1;
        found.violations.push(format!("{}: the hub {wrong}", plan.methods[method].name));
    }
}
