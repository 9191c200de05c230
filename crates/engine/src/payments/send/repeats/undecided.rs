//! Payments to outside receivers that are asked for while a restore may have lost their keys.
//!
//! Each may repeat one that the lost books paid, and its receiver cannot be asked. It neither goes nor fails until the
//! operator says which it is. Some [payments to this node](super::at_home) are listed with them.

use std::ops::Bound::{Excluded, Unbounded};

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_wire::{NodeId, Time};

use crate::accounts::Free;
use crate::business::Id;
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::send::sending::Sending;
use crate::store::{Memo, Repeat, Stage, entry_key};
use crate::types::failure::Failure;
use crate::types::request::{Order, PendingCursor, Refusal, Reply, Ruling, Ticket};

const PAGE: usize = 256;
const UNPAYABLE: &str = "the receiver's URL did not take this payment when it was asked for";

impl Payments {
    pub(crate) fn count_undecided(&self) -> usize {
        self.undecided.len()
    }

    /// Whether a new order to an outside receiver may repeat one that the lost books paid.
    pub(crate) fn may_repeat_outside(&self, cx: &mut Context<'_>, order: &Order) -> bool {
        self.restore.may_pay_twice() || self.is_key_doubted(cx, order)
    }

    pub(super) fn is_key_doubted(&self, cx: &mut Context<'_>, order: &Order) -> bool {
        self.doubt_of(order).is_some_and(|row| Memo::<bool>::new(row).find(cx).is_some())
    }

    /// For a new order that is refused for lack of money. That may be a payroll's which waits for the operator's word,
    /// so the word does not make this key new.
    pub(in crate::payments) fn keep_in_doubt(
        &self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        order: &Order,
    ) -> Result<(), Refusal> {
        let memo = self.doubt_of(order).filter(|_| self.restore.may_pay_twice()).map(Memo::new);
        if let Some(memo) = memo.filter(|it| it.find(cx).is_none()) {
            let rows = &mut host.parts.accounts.free_rows;
            rows.admit(cx.now.time, order.account, Free::Payment)?;
            rows.add(cx.now.time, order.account, Free::Payment);
            memo.write(cx, &true);
        }
        Ok(())
    }

    /// The row that would keep its key in doubt.
    pub(crate) fn doubt_of(&self, order: &Order) -> Option<EntryKey> {
        (self.restore.was_restored() && order.to.address().is_none())
            .then(|| entry_key("doubted key", order.account, &order.key))
    }

    pub(super) fn await_decision(&mut self, cx: &mut Context<'_>, sending: &mut Sending) {
        sending.progress.payment.failure = Some(Failure::undecided());
        sending.outside().stage = Stage::Undecided;
        sending.record(cx);
        self.undecided.insert(sending.cursor());
    }

    pub(crate) fn list_undecided(&self, after: Option<PendingCursor>) -> Reply {
        let mut places = self.undecided.range((after.map_or(Unbounded, Excluded), Unbounded));
        let page = Vec::from_iter(places.by_ref().take(PAGE));
        let next = places.next().and(page.last()).map(|last| **last);
        Reply::Pending(page.iter().map(|place| self.sending[&place.2].progress.shown()).collect(), next)
    }

