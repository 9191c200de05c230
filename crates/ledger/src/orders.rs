//! Who may give which order, and what it does.
//!
//! An order on a hold names only the other end, so the caller cannot fund for another payer, nor capture
//! or release for another payee.

use tallow_journal::Context;
use tallow_money::{Method, Name, Round, Total};
use tallow_wire::PublicKey;

use crate::hub::MAX_LAG;
use crate::ledger::Change;
use crate::marks::volume;
use crate::sessions::Haste;
use crate::store::{records, rows};
use crate::{Hold, HoldId, Hub, Line, Movement, MovementKey, Order, Outcome, Posting, Refusal, Trace};

/// The holds that may have one account's money in them at once. An empty hold keeps its counters, and does not count.
pub const MAX_LIVE_HOLDS: usize = 4096;

/// When a movement may be made.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Turn {
    Any,
    After(MovementKey),
    /// It had its turn before a restore.
    Again,
}

/// A movement, with whose it is and under which of its keys.
pub(crate) type Keyed = (PublicKey, MovementKey, Movement);

impl Hub {
    pub(crate) fn batch(
        &mut self,
        cx: &mut Context<'_>,
        caller: PublicKey,
        sequence: u64,
        orders: &[Order],
    ) -> Vec<Outcome> {
        match self.ledger.account(caller) {
            Some(account) if account.sequence >= sequence => {}
            Some(_) => self.write(cx, Change::Sequence(caller, sequence)).expect("the account is open"),
            None => self.guests.note(caller, sequence),
        }
        orders.iter().map(|order| self.order(cx, caller, order)).collect()
    }

    fn order(&mut self, cx: &mut Context<'_>, caller: PublicKey, order: &Order) -> Outcome {
        let none = Hold::default();
        let (payer, payee, asset, to) = match *order {
            Order::Fund { .. } if !self.may_fund(caller) => return Err(Refusal::NotAllowed),
            Order::Fund { payee, asset, total } => (caller, payee, asset, Hold { funded: total, ..none }),
            Order::Capture { payer, asset, total } => {
                (payer, caller, asset, Hold { captured: total, ..none })
            }
            Order::Release { payer, asset, total } => {
                (payer, caller, asset, Hold { released: total, ..none })
            }
            Order::Move { key, movement } => return self.move_once(cx, Turn::Any, (caller, key, movement)),
            Order::MoveAgain { key, movement } => return self.move_again(cx, (caller, key, movement)),
            Order::MoveAfter { earlier, key, movement } => {
                return self.move_once(cx, Turn::After(earlier), (caller, key, movement));
            }
        };
        self.raise_hold(cx, HoldId { payer, payee, asset }, to)
    }

    /// Its payer may take a lasting refusal to mean that it was never made, so there is none while the operator may yet
    /// bring back what it needs.
    fn move_again(&mut self, cx: &mut Context<'_>, (caller, key, movement): Keyed) -> Outcome {
        let outcome = self.as_repeat(cx, |hub, cx| hub.move_once(cx, Turn::Again, (caller, key, movement)));
        let is_lasting = outcome.is_err_and(|it| !it.is_temporary() && it != Refusal::KeyReused);
        if !is_lasting || caller == self.settings.operator {
            return outcome;
        }
        let payee = self.posting(caller, movement).ok().and_then(|posting| posting.to);
        if cx.journal.is_restoring() || payee.is_some_and(|payee| self.has_lost_account_of(payee)) {
            return Err(Refusal::restoring());
        }
        if self.arrears.note_refused(caller, key) { outcome } else { Err(Refusal::restoring()) }
    }

    pub(crate) fn has_most_holds(&self, payer: PublicKey) -> bool {
        self.ledger.account(payer).is_some_and(|payer| payer.live_holds >= MAX_LIVE_HOLDS)
    }

