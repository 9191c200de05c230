//! A clerk credits an account under a policy, and an approver decides, while the node crashes. Nothing beyond the allowance
//! is credited without an approval, and each approval credits once. Then [several requests wait together](keys).

mod keys;

use anyhow::{Result, bail, ensure};
use tallow_engine::business::Role as ApiRole;
use tallow_engine::{Refusal, Request};
use tallow_money::Total;
use tallow_oversight::{self as oversight, ApprovalState, Caller, NamedToken, Policy, Role, Roles};
use tallow_wire::TokenHash;

use super::desk::reply;
use super::stage::Stage;

pub async fn play(stage: Stage) -> Result<()> {
    let Some(node) = stage.any_of(&stage.act.nodes) else { return Ok(()) };
    let (who @ (_, account), method) =
        (stage.open_account(node, "overseen").await?, stage.plan().home(node).name);
    let (clerk, approver) = hire(&stage, node).await?;
    let allowance = Total::unit(2).0 * stage.within(0..8);
    let policy = Policy { credits: [(method.asset(), Total(allowance))].into(), ..Policy::default() };
    stage.must(node, oversee(clerk, oversight::Request::SetPolicy(Some(policy)))).await?;

    let (mut alone, mut credited, began) = (Total::ZERO, Total::ZERO, stage.wall(node));
    for key in (0..12).take_while(|_| !stage.is_over()) {
        stage.sleep(stage.millis(&[0, 3_000])).await;
        let amount = Total(Total::unit(2).0 * stage.within(1..4));
        let credit =
            Request::By(clerk, Request::Credit { account, key: format!("{key}"), method, amount }.into());
        let id = match stage.insist(node, credit.clone()).await? {
            Err(Refusal::Waits(id)) => id,
            answer => {
                answer?;
                (alone, credited) = (alone + amount, credited + amount);
                let is_a_new_day = stage.wall(node).since(began).as_secs() > 24 * 3600;
                ensure!(alone.0 <= allowance || is_a_new_day, "one token has credited {alone}");
                continue;
            }
        };
        let own = stage.insist(node, oversee(clerk, oversight::Request::Approve(id))).await?;
        ensure!(own.is_err(), "the clerk approved its own request");
        let approves = !stage.once_in(3);
        let decision =
            if approves { oversight::Request::Approve(id) } else { oversight::Request::Reject(id) };
        for _ in 0..2 {
            let crash = async {
                if stage.once_in(12) {
                    stage.sleep(stage.millis(&[0, 1, 3])).await;
                    stage.crash(node).await;
                }
            };
            _ = futures_util::future::join(stage.insist(node, oversee(approver, decision.clone())), crash)
                .await
                .0?;
        }
        let shown =
            reply!(Oversight, stage.must(node, oversee(clerk, oversight::Request::Approval(id))).await?);
        let oversight::Reply::Approval(shown) = shown else { bail!("{shown:?} is no approval") };
        match (shown.state, approves) {
            (ApprovalState::Approved, true) => {
                credited += amount;
                stage.must(node, credit).await?;
                stage.count("requests approved");
            }
            (ApprovalState::Rejected, false) => {
                let again = stage.insist(node, credit).await?;
                ensure!(
                    matches!(again, Err(Refusal::Rejected(it)) if it == id),
                    "a rejected credit got {again:?}"
                );
                stage.count("requests turned down");
            }
            (ApprovalState::Expired, _) if shown.ended_at >= Some(shown.expires_at) => {}
            _ => bail!("{decision:?} left {shown:?}"),
        }
        let balance = stage.balance(who).await?.balance;
        ensure!(balance == credited, "after {shown:?} the balance is {balance}, and not {credited}");
    }
    keys::play(&stage, node, clerk, approver).await
}

fn oversee(caller: Caller, request: oversight::Request) -> Request {
    Request::By(caller, Request::Oversight(request).into())
}

fn admin(stage: &Stage) -> Caller {
    Caller::Admin(ApiRole::Admin.hash(stage.name("admin").as_str()))
}

/// Both of them may pay and credit, and both may approve.
async fn hire(stage: &Stage, node: usize) -> Result<(Caller, Caller)> {
    let secret = stage.name("admin").to_string();
    stage.must(node, Request::ResetPolicy).await?;
    stage.must(node, Request::ResetTokens(vec![(ApiRole::Admin, Some(secret))])).await?;
    let admin = admin(stage);
    let hire = async |word| {
        let (name, roles) = (stage.name(word), Roles::of(&[Role::Payments, Role::Accounts, Role::Approver]));
        let token = NamedToken { hash: TokenHash::of(name.as_str()), roles };
        stage
            .must(node, oversee(admin, oversight::Request::SetToken { name, token, is_unseen: true }))
            .await?;
        anyhow::Ok(Caller::Named(name, token.hash))
    };
    Ok((hire("clerk").await?, hire("approver").await?))
}
