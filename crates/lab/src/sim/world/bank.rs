//! A customer withdraws while its hub goes back, and a clerk keeps the bank's record of what the hub lists.
//!
//! No withdrawal is lost, none is listed a second time without a warning, and no number names two of them.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use tallow_engine::{PayoutState, Request};
use tallow_ledger::office::{self, Withdrawal};
use tallow_ledger::{Movement, Order};
use tallow_money::{Round, Total};
use tallow_wire::PublicKey;

use super::days::{ask, subject_of};
use super::desk::reply;
use super::stage::Stage;
use crate::plan::Process;

const MOST_WITHDRAWALS: u128 = 12;

pub async fn play(stage: Stage) -> Result<()> {
    let is_exposed = |node: &usize| stage.act.put_back.contains(&Process::Hub(stage.plan().home(*node).hub));
    let Some(node) = stage.any_of(&Vec::from_iter(stage.act.nodes.iter().copied().filter(is_exposed))) else {
        return Ok(());
    };
    let ((_, account), home) = (stage.open_account(node, "saver").await?, stage.plan().home(node));
    let (hub, member, method) = (stage.plan().hubs[home.hub].key, stage.plan().nodes[node].key, home.name);
    let amount = stage.of_hold(node, 0.002).round_to(home.decimals, Round::Up);
    let savings = Total(MOST_WITHDRAWALS * amount.0);
    stage.must(node, Request::Credit { account, key: "savings".into(), method, amount: savings }).await?;
    let movement = Movement::Deposit { account: member, asset: method.asset(), amount: savings };
    let deposit = Order::Move { key: stage.bytes(), movement };
    let withdrawal =
        |key: &String| Request::Payout { account, key: key.clone(), method, amount, to: None, memo: None };

    let (mut keys, mut record) = (Vec::new(), BTreeMap::new());
    for key in (0..MOST_WITHDRAWALS).map(|number| format!("cash{number}")).take_while(|_| !stage.is_over()) {
        // The hub may have lost it.
        stage.mesh().order(hub, [deposit]);
        stage.must(node, withdrawal(&key)).await?;
        keys.push(key);
        stage.sleep(stage.millis(&[50, 1_000, 4_000])).await;
        read_list(&stage, (hub, member), &mut record).await?;
    }
    stage.await_healing().await;
    stage.mesh().order(hub, [deposit]);
    for key in &keys {
        let is_listed = async || {
            let is_paid =
                reply!(Payout, stage.must(node, withdrawal(key)).await?).payout.state == PayoutState::Paid;
            let listed = read_list(&stage, (hub, member), &mut record).await?;
            let count = listed.iter().filter(|it| it.key == subject_of(account, key)).count();
            Ok((is_paid && count == 1).then_some(()))
        };
        stage.until(&format!("the hub listed the withdrawal {key} once"), is_listed).await?;
    }
    Ok(())
}

/// `record` has the fingerprint of each of the member's withdrawals that was ever listed, by number.
async fn read_list(
    stage: &Stage,
    (hub, member): (PublicKey, PublicKey),
    record: &mut BTreeMap<u64, String>,
) -> Result<Vec<Withdrawal>> {
    let (mut cursor, mut listed) = (Some(0), Vec::new());
    while let Some(after) = cursor {
        let office::Reply::Withdrawals(page) = ask(stage, hub, office::Request::withdrawals(after)).await?
        else {
            bail!("the hub gave no list of withdrawals");
        };
        listed.extend(page.withdrawals.into_iter().filter(|it| it.member == member));
        cursor = page.next;
    }
    for it in &listed {
        if !record.contains_key(&it.number) && record.values().any(|first| *first == it.fingerprint) {
            ensure!(!it.note.is_empty(), "{it:?} is listed again with no warning");
            stage.count("withdrawals listed again after a restore");
        }
        let first = record.entry(it.number).or_insert_with(|| it.fingerprint.clone());
        ensure!(*first == it.fingerprint, "{it:?} has the number of {first}");
    }
    Ok(listed)
}
