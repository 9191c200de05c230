//! The operator's deposits for nodes' customers, from their booking to their credit or return.

use tallow_journal::Context;
use tallow_money::Total;
use tallow_wire::PublicKey;

use crate::orders::Turn;
use crate::store::office;
use crate::store::rows::{self, Tracked};
use crate::{CustomerDeposit, Fate, Hub, Line, Movement, MovementKey, Posting, Refusal, Trace};

impl Hub {
    pub(crate) fn deposit_for(
        &mut self,
        cx: &mut Context<'_>,
        deposit: CustomerDeposit,
    ) -> Result<Fate, Refusal> {
        let CustomerDeposit { deposit_key, transfer_key, node, customer, asset, amount, .. } = deposit;
        let operator = self.settings.operator;
        let transfer = Movement::TracedTransfer { to: node, asset, amount, memo: customer };
        if let Some(done) = self.done(cx.journal, operator, transfer_key) {
            return done.is_of(transfer).then(|| self.fate(cx, node, transfer_key)).ok_or(Refusal::KeyReused);
        }
        // All that could refuse the transfer refuses the deposit, or is checked before it.
        let is_open = self.ledger.account(node).is_some();
        match amount {
            Total::ZERO => return Err(Refusal::Zero),
            _ if node == operator => return Err(Refusal::SameAccount),
            _ if is_open || deposit.key_is_checked || self.sessions.is_connected(node) => {}
            _ => return Err(Refusal::NoCounterparty),
        }
        self.move_once(
            cx,
            Turn::Any,
            (operator, deposit_key, Movement::Deposit { account: operator, asset, amount }),
        )?;
        if !is_open {
            let opening = Posting { from: None, to: Some(node), asset, amount: Total::ZERO };
            self.post(cx, Line::new(cx.now.wall, transfer_key, opening))?;
        }
        self.move_once(cx, Turn::Any, (operator, transfer_key, transfer))?;
        let line = self.ledger.account(node).expect("it was just paid").lines;
        rows::keep_deposit(cx, node, transfer_key, &Tracked { line, returned: false });
        Ok(self.fate(cx, node, transfer_key))
    }

    fn fate(&self, cx: &mut Context<'_>, node: PublicKey, key: MovementKey) -> Fate {
        match (rows::find_deposit(cx.journal, node, key), self.sessions.report_of(node)) {
            (Some(Tracked { returned: true, .. }), _) => Fate::Returned,
            (None, _) | (_, None) => Fate::Booked,
            (Some(Tracked { line, .. }), Some(report)) if report.read < line => Fate::Unread,
            (Some(Tracked { line, .. }), Some(report)) if report.returning.contains(&line) => Fate::Returning,
            (Some(Tracked { line, .. }), Some(report)) if report.held.contains(&line) => Fate::Held,
            _ => Fate::Credited,
        }
    }

    /// Posts a refund of what came in on the line `number` of its sender's statement.
    pub(crate) fn refund(&mut self, cx: &mut Context<'_>, refund: Line, number: u64) -> Result<(), Refusal> {
        let posting = refund.posting;
        let (node, to) = posting.from.zip(posting.to).expect("a refund is a transfer");
        let came_in = Posting { from: posting.to, to: posting.from, ..posting };
        let deposit = rows::find_line(cx.journal, node, number).filter(|line| line.posting == came_in);
        let traced = deposit.filter(|line| line.trace == Some(Trace::Wanted));
        self.post(cx, Line { trace: traced.map(|line| Trace::Returns(line.key)), ..refund })?;
        if self.ledger.operators().contains(&to) {
            self.post(cx, Line { posting: Posting { from: Some(to), to: None, ..posting }, ..refund })?;
            let reference = traced.and_then(|line| office::reference(line.key).find(cx));
            // A node names a refund after its line, whose number a restore changes.
            let key = deposit.unwrap_or(refund).key;
            self.list_withdrawal(cx, (node, key), posting, Some(reference.unwrap_or_default()));
            traced.inspect(|line| {
                rows::keep_deposit(cx, node, line.key, &Tracked { line: number, returned: true })
            });
        }
        Ok(())
    }
}
