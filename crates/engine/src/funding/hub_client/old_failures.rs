//! Finds the failed withdrawals that releases before 7ee4699c booked as the node's own money. The operator may have
//! settled one in a way that the books do not show, so each customer's gets a review.
//!
//! The books do not say which release read a line, so all that were read before the upgrade are searched once, from the
//! last page back. Nothing waits for that.

use std::time::Duration;

use tallow_journal::{Context, Urgency};
use tallow_ledger::{Line, PAGE, Reply, Request, Trace};
use tallow_money::Name;
use tallow_wire::{PublicKey, Time};

use super::{BACK_OFF, HubClient};
use crate::business::HubDeposit;
use crate::funding::connection::Channel;
use crate::funding::outbox::key_of;
use crate::funding::{Parts, Record};
use crate::store::{Needs, Question};
use crate::types::history::{Payout, PayoutState};

/// It leaves half of the hub's budget for reading to new lines.
const PACE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Search {
    due: Time,
    pub is_asking: bool,
}

/// The withdrawal that the line gives back, if the books still have it as paid.
fn failed_on(cx: &mut Context<'_>, hub: Name, line: &Line) -> Option<Payout> {
    let Some(Trace::Returns(key)) = line.trace else { return None };
    let fits = |it: &Payout| {
        (it.to, it.method.hub(), it.method.asset(), it.amount)
            == (None, hub, line.posting.asset, line.posting.amount)
    };
    Payout::find(cx, &key).filter(|it| it.state == PayoutState::Paid && fits(it))
}

impl HubClient {
    pub(super) fn next_search_at(&self) -> Option<Time> {
        let may_go_on =
            self.progress.unsearched_lines > 0 && self.is_current() && self.may_ask(Channel::Statement);
        may_go_on.then_some(self.old_failures.due)
    }

    pub(super) fn seek_old_failures(&mut self, cx: &mut Context<'_>, account: PublicKey) {
        let Some(connection) = &mut self.connection else { return };
        let after = self.progress.unsearched_lines.saturating_sub(PAGE as u64);
        self.old_failures.is_asking = true;
        connection.ask(cx, Channel::Statement, Request::Statement { account, after });
    }

    pub(super) fn on_old_lines(
        &mut self,
        cx: &mut Context<'_>,
        after: u64,
        reply: Reply,
        parts: &mut Parts<'_>,
    ) {
        self.old_failures = Search { due: cx.now.time + BACK_OFF, is_asking: false };
        let Reply::Statement(mut lines) = reply else { return };
        lines.retain(|it| it.posting.from.is_none() && it.number <= self.progress.unsearched_lines);
        // Nothing waits behind these lines, so they can wait for a store that has failed.
        let mut needs = Needs::default();
        for line in &lines {
            if let Some(Trace::Returns(key)) = line.trace {
                needs.row(cx, key);
            }
        }
        if needs.is_in_store() {
            return;
        }
        for line in &lines {
            let Some(payout) = failed_on(cx, self.hub, line) else { continue };
            let deposit = HubDeposit { line: line.number, from: None, rewinds: self.trail.rewinds() };
            if payout.is_capital() {
                // The money is where it belongs, and only the row changes.
                self.with_account(payout.method, |account| {
                    account.outbox.came_back(
                        cx,
                        parts,
                        key_of(&payout),
                        (payout.method, payout.amount),
                        deposit,
                    );
                });
            } else {
                Question::Failed(deposit).ask(cx, parts.accounts, &payout);
            }
        }
        (self.old_failures.due, self.progress.unsearched_lines) = (cx.now.time + PACE, after);
        Record::Progress(self.hub, self.progress).append(cx, Urgency::Soon);
    }
}
