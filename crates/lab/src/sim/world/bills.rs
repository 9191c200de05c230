//! Invoices that are paid over STREAM, as an Open Payments client pays them. A first payment leaves a rest of any size,
//! from a billionth up, and a second brings that.

use std::time::Duration;

use anyhow::{Result, ensure};
use tallow_engine::business::{Invoice, InvoiceState, Request as Business};
use tallow_engine::{
    Bill, Invitations, Minimum, Mode, Order, Payee, Payment, PaymentState, Request, StreamDetails,
};
use tallow_money::{SCALE, Total};

use super::desk::{Who, reply};
use super::points::Clearance;
use super::stage::{SECOND, Stage};
use crate::plan::Process;
use crate::scenario::Act;

pub async fn play(stage: Stage) -> Result<()> {
    let Some(to) = stage.any_of(&stage.act.nodes) else { return Ok(()) };
    let (shop, mut payers) = (stage.open_account(to, "store").await?, Vec::new());
    for (node, word) in [(to, "neighbour"), (stage.one_of(&stage.act.nodes), "wallet")] {
        let payer = stage.open_account(node, word).await?;
        stage.fund(payer, stage.of_hold(node, 2.0)).await?;
        payers.push((payer, Total::ZERO));
    }
    let mut received = Total::ZERO;
    for number in 0..stage.within(1..5) {
        stage.sleep(stage.some_time() / 4).await;
        let (account, method, amount) =
            (shop.1, stage.address(shop).method, stage.of_hold(to, stage.within(0.001..0.2)));
        let (key, reference) = (format!("{number}"), String::new());
        let open = Business::OpenInvoice { account, key, method, amount, reference, expires_in_s: 3_600 };
        let mut invoice = *reply!(Invoice, stage.must(to, open).await?);
        let rest = Total((amount.0 as f64).powf(stage.within(0.0..1.0)) as u128);
        let (mut destinations, mut paid_here) = (Vec::new(), Total::ZERO);
        for (part, rest) in [rest, Total::ZERO].into_iter().enumerate() {
            let (payer, spent) = &mut payers[if part == 0 { stage.within(0..2) } else { 1 }];
            let wanted = invoice.due().unwrap_or_default().saturating_sub(rest);
            if wanted == Total::ZERO {
                continue;
            }
            let details = invite(&stage, to, &invoice);
            stage.watch(&details.destination);
            destinations.push((payer.0, details.destination.clone()));
            let since = stage.now();
            let (payment, before) =
                (pay(&stage, *payer, (&invoice, details), (part, wanted)).await?, invoice.received);
            invoice = *reply!(Invoice, stage.must(to, Business::Invoice { account, id: invoice.id }).await?);
            let is_complete = payment.state == PaymentState::Complete;
            let is_excused =
                !stage.must_pass(payer.0, to) || waited_for_its_store(&stage, payer.0, &payment, since);
            ensure!(is_complete || is_excused, "nothing was in the way of {payment:?}");
            let is_paid = !is_complete || rest > Total::ZERO || invoice.state == InvoiceState::Paid;
            let (told, gifts) = (before + payment.delivered, Total(wanted.0 * replayable(&stage, &payment)));
            let gifts =
                gifts.min(destinations.iter().map(|(from, it)| most_given(&stage, (*from, to), it)).sum());
            let is_told = (told..=told + gifts).contains(&invoice.received);
            ensure!(is_paid && is_told, "{payment:?} was for {invoice:?}");
            paid_here += if payer.0 == to { payment.delivered } else { Total::ZERO };
            let brought = paid_here
                + destinations.iter().map(|(_, it)| most_brought(&stage, to, it, |_| true)).sum::<Total>();
            ensure!(invoice.received <= brought, "only {brought} came for {invoice:?}");
            *spent += payment.sent;
            stage.book(payer.0, payment.sent, Total::ZERO);
            stage.count("payments of invoices over STREAM");
        }
        received += invoice.received;
    }
    for (payer, spent) in payers {
        let left = stage.balance(payer).await?;
        ensure!(left.balance + spent == stage.of_hold(payer.0, 2.0), "{spent} left {left:?}");
    }
    let got = stage.balance(shop).await?;
    ensure!(got.balance == received, "{received} came to {got:?}");
    stage.book(to, Total::ZERO, received);
    Ok(())
}

