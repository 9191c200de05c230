//! Payments, credits and payouts wait together, and are repeated, corrected, cancelled and decided, through crashes and
//! freezes. Each key has one life, whoever asks, and only an approved one moves money.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tallow_engine::{Order, Refusal, Request, business};
use tallow_money::{Name, Total};
use tallow_oversight::Request::{Approval, Approve, Reject, RevokeToken};
use tallow_oversight::{self as oversight, ApprovalState, Caller};

use super::{admin, oversee};
use crate::sim::world::days::withdraw;
use crate::sim::world::desk::{Who, reply};
use crate::sim::world::stage::Stage;

struct Desk<'a> {
    stage: &'a Stage,
    payer: Who,
    payee: Who,
    approver: Caller,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Payment,
    Credit,
    Payout,
}

pub async fn play(stage: &Stage, node: usize, clerk: Caller, approver: Caller) -> Result<()> {
    let (payer, payee) =
        (stage.open_account(node, "keyed").await?, stage.open_account(node, "landlord").await?);
    let (desk, account) = (Desk { stage, payer, payee, approver }, payer.1);
    let mut all = desk.amount(16);
    stage.fund(payer, all).await?;
    let mut asked = Vec::new();
    for number in 0..4 {
        let (kind, key) =
            (stage.one_of(&[Kind::Payment, Kind::Payment, Kind::Credit, Kind::Payout]), number.to_string());
        match stage.insist(node, Request::By(clerk, desk.request(kind, &key, 1).into())).await? {
            Err(Refusal::Waits(id)) => asked.push((kind, key, id)),
            other => bail!("a {kind:?} beyond the allowance got {other:?}"),
        }
    }
    let freeze = |frozen| business::Request::Freeze { account, frozen }.into();
    let mut renewed = BTreeMap::new();
    for _ in 0..6 {
        let (kind, ref key, id) = asked[stage.within(0..asked.len())];
        let (keeps_cover, wait) = (false, Duration::ZERO);
        let step = match stage.within(0..12) {
            0 => oversee(admin(stage), RevokeToken(clerk.name().expect("a clerk has a name"))),
            1 | 2 => freeze(stage.once_in(2)),
            3 | 4 if kind == Kind::Payment => {
                business::Request::Cancel { account, key: key.clone(), keeps_cover, wait }.into()
            }
            // A payout would leave the mesh, whose money other scripts count.
            5..10 if kind != Kind::Payout => oversee(approver, Approve(id)),
            _ => oversee(approver, Reject(id)),
        };
        // What has ended refuses another decision, and a frozen account an approval.
        _ = stage.insist(node, step).await?;
        if !stage.is_over() && stage.once_in(12) {
            stage.crash(node).await;
        }
        renewed.extend(desk.check_repeats(kind, key, id).await?.map(|count| (id, count)));
    }

    let mut paid = Total::ZERO;
    for (kind, key, id) in asked {
        _ = stage.insist(node, oversee(approver, Reject(id))).await?;
        let approved = (desk.state_of(id).await? == ApprovalState::Approved).then_some(1);
        let Some(amount) = approved.or(renewed.remove(&id)).map(|count| desk.amount(count)) else { continue };
        match kind {
            Kind::Credit => all += amount,
            Kind::Payout => {
                ensure!(approved.is_none(), "nobody approved the payout {key}");
                all -= if withdraw(stage, payer, key, amount).await? { amount } else { Total::ZERO };
            }
            Kind::Payment => {
                let payment = stage.await_end(node, stage.read_payment(node, account, &key).await?).await?;
                (all, paid) = (all - payment.sent, paid + payment.delivered);
            }
        }
    }
    let balances = (stage.balance(payer).await?.balance, stage.balance(payee).await?.balance);
    ensure!(balances == (all, paid), "the approvals leave {all} and {paid}, and not {balances:?}");
    Ok(())
}

impl Desk<'_> {
    /// Even one is beyond the allowance.
    fn amount(&self, count: u128) -> Total {
        Total(Total::unit(self.stage.plan().home(self.payer.0).decimals.min(2)).0 * 8 * count)
    }

    fn request(&self, kind: Kind, key: &str, count: u128) -> Request {
        let ((node, account), key, amount) = (self.payer, key.to_owned(), self.amount(count));
        let (method, to) = (self.stage.plan().home(node).name, self.stage.address(self.payee));
        match kind {
            Kind::Payment => {
                Request::Pay { order: Order::new(account, key, method, to, amount), wait: Duration::ZERO }
            }
            Kind::Credit => Request::Credit { account, key, method, amount },
            Kind::Payout => Request::Payout { account, key, method, amount, to: None, memo: None },
        }
    }

    async fn state_of(&self, id: Name) -> Result<ApprovalState> {
        Ok(self.approval(id).await?.state)
    }

    async fn approval(&self, id: Name) -> Result<Box<oversight::Approval>> {
        match reply!(Oversight, self.stage.must(self.payer.0, oversee(self.approver, Approval(id))).await?) {
            oversight::Reply::Approval(shown) => Ok(shown),
            other => bail!("{other:?} is no approval"),
        }
    }

    /// They come from the account's owner, whom no policy binds. Gives the count of one that was taken as a new request,
    /// since a jump of the clock had just freed its key.
    async fn check_repeats(&self, kind: Kind, key: &str, id: Name) -> Result<Option<u128>> {
        let (state, reused) = (self.state_of(id).await?, Some(Refusal::KeyReused(key.into())));
        let expected = match state {
            ApprovalState::Waiting => [Some(Refusal::Waits(id)), reused],
            ApprovalState::Approved => [None, reused],
            ApprovalState::Rejected => [(); 2].map(|()| Some(Refusal::Rejected(id))),
            // The key is free again, so this would be a new request.
            ApprovalState::Expired | ApprovalState::Stale | ApprovalState::Cancelled => return Ok(None),
        };
        for (count, expected) in (1..).zip(expected) {
            let refusal = self.stage.insist(self.payer.0, self.request(kind, key, count)).await?.err();
            if refusal != expected && state == ApprovalState::Waiting {
                let shown = self.approval(id).await?;
                if shown.state == ApprovalState::Expired && self.stage.wall(self.payer.0) >= shown.expires_at
                {
                    let account = self.stage.must(self.payer.0, Request::Account(self.payer.1)).await?;
                    let frozen = reply!(Account, account).frozen.then_some(Refusal::Frozen(self.payer.1));
                    ensure!(
                        refusal.is_none() || refusal == frozen,
                        "the {kind:?} {key} was free again, and got {refusal:?}"
                    );
                    return Ok(refusal.is_none().then_some(count));
                }
            }
            ensure!(
                refusal == expected,
                "the {kind:?} {key} is {state}, and {count} times as much got {refusal:?}"
            );
        }
        self.stage.count("keys asked for again");
        Ok(None)
    }
}