    /// `None` if the payment will answer.
    pub(crate) fn decide(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        id: Id,
        ruling: Ruling,
    ) -> Result<Option<Reply>, Refusal> {
        let waits =
            |it: &Sending| it.is_undecided() || ruling != Ruling::Send && it.awaits_word_on_lost_books();
        let Some(sending) = self.sending.get_mut(&id.bytes).filter(|it| waits(it)) else {
            return Err(Refusal::NotFound(format!("no payment {id} waits for a decision")));
        };
        let Order { account, key, .. } = sending.progress.payment.order.clone();
        let is_outside = sending.progress.outside.is_some();
        if is_outside && sending.is_made_again_by_charge(self.secrets.home) && cx.journal.is_restoring() {
            return Err(Refusal::Invalid(
                "it goes to this node, and is decided after `tallow restore --finish`".into(),
            ));
        }
        if let Ruling::Charge(paid) = ruling
            && sending.awaits_decision_at(self.secrets.home)
        {
            sending.progress.lost_swap(paid)?;
            sending.let_pay(host);
            // The operator's word is that a cancellation came too late.
            (sending.progress.repeat, sending.progress.payment.cancelled) = (Repeat::Undecided, false);
            self.restore.note_found_exit(cx);
        }
        if sending.progress.is_undecided_at_home() {
            self.decide_at_home(cx, (id.bytes, ticket), ruling)?;
            return (ruling == Ruling::Send).then(|| self.find(cx, account, &key)).transpose();
        }
        if let Ruling::Charge(paid) = ruling {
            return self.charge_lost(cx, host, id.bytes, paid).map(Some);
        }
        if cx.journal.is_restoring() {
            return Err(Refusal::Invalid("nothing leaves Tallow before `tallow restore --finish`".into()));
        }
        self.undecided.remove(&sending.cursor());
        sending.let_pay(host);
        if !sending.progress.sends_no_more() {
            // It has not been tried yet.
            sending.restart_clock(cx);
            if !sending.outside().details.is_payable() {
                sending.set_back_unlogged(
                    cx.now.time,
                    None,
                    &Rejection::new(Code::F02_UNREACHABLE, UNPAYABLE),
                );
                sending.give_up(cx.now.time);
            }
        }
        (sending.taken_at, sending.taken_on) = (cx.now.time, cx.now.wall);
        sending.record(cx);
        self.wake(cx.now.time, id.bytes);
        self.find(cx, account, &key).map(Some)
    }

    /// Whether the operator's charge of this payment is a word on what the lost books had paid.
    pub(in crate::payments) fn is_charge_a_ruling(&self, sending: &Sending) -> bool {
        sending.is_made_again_by_charge(self.secrets.home) || sending.awaits_word_on_lost_books()
    }

    /// For one that is being abandoned. No timer of its own would end it.
    pub(in crate::payments) fn wake_if_undecided(&mut self, now: Time, key: EntryKey) {
        if self.sending[&key].progress.is_undecided_at_home() {
            self.wake(now, key);
        }
    }

    /// An outside one that is abandoned instead has all of its amount in doubt, unless its receipt was lost too.
    pub(in crate::payments) fn doubt_if_undecided(&mut self, sending: &mut Sending) {
        if sending.awaits_decision_at(self.secrets.home) {
            sending.outside().stage = Stage::Paying;
        }
        if self.undecided.remove(&sending.cursor()) && sending.awaits_word_on_lost_books() {
            sending.progress.doubt_all();
        }
    }
}

impl Sending {
    pub(in crate::payments) fn is_undecided(&self) -> bool {
        self.awaits_decision() || self.progress.is_undecided_at_home()
    }

    /// Its receipt was lost with it, so a charge alone would reach nobody.
    pub(in crate::payments) fn is_made_again_by_charge(&self, home: NodeId) -> bool {
        self.progress.is_undecided_at_home() || self.awaits_decision_at(home)
    }

    /// Whether it goes to one of this node's own pointers, and was listed when it was asked for.
    fn awaits_decision_at(&self, home: NodeId) -> bool {
        self.awaits_decision() && self.progress.is_to_own_pointer(home)
    }

    fn awaits_decision(&self) -> bool {
        self.progress.outside.as_ref().is_some_and(|outside| outside.stage == Stage::Undecided)
    }

    /// For an outside payment. The routes may have changed while it waited.
    fn let_pay(&mut self, host: &Host<'_>) {
        let (account, outside) = (self.progress.payment.order.account, self.outside());
        let exit = host.switch.exit_for(&host.parts, account, &outside.details.destination);
        (outside.stage, outside.exit) = (Stage::Paying, exit.unwrap_or(outside.exit));
    }

    pub(in crate::payments) fn cursor(&self) -> PendingCursor {
        PendingCursor(self.progress.payment.order.account, self.progress.payment.at, self.key)
    }
}

impl Order {
    /// What [`Request::Decide`](crate::Request::Decide) calls it. Unlike its key, it is safe in a shell or a spreadsheet.
    pub fn decision_id(&self) -> Id {
        Id { bytes: self.entry_key() }
    }
}
