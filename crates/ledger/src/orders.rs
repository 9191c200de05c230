//! Who may give which order, and what it does.
//!
//! An order on a hold names only the other end, so the caller cannot fund for another payer, nor capture
//! or release for another payee.

use tallow_journal::{Context, Urgency};
use tallow_money::{Name, Round, Total};
use tallow_wire::PublicKey;

use crate::history::{self, Done};
use crate::ledger::Change;
use crate::record::Record;
use crate::sessions::Haste;
use crate::{Frame, Hold, HoldId, Hub, Line, Movement, MovementKey, Order, Outcome, Posting, Refusal};

impl Hub {
    pub(crate) fn batch(
        &mut self,
        cx: &mut Context<'_>,
        caller: PublicKey,
        sequence: u64,
        orders: &[Order],
    ) -> Vec<Outcome> {
        if self.ledger.account(caller).is_some_and(|account| account.sequence < sequence) {
            self.write(cx, Change::Sequence(caller, sequence)).expect("the account is open");
        }
        orders.iter().map(|order| self.order(cx, caller, order)).collect()
    }

    fn order(&mut self, cx: &mut Context<'_>, caller: PublicKey, order: &Order) -> Outcome {
        let none = Hold::default();
        let (payer, payee, asset, to) = match *order {
            Order::Fund { payee, asset, total } => (caller, payee, asset, Hold { funded: total, ..none }),
            Order::Capture { payer, asset, total } => {
                (payer, caller, asset, Hold { captured: total, ..none })
            }
            Order::Release { payer, asset, total } => {
                (payer, caller, asset, Hold { released: total, ..none })
            }
            Order::Move { key, movement } => return self.move_once(cx, caller, key, movement),
        };
        self.raise_hold(cx, HoldId { payer, payee, asset }, to)
    }

    fn raise_hold(&mut self, cx: &mut Context<'_>, id: HoldId, to: Hold) -> Outcome {
        let old = self.ledger.hold(&id);
        let captured = to.captured.saturating_sub(old.captured);
        let moved =
            captured + to.funded.saturating_sub(old.funded) + to.released.saturating_sub(old.released);
        if moved == Total::ZERO {
            return Ok(moved);
        }
        self.check_amount(id.asset, moved)?;
        self.write(cx, Change::Hold(id, to))?;
        // Funding and releasing change a lane's credit. A capture changes nothing that the payer acts on.
        let haste = if captured == Total::ZERO { Haste::Now } else { Haste::Lazy };
        self.sessions.tell(cx.now.time, id.payer, id.asset, Some(id), haste);
        self.sessions.tell(cx.now.time, id.payee, id.asset, Some(id), haste);
        Ok(moved)
    }

    fn move_once(
        &mut self,
        cx: &mut Context<'_>,
        caller: PublicKey,
        key: MovementKey,
        movement: Movement,
    ) -> Outcome {
        if let Some(done) = history::find_movement(cx.journal, caller, key) {
            return if done.movement == movement { Ok(done.moved) } else { Err(Refusal::KeyReused) };
        }
        let posting = self.posting(caller, movement)?;
        self.check_amount(posting.asset, posting.amount)?;
        let memo = match movement {
            Movement::Transfer { memo, .. } => memo,
            _ => None,
        };
        match movement {
            // It is remembered all the same, or its repeat would take what arrives meanwhile.
            Movement::Sweep { .. } if posting.amount == Total::ZERO => {}
            _ if posting.amount == Total::ZERO && posting.from.is_some() => return Err(Refusal::Zero),
            _ => self.post(cx, Line { number: 0, at: cx.now.wall, key, posting, memo })?,
        }
        history::keep_movement(cx, caller, key, &Done { movement, moved: posting.amount });
        Ok(posting.amount)
    }

    fn posting(&self, caller: PublicKey, movement: Movement) -> Result<Posting, Refusal> {
        let operator = caller == self.settings.operator;
        let (allowed, from, to, asset, amount) = match movement {
            Movement::Deposit { account, asset, amount } => (operator, None, Some(account), asset, amount),
            Movement::Transfer { to, asset, amount, .. } => (true, Some(caller), Some(to), asset, amount),
            Movement::Withdraw { account, asset, amount } => {
                (operator || caller == account, Some(account), None, asset, amount)
            }
            Movement::Sweep { account, asset, most, leave } => {
                let spare = self.ledger.balance(account, asset).available.saturating_sub(leave);
                let amount = spare.min(most).round_to(self.decimals(asset)?, Round::Down);
                (operator || caller == account, Some(account), None, asset, amount)
            }
        };
        if allowed { Ok(Posting { from, to, asset, amount }) } else { Err(Refusal::NotAllowed) }
    }

    /// Gives each party the line under its own next number.
    fn post(&mut self, cx: &mut Context<'_>, line: Line) -> Result<(), Refusal> {
        let Posting { from, to, asset, .. } = line.posting;
        self.write(cx, Change::Post(line.posting))?;
        for party in [from, to].into_iter().flatten() {
            let number = self.ledger.account(party).expect("it was just posted to").lines;
            history::keep_line(cx, party, &Line { number, ..line });
            self.sessions.tell(cx.now.time, party, asset, None, Haste::Now);
        }
        Ok(())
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

    fn write(&mut self, cx: &mut Context<'_>, change: Change) -> Result<(), Refusal> {
        self.ledger.apply(&change)?;
        cx.journal.append(Urgency::Now, &Record::Change(change).to_bytes());
        Ok(())
    }
}
