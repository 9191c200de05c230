//! A treasurer sets a band that the node's funds are far under. The warning must be right, and outlast a crash.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tallow_engine::business::Request as Business;
use tallow_engine::treasury::FundsOutlook;
use tallow_engine::{Band, Change, Event, MoveAction, Output, Request};
use tallow_money::Total;

use super::desk::reply;
use super::stage::Stage;

pub async fn play(stage: Stage) -> Result<()> {
    let Some(node) = stage.any_of(&stage.act.nodes).filter(|_| stage.act.put_back.is_empty()) else {
        return Ok(());
    };
    let method = stage.plan().home(node).name;
    let outlook = async || -> Result<Option<FundsOutlook>> {
        let view = reply!(Treasury, stage.must(node, Business::Treasury).await?);
        Ok(view.methods.into_iter().find(|it| it.method == method))
    };
    stage.sleep(stage.some_time()).await;
    let mut outputs = stage.outputs(node);
    let band = Band { min: Total(Total::MAX.0 / 4), max: None, notice_s: 0 };
    stage.must(node, Request::Change(Change::Band(method, Some(band)))).await?;
    let mut told = BTreeMap::new();
    for is_last in [false, true] {
        let look =
            async || Ok(outlook().await?.filter(|it| it.due.as_ref().is_some_and(|it| it.amount > band.min)));
        let FundsOutlook { funds, due, .. } = stage.until("it asked for the deposit", look).await?;
        while let Ok(output) = outputs.try_recv() {
            if let Output::Event(Event::RebalanceDue { key, amount, .. }) = output {
                ensure!(
                    *told.entry(key).or_insert(amount) == amount,
                    "node{node} has changed a warning: {told:?}"
                );
            }
        }
        let unit = stage.plan().home(node).unit();
        let is_right = due.as_ref().is_some_and(|it| {
            it.action == MoveAction::Deposit && (funds + it.amount).0.abs_diff(band.target().0) <= unit.0
        });
        ensure!(is_right, "with {funds}, node{node} asks for {due:?}");
        if !is_last && stage.once_in(2) {
            stage.crash(node).await;
        }
    }
    told.keys().for_each(|_| stage.count("deposits asked for"));
    stage.must(node, Request::Change(Change::Band(method, None))).await.map(drop)
}
