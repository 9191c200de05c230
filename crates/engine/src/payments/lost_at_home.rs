//! Payments to this node that the lost books may have made, or ended otherwise.
//!
//! Their receipts were lost with them, so nobody can be asked. Each is stopped, and goes on only by the operator's word.

use std::collections::{BTreeMap, BTreeSet};

use tallow_journal::{Context, EntryKey};
use tallow_money::{Name, Total};

use super::aftermath::Aftermath;
use super::sending::Sending;
use super::{Payments, Progress};
use crate::failure::UNFOUND;
use crate::history::OWN_ACCOUNT;
use crate::order::{Order, Purpose};
use crate::request::{Paid, PendingCursor, Refusal, Ruling};
use crate::store::Repeat;

const MAX_REFUSED: usize = 4_096;

/// Repeats that were refused before the finish. What is forgotten only leaves more rows to the operator.
#[derive(Debug, Default)]
pub(super) struct RefusedRepeats {
    /// The rows to this node, and the account that each pays.
    rows: BTreeMap<EntryKey, Name>,
    /// The outside payments whose accounts lacked the money.
    unfunded: BTreeSet<(Name, EntryKey)>,
}

impl RefusedRepeats {
    pub fn note_row(&mut self, order: &Order, payee: Name) {
        if self.rows.len() < MAX_REFUSED {
            self.rows.insert(order.entry_key(), payee);
        }
    }

    pub fn note_unfunded(&mut self, order: &Order) {
        if self.unfunded.len() < MAX_REFUSED {
            self.unfunded.insert((order.account, order.entry_key()));
        }
    }

    pub fn note_funded(&mut self, order: &Order) {
        self.unfunded.remove(&(order.account, order.entry_key()));
    }

    /// How many outside payments wait for this row's money.
    fn waiting_for(&self, row: &Order, payee: Name) -> usize {
        if self.rows.get(&row.entry_key()) != Some(&payee) {
            return 0;
        }
        self.unfunded.range((payee, EntryKey::default())..).take_while(|it| it.0 == payee).count()
    }
}

impl Payments {
    /// For a new payment that would be sent. A missing exit may be its own retry, unless all that are missing have been
    /// repeated, and lack only its money.
    pub(super) fn hold_if_retry_is_missing(
        &mut self,
        cx: &mut Context<'_>,
        sending: &mut Sending,
        purpose: Purpose,
    ) {
        let (order, aftermath) = (&sending.progress.payment.order, &self.aftermath);
        if !aftermath.may_lack_exits() || aftermath.was_asked_before_finish() || !order.may_be_try(purpose) {
            return;
        }
        let Some(to) = order.to.address().filter(|to| to.node == self.secrets.home) else { return };
        let waiting = self.refused_repeats.waiting_for(order, to.account);
        if waiting == 0 || aftermath.exits.missing() != Some(waiting) {
            sending.only_ask(cx, UNFOUND);
            self.undecided.insert(sending.leave_to_operator(cx));
        }
    }

    /// One that was repeated, and had been paid, is made again. Any other fails, as it would have at another node.
    pub(super) fn decide_at_home(
        &mut self,
        cx: &mut Context<'_>,
        key: EntryKey,
        ruling: Ruling,
    ) -> Result<(), Refusal> {
        let sending = self.sending.get_mut(&key).expect("it is undecided");
        match ruling {
            Ruling::Send => sending.progress.repeat = Repeat::Maybe,
            Ruling::Charge(paid) if paid == Paid::default() => {
                (sending.progress.repeat, sending.progress.is_stopped) = (Repeat::Resumed, false);
                (sending.taken_at, sending.taken_on) = (cx.now.time, cx.now.wall);
                sending.restart_clock(cx);
            }
            Ruling::Charge(_) => {
                let Order { account, key, .. } = &sending.progress.payment.order;
                return Err(Refusal::Invalid(format!(
                    "payment {key:?} of account {account} goes to this node, so its line takes no figures"
                )));
            }
        }
        sending.record(cx);
        self.undecided.remove(&sending.cursor());
        self.wake(cx.now.time, key);
        Ok(())
    }
}

impl Sending {
    /// For one that came with the restore. Pieces that have arrived go back by themselves.
    pub(super) fn await_repeat(&mut self) {
        let has_pieces = self.progress.is_gathered() && self.is_part_paid();
        if !has_pieces && self.progress.payment.order.account.as_str() != OWN_ACCOUNT {
            self.progress.repeat = Repeat::Awaited;
        }
    }

    /// One that nobody repeats fails at the finish.
    pub(super) fn awaits_repeat(&self, aftermath: &Aftermath) -> bool {
        self.progress.waits_as(Repeat::Awaited) && aftermath.is_restoring()
    }

    pub(super) fn leave_to_operator(&mut self, cx: &mut Context<'_>) -> PendingCursor {
        self.progress.repeat = Repeat::Undecided;
        self.record(cx);
        self.cursor()
    }
}

impl Progress {
    pub(super) fn is_undecided_at_home(&self) -> bool {
        self.waits_as(Repeat::Undecided)
    }

    fn waits_as(&self, repeat: Repeat) -> bool {
        self.repeat == repeat
            && !(self.payment.cancelled || self.is_abandoned() || self.remaining() == Total::ZERO)
    }
}