    pub(crate) fn raise_hold(&mut self, cx: &mut Context<'_>, id: HoldId, to: Hold) -> Outcome {
        let old = self.ledger.hold(&id);
        let captured = to.captured.saturating_sub(old.captured);
        let moved =
            captured + to.funded.saturating_sub(old.funded) + to.released.saturating_sub(old.released);
        if moved == Total::ZERO {
            return Ok(moved);
        }
        self.check_amount(id.asset, moved)?;
        if self.has_most_holds(id.payer) && to.funded > old.funded && old.locked() == Total::ZERO {
            return Err(Refusal::TooManyHolds);
        }
        self.write(cx, Change::Hold(id, to))?;
        // Funding and releasing change a lane's credit. A capture changes nothing that the payer acts on.
        let haste = if captured == Total::ZERO { Haste::Now } else { Haste::Lazy };
        self.sessions.tell(cx.now.time, id.payer, id.asset, Some(id), haste);
        self.sessions.tell(cx.now.time, id.payee, id.asset, Some(id), haste);
        Ok(moved)
    }

    pub(crate) fn move_once(
        &mut self,
        cx: &mut Context<'_>,
        turn: Turn,
        (caller, key, movement): Keyed,
    ) -> Outcome {
        if let Some(done) = self.done(cx.journal, caller, key) {
            return if done.is_of(movement) { Ok(done.moved) } else { Err(Refusal::KeyReused) };
        }
        if matches!(turn, Turn::After(earlier) if self.done(cx.journal, caller, earlier).is_none()) {
            return Err(Refusal::OutOfTurn);
        }
        let Posting { from, to, asset, amount } = self.posting(caller, movement)?;
        self.check_amount(asset, amount)?;
        // A restored balance may have been withdrawn already, so what has been handed out is booked before any more is.
        let is_handed_out = turn == Turn::Again
            || (caller == self.settings.operator
                && matches!(movement, Movement::Withdraw { .. })
                && Self::corrects_a_loss(cx, key));
        if to.is_none() && !is_handed_out && cx.journal.is_restoring() {
            return Err(Refusal::restoring());
        }
        // What will be refused anyway takes none of the payee's room.
        let is_payable = |from| (Total(1)..=self.ledger.balance(from, asset).available).contains(&amount);
        if !self.has_room_for(cx, caller, to.filter(|_| from.is_none_or(is_payable))) {
            return Err(Refusal::Busy);
        }
        self.make(cx, (caller, key, movement))
    }

    /// For a movement whose key is new, and whose turn has come.
    pub(crate) fn make(&mut self, cx: &mut Context<'_>, (caller, key, movement): Keyed) -> Outcome {
        let posting = self.posting(caller, movement)?;
        let line = Line::new(cx.now.wall, key, posting);
        match movement {
            // It is remembered all the same, or its repeat would take what arrives meanwhile.
            Movement::Sweep { .. } if posting.amount == Total::ZERO => {}
            _ if posting.amount == Total::ZERO && posting.from.is_some() => return Err(Refusal::Zero),
            Movement::Withdraw { .. } | Movement::Sweep { .. } => self.post(cx, line)?,
            Movement::Refund { line: number, .. } => self.refund(cx, line, number)?,
            _ if !self.fits_a_method(posting.asset) => return Err(Refusal::NameTooLong),
            Movement::Deposit { .. } => self.post(cx, line)?,
            Movement::Transfer { memo, .. } => self.post(cx, Line { memo, ..line })?,
            Movement::TracedTransfer { memo, .. } => {
                self.post(cx, Line { memo: Some(memo), trace: Some(Trace::Wanted), ..line })?;
            }
        }
        match (caller == self.settings.operator, posting) {
            (_, Posting { from: Some(_), amount: Total::ZERO, .. }) => {}
            (true, _) => self.show_reference(cx, key, posting),
            (false, Posting { to: None, .. }) => self.list_withdrawal(cx, (caller, key), posting, None),
            (false, _) => {}
        }
        rows::keep_movement(cx, caller, key, movement, posting.amount);
        self.arrears.strike(caller, key);
        Ok(posting.amount)
    }

