//! A hub whose copies may have gone back moves no money until its nodes have had the time to show that.
//!
//! One snapshot puts back all the voters of one machine. If those are most of them, the hub waits for every node.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_journal::Context;
use tallow_money::Total;
use tallow_wire::{PublicKey, Time, redial_pause};

use crate::ledger::Change;
use crate::store::rows;
use crate::{Hub, Ledger};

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
    /// The nodes have yet to be told of its end.
    is_called: bool,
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
            absent: nodes().map(|(key, _)| *key).filter(|key| !ledger.off_roll.contains(key)).collect(),
            is_called: true,
            earliest_end: cx.now.time + SHORTEST,
            latest_end: if cx.journal.is_on_one_machine() { NEVER } else { cx.now.time + pause + TO_CONNECT },
        }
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
        now < self.end()
    }

    fn end(&self) -> Time {
        if self.absent.is_empty() { self.earliest_end } else { self.latest_end }
    }

    pub fn deadline(&self) -> Option<Time> {
        Some(self.end()).filter(|end| self.is_called && *end != NEVER)
    }
}

impl Hub {
    pub(crate) fn hear(&mut self, cx: &mut Context<'_>, node: PublicKey) {
        self.roll_call.absent.remove(&node);
        if self.ledger.off_roll.contains(&node) {
            self.write(cx, Change::OnRoll(node, true)).expect("it moves no money");
        }
    }

    pub(crate) fn end_roll_call_if_due(&mut self, cx: &mut Context<'_>) {
        if self.roll_call.deadline().is_some_and(|end| end <= cx.now.time) {
            self.roll_call = RollCall::default();
            if self.ledger.lost_run().is_none() {
                self.sessions.announce_proof(cx);
            }
        }
    }

    /// The operator says that the data is the latest. Only that shows an empty account to be one: a snapshot may be older
    /// than its money. Returns whether the hub was waiting.
    pub(crate) fn take_word(&mut self, cx: &mut Context<'_>) -> bool {
        let was_open = self.roll_call.is_open(cx.now.time);
        for node in std::mem::take(&mut self.roll_call.absent) {
            if was_open && self.ledger.lost_run().is_none() && self.has_nothing(node) {
                self.write(cx, Change::OnRoll(node, false)).expect("it moves no money");
            }
        }
        self.roll_call.earliest_end = cx.now.time;
        was_open
    }

    /// No roll call waits for this member, until it calls again.
    pub fn strike_off(&mut self, cx: &mut Context<'_>, member: PublicKey) -> Result<(), &'static str> {
        self.ledger.account(member).ok_or("no member has that key")?;
        if self.sessions.is_connected(member) {
            return Err("that member is connected");
        }
        self.roll_call.absent.remove(&member);
        self.write(cx, Change::OnRoll(member, false)).expect("it moves no money");
        Ok(())
    }

    /// A hold whose lane has closed may keep a unit, of which each end is owed a part.
    fn has_nothing(&self, member: PublicKey) -> bool {
        let unit =
            |asset| self.settings.assets.get(&asset).map_or(Total::ZERO, |decimals| Total::unit(*decimals));
        self.ledger.balances_after(Some(member), None).all(|(_, balance)| balance.available == Total::ZERO)
            && self.ledger.holds_after(Some(member), None).all(|(id, hold)| hold.locked() <= unit(id.asset))
    }
}
