//! A customer withdraws, and the hub's operator confirms or fails that and closes the day. A failed withdrawal comes back
//! once, and each day's statement adds up from the last.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use data_encoding::HEXLOWER;
use tallow_engine::{PayoutState, Request};
use tallow_ledger::office::{self, Date, DayStatement, Request as Office};
use tallow_money::{Name, Round, Total};
use tallow_wire::{PublicKey, encode, sha256};

use super::desk::{Who, reply};
use super::stage::Stage;

macro_rules! office {
    ($stage:expr, $hub:expr, $request:expr => $kind:ident) => {
        match ask($stage, $hub, $request).await? {
            office::Reply::$kind(it) => it,
            other => bail!("expected {}, and got {other:?}", stringify!($kind)),
        }
    };
}

pub async fn play(stage: Stage) -> Result<()> {
    let Some(node) = stage.any_of(&stage.act.nodes).filter(|_| stage.act.put_back.is_empty()) else {
        return Ok(());
    };
    let (who, home) = (stage.open_account(node, "banked").await?, stage.plan().home(node));
    let (hub, member) = (stage.plan().hubs[home.hub].key, stage.plan().nodes[node].key);
    let amount = stage.of_hold(node, 0.01).round_to(home.decimals, Round::Up);
    let (mut balance, mut statements) = (Total(3 * amount.0), Vec::<DayStatement>::new());
    stage.fund(who, balance).await?;
    for day in (1..=3).map(|day| Date::constant(1969, 12, day)).take_while(|_| !stage.is_over()) {
        stage.sleep(stage.some_time() / 3).await;
        if withdraw(&stage, who, day.to_string(), amount).await? {
            balance -= amount;
        }
        ensure!(stage.balance(who).await?.balance == balance, "on {day} the balance is not {balance}");
        ask(&stage, hub, Office::Close(day)).await?;
        let statement = read(&stage, (hub, member), day).await?;
        for before in statements.last().into_iter().flat_map(|it| &it.assets) {
            let follows =
                statement.assets.iter().any(|it| (it.asset, it.opening) == (before.asset, before.closing));
            ensure!(follows, "{before:?} is followed by {statement:?}");
        }
        statements.push(statement);
        stage.count("days closed");
    }
    for first in statements {
        ensure!(read(&stage, (hub, member), first.day).await? == first, "{first:?} has changed");
    }
    Ok(())
}

/// Returns whether the money has left for good.
pub(super) async fn withdraw(
    stage: &Stage,
    (node, account): Who,
    key: String,
    amount: Total,
) -> Result<bool> {
    let (home, member) = (stage.plan().home(node), stage.plan().nodes[node].key);
    let (hub, asset) = (stage.plan().hubs[home.hub].key, home.name.asset());
    let subject = subject_of(account, &key);
    let request = Request::Payout { account, key, method: home.name, amount, to: None, memo: None };
    let state = async || anyhow::Ok(reply!(Payout, stage.must(node, request.clone()).await?).payout.state);
    // The operator may decide before the node has heard that the hub took the order.
    let find = async || {
        let mut cursor = Some(0);
        while let Some(after) = cursor {
            let page = office!(stage, hub, Office::withdrawals(after) => Withdrawals);
            if let Some(found) = page.withdrawals.iter().find(|it| it.key == subject) {
                return Ok(Some(found.number));
            }
            cursor = page.next;
        }
        Ok(None)
    };
    state().await?;
    let number = stage.until("the hub listed a withdrawal", &find).await?;
    stage.mesh().instruct(|operator| operator.hand_out(hub, member, asset, amount));

    let is_paid = stage.once_in(2);
    for _ in 0..2 {
        let (reference, reason) = ("wire".into(), "no such account".into());
        ask(
            stage,
            hub,
            if is_paid {
                Office::Confirm { number, reference }
            } else {
                Office::Fail { number, reason, came_back: false }
            },
        )
        .await?;
    }
    if !is_paid {
        stage.mesh().instruct(|operator| operator.take_back(hub, member, asset, amount));
        stage.count("withdrawals failed");
    }
    ensure!(find().await?.is_none(), "withdrawal {number} is still listed");
    let has_ended = async || {
        let state = state().await?;
        Ok(if is_paid { state == PayoutState::Paid } else { matches!(state, PayoutState::Returned(_)) }
            .then_some(is_paid))
    };
    stage.until("the node knew a withdrawal's fate", has_ended).await
}

async fn read(stage: &Stage, (hub, account): (PublicKey, PublicKey), day: Date) -> Result<DayStatement> {
    let mut whole = *office!(stage, hub, Office::DayStatement { account, day, page: 0 } => DayStatement);
    for page in 1..whole.pages() {
        whole.add_page(*office!(stage, hub, Office::DayStatement { account, day, page } => DayStatement));
    }
    whole.verify().map_err(anyhow::Error::msg).map(|()| whole)
}

/// The key under which the hub lists this withdrawal.
pub(super) fn subject_of(account: Name, key: &str) -> String {
    HEXLOWER.encode(&sha256(&encode(&("payout", account, key)))[..16])
}

pub(super) async fn ask(stage: &Stage, hub: PublicKey, request: Office) -> Result<office::Reply> {
    let (answer, mut answered) = futures_channel::oneshot::channel();
    stage.mesh().instruct(|operator| operator.ask(hub, request.clone(), answer));
    // Scripts run only when a timer is due or a process has news, and the operator's answer is neither.
    loop {
        if let Some(answer) = answered.try_recv()? {
            return answer.map_err(|refusal| anyhow::anyhow!("the hub refused {request:?}: {refusal}"));
        }
        stage.sleep(Duration::from_millis(20)).await;
    }
}
