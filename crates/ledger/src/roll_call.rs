//! A hub whose copies may have gone back moves no money until its nodes have had the time to show that.
//!
//! One snapshot puts back all the voters of one machine. If those are most of them, the hub waits for every node.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_journal::Context;
use tallow_wire::{PublicKey, Time, redial_pause};

use crate::Ledger;
use crate::store::rows;

/// For a node that joined after the data was saved, and so is on no list.
const SHORTEST: Duration = Duration::from_millis(1500);
/// Beyond a node's pause: for a call that was made just too early and hangs, and for a crowd's handshakes.
const TO_CONNECT: Duration = Duration::from_secs(4);
const ITS_NODES: &str = "its nodes to show that its data is not old, and takes no orders until then";
const NEVER: Time = Time(u64::MAX);
/// So many of the absent are named.
const NAMED: usize = 3;

#[derive(Default)]
pub(crate) struct RollCall {
    absent: BTreeSet<PublicKey>,
    earliest_end: Time,
    latest_end: Time,
}

impl RollCall {
    /// Only money that has moved since a doubtful start shows that its roll call ended, so no restart cuts one short.
    pub fn begin(cx: &mut Context<'_>, ledger: &Ledger) -> Self {
        let height = ledger.height();
        let (busy, idle) = ledger.runs().split_at(ledger.runs().partition_point(|run| run.from < height));
        let doubt = idle.iter().rfind(|run| run.is_doubtful);
        if doubt.is_none_or(|run| run.accepts_loss) || ledger.accounts().next().is_none() {
            return Self::default();
        }
        // Only nodes number their batches.
        let nodes = || ledger.accounts().filter(|(_, account)| account.sequence > 0);
        let lines = nodes().filter_map(|(key, account)| rows::find_line(cx.journal, *key, account.lines));
        let last_alive = lines.map(|line| line.at).chain(busy.last().map(|run| run.at)).max();
        let pause = redial_pause(cx.now.wall.since(last_alive.unwrap_or_default()));
        Self {
            absent: nodes().map(|(key, _)| *key).collect(),
            earliest_end: cx.now.time + SHORTEST,
            latest_end: if cx.journal.is_on_one_machine() { NEVER } else { cx.now.time + pause + TO_CONNECT },
        }
    }

    pub fn hear(&mut self, node: PublicKey) {
        self.absent.remove(&node);
    }

    /// It reads after "waiting for".
    pub fn waiting_for(&self, now: Time) -> Option<String> {
        let mut what = self.is_open(now).then(|| ITS_NODES.to_string())?;
        if self.latest_end == NEVER && !self.absent.is_empty() {
            let names = Vec::from_iter(self.absent.iter().take(NAMED).map(ToString::to_string)).join(", ");
            let count = self.absent.len();
            what += &format!(
                "; {count} of them have yet to call, such as {names}. Start them, or if no disk was put back, run \
                 `tallow vouch`"
            );
        }
        Some(what)
    }

    pub fn is_open(&self, now: Time) -> bool {
        now < if self.absent.is_empty() { self.earliest_end } else { self.latest_end }
    }
}
