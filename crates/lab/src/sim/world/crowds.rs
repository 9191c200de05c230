//! One customer sends many payments at once, in every mode, and more than the lanes hold. It gives up on those that a
//! crash leaves unanswered, and later finds out by their keys what became of them.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use futures_util::future::{join_all, join3, try_join_all};
use tallow_engine::business::Request as Business;
use tallow_engine::{Minimum, Mode, Order, Payment, PaymentState, Refusal, Reply, Request};
use tallow_money::Total;

use super::desk::{Who, check_ending, reply};
use super::stage::{SECOND, Stage};
use crate::plan::Process;
use crate::scenario::Fault;

/// In hold limits.
const FUNDS: f64 = 20.0;

pub async fn play(stage: Stage) -> Result<()> {
    let [Some(from), Some(to)] = [(); 2].map(|()| stage.any_of(&stage.act.nodes)) else { return Ok(()) };
    let (from, to) = (stage.open_account(from, "payroll").await?, stage.open_account(to, "staff").await?);
    stage.fund(from, stage.of_hold(from.0, FUNDS)).await?;
    let mut ended = Vec::new();
    for burst in 0..stage.within(1..4) {
        stage.sleep(stage.some_time() / 2).await;
        let size = stage.one_of(&[(4, 0.6), (12, 0.3), (30, 0.02)]);
        ended.extend(send_burst(&stage, burst, size, (from, to)).await?);
    }
    // A crowd seldom leaves room for a second copy.
    for burst in (4..7).take_while(|_| !stage.is_over()) {
        ended.extend(send_burst(&stage, burst, (3, 0.005), (from, to)).await?);
    }
    let [sent, delivered] =
        [|it: &Payment| it.sent, |it: &Payment| it.delivered].map(|of| ended.iter().map(of).sum::<Total>());
    let (left, got) = (stage.balance(from).await?, stage.balance(to).await?);
    ensure!(
        (left.balance + sent, left.reserved)
            == (stage.of_hold(from.0, FUNDS), left.overdue + left.lost + left.unanswered),
        "{sent} left {left:?}"
    );
    if stage.act.nodes.len() == stage.plan().nodes.len() {
        let is_answered = async || Ok((stage.balance(from).await?.overdue == Total::ZERO).then_some(()));
        stage.until("every flight had its answer", is_answered).await?;
    }
    ensure!(got.balance == delivered, "{delivered} was delivered to {got:?}");
    stage.book(from.0, sent, Total::ZERO);
    stage.book(to.0, Total::ZERO, delivered);
    Ok(())
}

async fn send_burst(
    stage: &Stage,
    burst: u32,
    (count, most): (u32, f64),
    (from, to): (Who, Who),
) -> Result<Vec<Payment>> {
    let is_exact = stage.once_in(2);
    let orders =
        (0..count).map(|row| draw_order(stage, format!("{burst}/{row}"), (from, to), most, is_exact));
    let orders = try_join_all(orders).await?;
    let pay =
        |order: &Order| stage.ask_once(from.0, Request::Pay { order: order.clone(), wait: 60 * SECOND });
    let ((), answers, listed) = join3(
        pause_relay(stage, [from.0, to.0]),
        join_all(orders.iter().map(pay)),
        list_and_crash(stage, from),
    )
    .await;
    let listed = listed?;

    let follow = async |(order, answer): (&Order, Option<_>)| {
        let found =
            stage.insist(from.0, Request::Payment { account: from.1, key: order.key.clone() }).await?;
        let was_shown = listed.contains(&order.key) || matches!(answer, Some(Ok(_)));
        ensure!(found.is_ok() || !was_shown, "{order:?} was shown, and is now {found:?}");
        ensure!(
            found.is_err() || !matches!(answer, Some(Err(_))),
            "{order:?} got {answer:?}, and is now {found:?}"
        );
        ensure!(
            matches!(answer, None | Some(Ok(_) | Err(Refusal::Busy(_) | Refusal::HubDown(_)))),
            "{order:?} got {answer:?}"
        );
        let Ok(found) = found else { return Ok(None) };
        let payment = stage.await_end(from.0, *reply!(Payment, found)).await?;
        check_ending(&payment, stage.arrived(to, payment.id).await?)?;
        ensure!(
            payment.state == PaymentState::Complete || !stage.must_pass(from.0, to.0),
            "nothing was in the way of {payment:?}"
        );
        stage.count("payments in crowds");
        if payment.was_copied() {
            stage.count("second copies");
        }
        Ok(Some(payment))
    };
    Ok(try_join_all(orders.iter().zip(answers).map(follow)).await?.into_iter().flatten().collect())
}

/// Pieces that it sits on get a second copy.
async fn pause_relay(stage: &Stage, ends: [usize; 2]) {
    let relays = Vec::from_iter(stage.act.nodes.iter().copied().filter(|node| !ends.contains(node)));
    if let Some(relay) = stage.any_of(&relays).filter(|_| !stage.is_calm()) {
        let instance = stage.mesh().primary(Process::Node(relay));
        stage.strike(&[instance], Fault::Pause, 3 * SECOND).await;
    }
}

/// An exact payment may cost no more than its quote's maximum. Where no price can move, it may be held to the quote itself.
async fn draw_order(
    stage: &Stage,
    key: String,
    (from, to): (Who, Who),
    most: f64,
    is_exact: bool,
) -> Result<Order> {
    let (method, amount) =
        (stage.address(from).method, stage.of_hold(from.0, stage.within(most / 4.0..most)));
    let order = Order::new(from.1, key, method, stage.address(to), amount);
    let mode = if most < 0.1 && stage.once_in(2) { Mode::Whole } else { Mode::Auto };
    if is_exact {
        let deliver = stage.worth(amount, from.0, to.0);
        let request =
            Business::QuoteExact { account: from.1, from: method, to: stage.address(to), deliver, mode };
        if let Some(Ok(Reply::Quote(quote))) = stage.ask_once(from.0, request).await {
            let is_tight = stage.plan().methods.len() == 1 && stage.once_in(2);
            let amount = if is_tight { quote.amount } else { quote.terms.maximum };
            return Ok(Order { amount, minimum: Minimum::Exact(deliver), mode, ..order });
        }
    }
    let minimum = stage.minimum(from.0, to.0, amount).unwrap_or(order.minimum);
    Ok(Order { minimum, mode: if stage.once_in(4) { Mode::Streamed } else { mode }, ..order })
}

/// Gives the keys that the list of pending payments showed.
async fn list_and_crash(stage: &Stage, (node, account): Who) -> Result<BTreeSet<String>> {
    stage.sleep(stage.millis(&[0, 2, 20, 200])).await;
    let listed =
        stage.ask_once(node, Request::Pending { account: Some(account), after: None, limit: 100 }).await;
    if stage.once_in(3) {
        stage.crash(node).await;
    }
    let Some(Ok(Reply::Pending(listed, _))) = listed else { return Ok(BTreeSet::new()) };
    Ok(listed.into_iter().map(|it| it.order.key).collect())
}
