//! Payments at the limits that the manual states. They run alone in a calm world, since any other takes some of the room.

use anyhow::{Result, ensure};
use tallow_engine::business::{FeeSchedule, Request as Business};
use tallow_engine::prices::MakerSettings;
use tallow_engine::{Change, Minimum, Mode, Order, Payment, PaymentState, Request};
use tallow_money::{Ppm, Total};

use super::desk::{Who, check_ending, reply};
use super::stage::{SECOND, Stage};
use crate::plan::Process;

pub async fn play(stage: Stage) -> Result<()> {
    if stage.is_prompt() {
        fill_a_lane(&stage).await?;
    }
    if stage.is_calm() {
        run_out_of_makers(&stage).await?;
    }
    Ok(())
}

/// A whole payment may be seven eighths of the smallest cap on its route.
async fn fill_a_lane(stage: &Stage) -> Result<()> {
    let plan = stage.plan();
    let lanes =
        plan.lanes.iter().filter(|lane| lane.ends.iter().all(|end| plan.nodes[*end].home == lane.method));
    let Some(lane) = stage.any_of(&Vec::from_iter(lanes)) else { return Ok(()) };
    let from = stage.one_of(&lane.ends);
    let to = lane.peer_of(from);
    let amount = Total(plan.limits(lane, from).cap.min(plan.limits(lane, to).cap_in()).0 * 7 / 8);
    let payment = pay(stage, "brim", (from, to), None, |order| Order { amount, ..order }).await?;
    ensure!(payment.state == PaymentState::Complete, "its lane could take {payment:?}");
    stage.count("lanes filled");
    Ok(())
}

/// A payment in pieces begins only if the makers with a way to its receiver have room for all of it.
async fn run_out_of_makers(stage: &Stage) -> Result<()> {
    let (plan, from) = (stage.plan(), stage.one_of(&stage.act.nodes));
    let others = (0..plan.nodes.len()).filter(|node| plan.nodes[*node].home != plan.nodes[from].home);
    let Some(to) = stage.any_of(&Vec::from_iter(others)) else { return Ok(()) };
    let mut undoings = Vec::new();
    for maker in plan.makers() {
        let Some(terms) = plan.maker_settings(maker) else { continue };
        // It has little room, or has lost its lanes in the receiver's method.
        let changes = if maker == to || stage.within(0..3) > 0 {
            let limit = |asset| {
                let method =
                    plan.methods.iter().find(|it| it.name.asset() == asset).expect("it is the plan's");
                (asset, method.worth(plan.scenario.limits.hold_floor_usd * 0.3))
            };
            let position_limits = terms.position_limits.keys().copied().map(limit).collect();
            vec![
                [MakerSettings { position_limits, ..terms.clone() }, terms].map(|it| Change::Maker(Some(it))),
            ]
        } else {
            let lanes = plan.lanes_in(maker, plan.nodes[to].home).map(|lane| {
                let peer = Process::Node(lane.peer_of(maker)).name();
                [None, Some(plan.limits(lane, maker))].map(|it| Change::Lane(peer, plan.home(to).name, it))
            });
            lanes.collect()
        };
        for [change, undo] in changes {
            stage.must(maker, Request::Change(change)).await?;
            undoings.push((maker, undo));
        }
    }
    // Until every node has heard of it.
    stage.sleep(10 * SECOND).await;

    let (amount, fee) = (stage.of_hold(from, 4.0), stage.once_in(2).then(|| stage.of_hold(from, 0.01)));
    let minimum = stage.minimum(from, to, amount).unwrap_or(Minimum::Slippage(Ppm(10_000)));
    let payment = pay(stage, "large", (from, to), fee, |it| Order {
        amount,
        minimum,
        mode: Mode::Auto,
        timeout_s: 10,
        ..it
    })
    .await?;
    let lacked_room = payment.failure.as_ref().is_some_and(|it| it.code == "T04" || it.code == "T99");
    ensure!(payment.state != PaymentState::Partial || !lacked_room, "it should not have begun: {payment:?}");
    stage.count("payments beyond the makers' room");
    for (maker, undo) in undoings {
        stage.must(maker, Request::Change(undo)).await?;
    }
    Ok(())
}

async fn pay(
    stage: &Stage,
    word: &str,
    (from, to): (usize, usize),
    fee: Option<Total>,
    order: impl Fn(Order) -> Order,
) -> Result<Payment> {
    let [payer, payee]: [Who; 2] =
        [stage.open_account(from, word).await?, stage.open_account(to, word).await?];
    let method = stage.address(payer).method;
    let order = order(Order::new(payer.1, word, method, stage.address(payee), Total::ZERO));
    stage.fund(payer, order.amount).await?;
    if let Some(fixed) = fee {
        let credit_to = stage.open_account(from, "fees").await?.1;
        let fee = Some(FeeSchedule { fixed: [(method, fixed)].into(), share_ppm: Ppm(0), credit_to });
        stage.must(from, Business::SetFee { account: payer.1, fee }).await?;
    }
    let payment = *reply!(Payment, stage.must(from, Request::Pay { order, wait: 60 * SECOND }).await?);
    let payment = stage.await_end(from, payment).await?;
    check_ending(&payment, stage.arrived(payee, payment.id).await?)?;
    stage.book(from, payment.sent - payment.fee, Total::ZERO);
    stage.book(to, Total::ZERO, payment.delivered);
    Ok(payment)
}
