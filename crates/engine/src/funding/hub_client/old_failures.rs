//! Gives customers the failed withdrawals that releases before 7ee4699c booked as the node's own money.
//!
//! The books do not say which release read a line, so all that were read before the upgrade are searched once, from the
//! last page back. Nothing waits for that.

use std::time::Duration;

use tallow_journal::{Context, Urgency};
use tallow_ledger::{Line, PAGE, Reply, Request, Trace};
use tallow_money::Name;
use tallow_wire::{PublicKey, Time};

use super::{BACK_OFF, HubClient};
use crate::accounts::Cause;
use crate::business::HubDeposit;
use crate::funding::connection::Channel;
use crate::funding::outbox::key_of;
use crate::funding::{Parts, Record, own_doubts};
use crate::history::{Activity, Payout, PayoutState};
use crate::store::{Needs, Side};

/// It leaves half of the hub's budget for reading to new lines.
const PACE: Duration = Duration::from_millis(200);
/// The same for the node's own time, between two stretches of its history.
const HISTORY_PACE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Search {
    due: Time,
    step: Step,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Asking,
    /// The page `after` that line has failures, and the history is read for credits that may have made up for them.
    Comparing {
        after: u64,
        failures: Vec<Failure>,
        place: u64,
    },
}

struct Failure {
    line: u64,
    payout: Payout,
    may_be_credited: bool,
}

impl Search {
    pub fn is_asking(&self) -> bool {
        matches!(self.step, Step::Asking)
    }
}

impl Failure {
    /// If the line gives back a withdrawal that the books still have as paid.
    fn on(cx: &mut Context<'_>, hub: Name, line: &Line) -> Option<Self> {
        let Some(Trace::Returns(key)) = line.trace else { return None };
        let fits = |it: &Payout| {
            (it.to, it.method.hub(), it.method.asset(), it.amount)
                == (None, hub, line.posting.asset, line.posting.amount)
        };
        let payout = Payout::find(cx, &key).filter(|it| it.state == PayoutState::Paid && fits(it))?;
        Some(Self { line: line.number, payout, may_be_credited: false })
    }
}

impl HubClient {
    pub(super) fn next_search_at(&self) -> Option<Time> {
        let may_go_on =
            self.progress.unsearched_lines > 0 && self.is_current() && self.may_ask(Channel::Statement);
        may_go_on.then_some(self.old_failures.due)
    }

    pub(super) fn seek_old_failures(
        &mut self,
        cx: &mut Context<'_>,
        account: PublicKey,
        parts: &mut Parts<'_>,
    ) {
        let Step::Comparing { after, failures, place } = &mut self.old_failures.step else {
            let Some(connection) = &mut self.connection else { return };
            let after = self.progress.unsearched_lines.saturating_sub(PAGE as u64);
            self.old_failures.step = Step::Asking;
            return connection.ask(cx, Channel::Statement, Request::Statement { account, after });
        };
        let mut needs = Needs::default();
        failures.iter().for_each(|it| _ = needs.row(cx, key_of(&it.payout)));
        if needs.is_in_store() || !cx.journal.fetch_values(*place) {
            self.old_failures.due = cx.now.time + BACK_OFF;
        } else if let Some((values, next)) = cx.journal.values_after(*place) {
            (*place, self.old_failures.due) = (next, cx.now.time + HISTORY_PACE);
            for value in &values {
                let Ok(Activity::Credit(it)) = Activity::read(value) else { continue };
                for Failure { payout, may_be_credited, .. } in failures.iter_mut() {
                    *may_be_credited |= it.at > payout.at
                        && (it.account, it.method, it.amount)
                            == (payout.account, payout.method, payout.amount);
                }
            }
        } else {
            let (after, failures) = (*after, std::mem::take(failures));
            failures.into_iter().for_each(|failure| self.give_back(cx, parts, failure));
            self.end_old_page(cx, after);
        }
    }

    pub(super) fn on_old_lines(&mut self, cx: &mut Context<'_>, own: PublicKey, after: u64, reply: Reply) {
        self.old_failures = Search { due: cx.now.time + BACK_OFF, step: Step::Idle };
        let Reply::Statement(mut lines) = reply else { return };
        lines.retain(|it| it.posting.from.is_none() && it.number <= self.progress.unsearched_lines);
        if Needs::of_lines(cx, own, &lines).is_in_store() {
            return;
        }
        let failures = Vec::from_iter(lines.iter().filter_map(|line| Failure::on(cx, self.hub, line)));
        if failures.is_empty() {
            self.end_old_page(cx, after);
        } else {
            self.old_failures.step = Step::Comparing { after, failures, place: 0 };
        }
    }

    fn end_old_page(&mut self, cx: &mut Context<'_>, after: u64) {
        self.old_failures = Search { due: cx.now.time + PACE, step: Step::Idle };
        self.progress.unsearched_lines = after;
        Record::Progress(self.hub, self.progress).append(cx, Urgency::Soon);
    }

    fn give_back(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, failure: Failure) {
        let Failure { line, payout, may_be_credited } = failure;
        if may_be_credited && !payout.is_capital() {
            return own_doubts::note_old_failure(cx, parts.accounts, &payout);
        }
        let (sum, deposit) =
            ((payout.method, payout.amount), HubDeposit { line, from: None, rewinds: self.trail.rewinds() });
        self.with_account(payout.method, |account| {
            // That takes it from the hub, as if its line were new.
            if account.outbox.came_back(cx, parts, key_of(&payout), sum, deposit) {
                parts.accounts.post(cx, Side::Equity, Side::Hub, sum, Cause::LostRecords);
            }
            account.reconsider(cx.now.time);
        });
    }
}
