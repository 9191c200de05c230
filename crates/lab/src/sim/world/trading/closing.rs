//! The checks of a business's books, and the end of its day.

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use tallow_engine::{PayoutState, Request, business};
use tallow_money::{Round, Total};

use super::Day;
use super::model::Bill;
use crate::sim::world::desk::{Who, reply};

impl Day<'_> {
    pub(super) async fn check_balances(&self, is_read: impl Fn(&Who) -> bool) -> Result<()> {
        let check = async |who: Who| {
            let shown = self.stage.balance(who).await?;
            let unanswered = shown.overdue + shown.lost + shown.unanswered;
            let expected = [self.model.customers[&who].balance, self.model.held_for(who), unanswered];
            ensure!(
                [shown.balance, shown.held, shown.reserved] == expected,
                "{who:?} has {shown:?}, not {expected:?}"
            );
            Ok(())
        };
        try_join_all(self.model.customers.keys().copied().filter(is_read).map(check)).await.map(drop)
    }

    pub(super) async fn close(&mut self) -> Result<()> {
        self.stage.await_healing().await;
        self.check_books().await?;
        self.get_all_money_out().await?;
        for index in 0..self.answered.len() {
            self.repeat(index).await?;
        }
        self.check_books().await
    }

    async fn check_books(&self) -> Result<()> {
        self.check_balances(|_| true).await?;
        for node in self.nodes {
            let request = business::Request::Reviews { after: None, limit: 1_000 };
            let mut listed = reply!(Reviews, self.stage.must(node, request).await?);
            listed.retain(|it| self.people.contains(&(node, it.account)));
            let expected = Vec::from_iter(self.model.reviews.iter().filter(|it| it.to.0 == node));
            ensure!(listed.len() == expected.len(), "the reviews are {listed:?}, and not {expected:?}");
        }
        for bill @ &Bill { id, owner: (node, account), .. } in &self.model.bills {
            let before = bill.state_at(self.stage.wall(node));
            let invoice =
                reply!(Invoice, self.stage.must(node, business::Request::Invoice { account, id }).await?);
            let states = [before, bill.state_at(self.stage.wall(node))];
            ensure!(states.contains(&invoice.state), "{invoice:?} is not {before:?}");
        }
        Ok(())
    }

    /// Leaves no more than part of a cent in any account, beyond what a next hop has not answered for. If all has been
    /// calm, it leaves no review either.
    async fn get_all_money_out(&mut self) -> Result<()> {
        let stage = self.stage;
        for who in self.people.clone() {
            self.set_closed(who, false).await?;
            self.set_policy(who, false, false, None).await?;
        }
        for index in (0..self.model.reviews.len()).rev() {
            let is_sent = !self.model.reviews[index].tries.is_empty() || stage.once_in(2);
            if is_sent { self.send_back(index).await? } else { self.release(index).await? }
        }
        ensure!(self.model.reviews.is_empty() || !self.must_pass(), "{:?} are left", self.model.reviews);
        for index in (0..self.model.receipts.len()).rev() {
            // After a fault each may take its whole timeout to fail.
            if self.must_pass() || index < 2 || !self.model.receipts[index].tries.is_empty() {
                self.refund(index).await?;
            }
        }
        // A node that is kept short of money cannot pay out.
        if stage.plan().scenario.network.funding < 1.0 {
            return Ok(());
        }
        let pay_out = async |(who @ (node, account), balance): (Who, Total)| {
            let (home, key) = (stage.plan().home(node), stage.plan().nodes[node].key);
            let shown = stage.balance(who).await?;
            let free = balance.saturating_sub(shown.overdue + shown.lost + shown.unanswered);
            let (method, amount) = (home.name, free.round_to(home.decimals, Round::Down));
            let request =
                Request::Payout { account, key: "all".into(), method, amount, to: None, memo: None };
            let is_paid = async || {
                let payout = reply!(Payout, stage.must(node, request.clone()).await?).payout;
                Ok((payout.state == PayoutState::Paid).then_some(()))
            };
            if amount > Total::ZERO {
                stage.until(&format!("{who:?} was paid out"), is_paid).await?;
                let hub = stage.plan().hubs[home.hub].key;
                stage.mesh().instruct(|operator| operator.hand_out(hub, key, method.asset(), amount));
            }
            anyhow::Ok((who, amount))
        };
        let balances = self.model.customers.iter().map(|(who, it)| (*who, it.balance));
        for (who, amount) in try_join_all(balances.map(pay_out)).await? {
            self.model.of(who).balance -= amount;
        }
        Ok(())
    }
}
