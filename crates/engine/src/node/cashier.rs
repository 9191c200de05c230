//! Money that enters or leaves a customer's account other than by payment: credits and payouts, once for each key.

use tallow_journal::Context;
use tallow_money::{Method, Name, Total};
use tallow_wire::PublicKey;

use crate::accounts::Cause;
use crate::node::Node;
use crate::store::{Side, entry_key};
use crate::types::history::{Activity, Credit, Payout, PayoutState};
use crate::types::request::{Refusal, Reply, check_key, check_new_key};
use crate::types::view::{CreditView, PayoutView};

impl Node {
    pub(super) fn credit(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        key: String,
        method: Method,
        amount: Total,
    ) -> Result<Reply, Refusal> {
        check_key(&key)?;
        let entry = entry_key("credit", account, &key);
        if let Some(Activity::Credit(first)) = Activity::find(cx, &entry) {
            if (first.method, first.amount) != (method, amount) {
                return Err(Refusal::KeyReused(key));
            }
            let reversed = Activity::find(cx, &entry_key("reversal", account, &key)).is_some();
            return Ok(Reply::Credit(CreditView { credit: first, reversed }));
        }
        check_new_key(&key)?;
        self.check_holdable(account, method)?;
        let terms = self.settings.accounts.get(&account).ok_or_else(|| Refusal::no_account(account))?;
        let credit = Credit { account, key, method, amount, at: cx.now.wall };
        let cause = Cause::Credit(&credit, terms);
        self.accounts.try_post(cx, Side::Equity, Side::Customer(account), (method, amount), cause)?;
        let mark = Credit::since_restore(account);
        if self.payments.restore.was_restored() && mark.find(cx).is_none() {
            mark.write(cx, &true);
        }
        Ok(Reply::Credit(CreditView { credit, reversed: false }))
    }

    /// Money in a misspelt method could never be spent or paid out.
    pub(super) fn check_holdable(&self, account: Name, method: Method) -> Result<(), Refusal> {
        // A home method may have been set while its hub was away, so it is believed only once it has had money.
        let is_believed = method == self.account(account)?.method
            && self.accounts.balance(account, method).credited > Total::ZERO;
        if is_believed || self.funding.decimals_of(method)?.is_some() {
            return Ok(());
        }
        let is_dealt_in = self.books.in_method(method).next().is_some()
            || self.funding.view(&self.books, &self.accounts).iter().any(|at_hub| at_hub.method == method);
        is_dealt_in.then_some(()).ok_or(Refusal::AWAITS_HUB)
    }

    pub(super) fn payout(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        key: String,
        method: Method,
        amount: Total,
        (to, memo): (Option<PublicKey>, Option<Name>),
    ) -> Result<Reply, Refusal> {
        check_key(&key)?;
        let memo = memo.filter(|_| to.is_some());
        let payout =
            Payout { account, key, method, amount, to, memo, at: cx.now.wall, state: PayoutState::Pending };
        if self.funding.known_payout(cx, &payout)?.is_none() {
            self.account(account)?;
        }
        let payout = self.with_funding(cx, |funding, cx, parts| funding.payout(cx, parts, payout))?;
        Ok(Reply::Payout(Box::new(PayoutView { waits_for: self.funding.wait_of(&payout), payout })))
    }
}