pub(super) fn keeps_frames(stage: &Stage, node: usize) -> bool {
    [Act::Replay, Act::Garbage].iter().any(|act| stage.plan().schedule.ever_performs(node, *act))
}

/// A hop that sends old frames again can deliver any packet that it has had once more, with its own money.
pub(super) fn replayable(stage: &Stage, payment: &Payment) -> u128 {
    let plan = stage.plan();
    let is_keeper = |id| (0..plan.nodes.len()).any(|it| plan.nodes[it].id == id && keeps_frames(stage, it));
    let sent = payment.attempt_log.iter().filter(|it| it.took_ms.is_some());
    sent.filter(|it| it.route.iter().any(|hop| is_keeper(hop.node))).map(|it| u128::from(it.count)).sum()
}

/// What hostile hops may have paid, with their own money, to a node's own receiver.
pub(super) fn most_given(stage: &Stage, (from, to): (usize, usize), destination: &str) -> Total {
    most_brought(stage, to, destination, |condition| stage.may_be_gift(from, destination, condition))
}

/// It is exact unless the receiver, as a maker, has converted what came.
fn most_brought(stage: &Stage, to: usize, destination: &str, counts: impl Fn([u8; 32]) -> bool) -> Total {
    let (plan, home) = (stage.plan(), stage.plan().home(to));
    let worth = |method, amount| {
        if method == home.name {
            amount
        } else {
            Total((plan.most_paid_usd(method, amount) / home.usd * Total::whole(1).0 as f64).ceil() as u128)
        }
    };
    let brought = stage.mesh().node(to).layer.deliveries.borrow().most_brought(destination, worth);
    brought.into_iter().filter(|(condition, _)| counts(*condition)).map(|(_, amount)| amount).sum()
}

fn invite(stage: &Stage, to: usize, invoice: &Invoice) -> StreamDetails {
    let (invitations, id) =
        (Invitations::new(&stage.plan().secret_key(Process::Node(to))), invoice.id.to_string());
    let bill = Some(Bill { asset: invoice.address.method.asset(), scale: SCALE, due: invoice.due() });
    StreamDetails { bill, ..invitations.invite_to_invoice(&invoice.address, stage.bytes(), &id) }
}

async fn pay(
    stage: &Stage,
    payer: Who,
    (Invoice { id, .. }, details): (&Invoice, StreamDetails),
    (part, wanted): (usize, Total),
) -> Result<Payment> {
    let (name, most) = (Payee::Outside(format!("https://store.example/{id}")), stage.of_hold(payer.0, 0.3));
    let order = Order::new(payer.1, format!("{id}/{part}"), stage.address(payer).method, name, most);
    let order = Order { mode: Mode::Auto, minimum: Minimum::Exact(wanted), ..order };
    let request = Request::PayOutside { order, details: details.into(), wait: 5 * SECOND };
    stage.await_end(payer.0, *reply!(Payment, stage.must(payer.0, request).await?)).await
}

/// It failed for want of its store with nothing sent, and that store did fail.
fn waited_for_its_store(stage: &Stage, node: usize, payment: &Payment, since: Duration) -> bool {
    let had_no_chance = match stage.clearance(node, payment.at, payment.order.timeout_s) {
        Clearance::None => payment.attempts == 0,
        Clearance::CutShort => true,
        Clearance::Given => false,
    };
    (payment.state, payment.sent) == (PaymentState::Failed, Total::ZERO)
        && payment.failure.as_ref().is_some_and(|it| it.awaits_store())
        && stage.had_store_trouble(node, since)
        && had_no_chance
}
