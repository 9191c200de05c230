//! A maker's dealer follows its trades, and records hedges while the node crashes.

use std::ops::Range;

use anyhow::{Result, ensure};
use futures_util::future::{join, try_join_all};
use tallow_engine::Request;
use tallow_engine::business::{Income, Request as Business};
use tallow_engine::prices::{HedgeSide, NewHedge, Trade};
use tallow_money::{Signed, Total};
use tallow_wire::WallTime;

use super::desk::reply;
use super::stage::Stage;

const EVER: Range<WallTime> = WallTime(0)..WallTime(u64::MAX);

fn makers(stage: &Stage) -> Vec<usize> {
    Vec::from_iter(stage.act.nodes.iter().copied().filter(|node| !stage.plan().traded(*node).is_empty()))
}

pub async fn play(stage: Stage) -> Result<()> {
    let Some(maker) = stage.any_of(&makers(&stage)) else { return Ok(()) };
    let mut seen = Vec::new();
    while !stage.is_over() {
        stage.sleep(stage.millis(&[30, 700, 3_000, 9_000])).await;
        seen.extend(trades(&stage, maker, seen.len() as u64).await?);
        if stage.once_in(4) {
            hedge_and_undo(&stage, maker).await?;
        }
    }
    ensure!(
        trades(&stage, maker, 0).await?.starts_with(&seen),
        "node{maker} has changed a trade that it had listed"
    );
    Ok(())
}

async fn trades(stage: &Stage, maker: usize, after: u64) -> Result<Vec<Trade>> {
    let last = reply!(LastTrade, stage.must(maker, Business::ListTrades).await?);
    let read = async || Ok(stage.mesh().trades(maker, (after, last), EVER));
    let trades = stage.until("its history could be read", read).await?;
    let is_whole = after <= last && trades.iter().map(|it| it.number).eq(after + 1..=last);
    ensure!(is_whole, "after trade {after} of {last}, node{maker} lists {trades:?}");
    Ok(trades)
}

async fn hedge_and_undo(stage: &Stage, maker: usize) -> Result<()> {
    let view = reply!(Prices, stage.must(maker, Request::Prices).await?);
    let own = view.snapshots.iter().find(|it| it.maker == stage.plan().nodes[maker].id);
    let ladder = own.and_then(|own| own.ladders.iter().find(|it| it.method.asset() != own.unit));
    let Some((asset, price)) = ladder.and_then(|it| Some((it.method.asset(), it.asks.first()?.price))) else {
        return Ok(());
    };
    let hedging = async || {
        let profit = Business::Profit { since: EVER.start, until: EVER.end, unit: None };
        Ok(reply!(Profit, stage.must(maker, profit).await?).hedging)
    };
    for side in [HedgeSide::Buy, HedgeSide::Sell] {
        let (key, amount) = (format!("{side:?} at {:?}", stage.now()), Total::whole(1));
        let new = NewHedge { key, side, amount, asset, price, against: None, settled: false, force: true };
        let (before, request) = (hedging().await?, Business::Hedge(new));
        let crash = async {
            if stage.once_in(4) {
                stage.sleep(stage.millis(&[0, 1, 5])).await;
                stage.crash(maker).await;
            }
        };
        // The script `settings` may end its making for a while, and the calm with that.
        let ask = async || match stage.insist(maker, request.clone()).await? {
            Err(refusal) if !stage.is_calm() && refusal.to_string() == "this node is not a maker" => Ok(None),
            answer => Ok(Some(answer?)),
        };
        let first = reply!(Hedge, join(stage.until("it was a maker again", ask), crash).await.0?);
        let again = reply!(Hedge, stage.until("it was a maker again", ask).await?);
        ensure!(first == again && hedging().await? == before + first.gain, "{first:?} does not count once");
        stage.count("hedges recorded");
    }
    Ok(())
}

pub async fn check(stage: Stage) -> Result<()> {
    let check = |maker| stage.eventually(async move |stage| check_sums(stage, maker).await);
    try_join_all(makers(&stage).into_iter().map(check)).await.map(drop)
}

async fn check_sums(stage: &Stage, maker: usize) -> Result<()> {
    let trades = trades(stage, maker, 0).await?;
    let income = Business::Income { since: EVER.start, until: EVER.end };
    for Income { method, earnings, .. } in reply!(Income, stage.must(maker, income).await?).methods {
        let sales = || trades.iter().filter(|it| it.to == method);
        let sums: [Total; 3] = [
            trades.iter().filter(|it| it.from == method).map(|it| it.bought).sum(),
            sales().map(|it| it.sold).sum(),
            sales().map(|it| it.spread).sum(),
        ];
        ensure!(
            sums.map(Signed::from) == [earnings.bought, earnings.sold, earnings.spread],
            "node{maker}'s trades in {method} come to {sums:?}: {earnings:?}"
        );
    }
    trades.iter().for_each(|_| stage.count("trades added up"));
    Ok(())
}
