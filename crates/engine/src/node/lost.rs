//! An account's packets that were fulfilled after it had been told that they failed. Only the operator can judge whether
//! it had the benefit of them, and settles the sum.

use tallow_journal::Context;
use tallow_money::{Method, Name, Total};

use super::Node;
use crate::store::{Memo, entry_key};
use crate::types::request::{Refusal, check_key};

impl Node {
    /// Either way the amount is no longer reserved. The lane's loss stays, until that is written off too.
    pub(super) fn settle_lost(
        &mut self,
        cx: &mut Context<'_>,
        key: String,
        (account, method): (Name, Method),
        (amount, charges): (Total, bool),
    ) -> Result<(), Refusal> {
        check_key(&key)?;
        let (memo, terms) = (Memo::new(entry_key("lost", account, &key)), (method, (amount, charges)));
        if let Some(first) = memo.find(cx) {
            return if terms == first { Ok(()) } else { Err(Refusal::KeyReused(key)) };
        }
        let lost = self.switch.claims.lost((account, method));
        if amount == Total::ZERO || amount > lost {
            let cause = format!(
                "account {account} has {lost} {method} of lost packets to settle: give an amount above zero, and no more"
            );
            return Err(Refusal::Invalid(cause));
        }
        if charges {
            self.switch.claims.charge_lost(
                cx,
                (&mut self.accounts, &mut self.books),
                (account, method),
                amount,
            );
        } else {
            self.switch.claims.set_lost(cx, &mut self.accounts, (account, method), lost - amount);
        }
        memo.write(cx, &terms);
        Ok(())
    }
}
