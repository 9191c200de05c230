//! Invoices of any size, from a billionth up, that are paid over STREAM as an Open Payments client pays them.

use anyhow::{Result, ensure};
use tallow_engine::business::{InvoiceState, Request as Business};
use tallow_engine::{Bill, Invitations, Minimum, Mode, Order, Payee, PaymentState, Request, StreamDetails};
use tallow_money::{SCALE, Total};

use super::desk::reply;
use super::stage::{SECOND, Stage};
use crate::plan::Process;

pub async fn play(stage: Stage) -> Result<()> {
    let [Some(from), Some(to)] = [(); 2].map(|()| stage.any_of(&stage.act.nodes)) else { return Ok(()) };
    let (payer, shop) = (stage.open_account(from, "wallet").await?, stage.open_account(to, "store").await?);
    let (funds, address) = (stage.of_hold(from, 2.0), stage.address(shop));
    stage.fund(payer, funds).await?;
    let (mut sent, mut borne, mut received) = (Total::ZERO, Total::ZERO, Total::ZERO);
    for key in (0..stage.within(1..5)).map(|number: u32| number.to_string()) {
        stage.sleep(stage.some_time() / 4).await;
        let most = stage.of_hold(to, 0.2).0 as f64;
        let (account, method, amount) =
            (shop.1, address.method, Total(most.powf(stage.within(0.0..1.0)) as u128));
        let open = Business::OpenInvoice {
            account,
            key: key.clone(),
            method,
            amount,
            reference: String::new(),
            expires_in_s: 3_600,
        };
        let id = reply!(Invoice, stage.must(to, open).await?).id;

        let invitations = Invitations::new(&stage.plan().secret_key(Process::Node(to)));
        let bill = Some(Bill { asset: method.asset(), scale: SCALE, due: Some(amount) });
        let details =
            StreamDetails { bill, ..invitations.invite_to_invoice(&address, stage.bytes(), &id.to_string()) };
        let name = Payee::Outside(format!("https://store.example/{id}"));
        let order = Order::new(payer.1, key, stage.address(payer).method, name, stage.of_hold(from, 0.3));
        let order = Order { mode: Mode::Auto, minimum: Minimum::Exact(amount), ..order };
        let request = Request::PayOutside { order, details: details.into(), wait: 5 * SECOND };
        let payment = stage.await_end(from, *reply!(Payment, stage.must(from, request).await?)).await?;

        let invoice = reply!(Invoice, stage.must(to, Business::Invoice { account, id }).await?);
        let is_complete = payment.state == PaymentState::Complete;
        ensure!(is_complete || !stage.must_pass(from, to), "nothing was in the way of {payment:?}");
        let is_told =
            payment.delivered == invoice.received && is_complete == (invoice.state == InvoiceState::Paid);
        ensure!(is_told, "{payment:?} was for {invoice:?}");
        stage.count("invoices paid over STREAM");
        (sent, borne, received) =
            (sent + payment.sent, borne + payment.written_off, received + invoice.received);
    }
    let [left, got] = [stage.balance(payer).await?, stage.balance(shop).await?];
    ensure!(
        (left.balance + sent, got.balance) == (funds, received),
        "{sent} left {left:?}, and {received} came to {got:?}"
    );
    stage.book(from, sent + borne, Total::ZERO);
    stage.book(to, Total::ZERO, received);
    Ok(())
}