    /// Members' movements give way before the disk is so far behind that top-ups would be refused too, and before
    /// the payee has more to read than it can keep up with.
    pub(crate) fn has_room_for(
        &mut self,
        cx: &Context<'_>,
        caller: PublicKey,
        payee: Option<PublicKey>,
    ) -> bool {
        let (now, payee) = (cx.now.time, payee.filter(|payee| self.ledger.account(*payee).is_some()));
        caller == self.settings.operator
            || (cx.journal.lag(now) <= MAX_LAG / 2
                && payee.is_none_or(|payee| self.budgets.take_inflow(now, payee)))
            || self.budgets.take_reserve(now, caller)
    }

    pub(crate) fn posting(&self, caller: PublicKey, movement: Movement) -> Result<Posting, Refusal> {
        let operator = caller == self.settings.operator;
        let (allowed, from, to, asset, amount) = match movement {
            Movement::Deposit { account, asset, amount } => (operator, None, Some(account), asset, amount),
            Movement::Transfer { to, asset, amount, .. }
            | Movement::TracedTransfer { to, asset, amount, .. }
            | Movement::Refund { to, asset, amount, .. } => (true, Some(caller), Some(to), asset, amount),
            Movement::Withdraw { account, asset, amount } => {
                (operator || caller == account, Some(account), None, asset, amount)
            }
            Movement::Sweep { account, asset, most, leave } => {
                let spare = self.ledger.balance(account, asset).available.saturating_sub(leave);
                let amount = spare.min(most).round_to(self.decimals(asset)?, Round::Down);
                (operator || caller == account, Some(account), None, asset, amount)
            }
        };
        // The operator's keys are looked up under a former operator too, so that one must add none.
        let is_former_operator = !operator && self.ledger.operators().contains(&caller);
        if allowed && !is_former_operator {
            Ok(Posting { from, to, asset, amount })
        } else {
            Err(Refusal::NotAllowed)
        }
    }

    /// Gives each party the line under its own next number.
    pub(crate) fn post(&mut self, cx: &mut Context<'_>, line: Line) -> Result<(), Refusal> {
        let Posting { from, to, asset, .. } = line.posting;
        self.write(cx, Change::Post(line.posting))?;
        for party in [from, to].into_iter().flatten() {
            let number = self.ledger.account(party).expect("it was just posted to").lines;
            rows::keep_line(cx, party, Line { number, ..line }, self.sessions.marks.height().0);
            // A guest's number shows from now on that the account is a node's.
            if let (1, sequence @ 1..) = (number, self.guests.sequence(party)) {
                self.write(cx, Change::Sequence(party, sequence))?;
            }
            self.sessions.admit(cx, party);
            self.sessions.tell(cx.now.time, party, asset, None, Haste::Now);
        }
        Ok(())
    }

    pub(crate) fn fits_a_method(&self, asset: Name) -> bool {
        self.name.is_none_or(|hub| Method::new(asset.as_str(), hub.as_str()).is_ok())
    }

    fn decimals(&self, asset: Name) -> Result<u8, Refusal> {
        self.settings.assets.get(&asset).copied().ok_or(Refusal::UnknownAsset)
    }

    pub(crate) fn check_amount(&self, asset: Name, amount: Total) -> Result<(), Refusal> {
        let decimals = self.decimals(asset)?;
        if amount.round_to(decimals, Round::Down) == amount {
            Ok(())
        } else {
            Err(Refusal::TooFine { decimals })
        }
    }

    pub(crate) fn write(&mut self, cx: &mut Context<'_>, change: Change) -> Result<(), Refusal> {
        let rise = match change {
            Change::Post(Posting { from, to, .. }) => {
                (u64::from(from.is_some()) + u64::from(to.is_some()), 0)
            }
            Change::Hold(id, to) => {
                (0, volume(self.ledger.hold(&id).merged(to)) - volume(self.ledger.hold(&id)))
            }
            _ => (0, 0),
        };
        if let Change::Post(Posting { asset, .. }) | Change::Hold(HoldId { asset, .. }, _) = change {
            self.record_decimals(cx, asset);
        }
        self.cut_before(cx, &change);
        self.ledger.apply(&change)?;
        self.sessions.marks.raise(rise);
        records::append(cx, change);
        Ok(())
    }
}
