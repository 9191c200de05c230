//! A receipt that began after a restore is credited as lost, as when its payer's node was restored too and has paid it
//! again. Its account must have it once, and a review must name the other payment.

use anyhow::{Result, ensure};
use tallow_engine::business::{Request as Business, ReviewState};
use tallow_engine::{Change, LostReceipt, Mode, Order, PaymentState, Reply, Request, own_account};

use super::desk::reply;
use super::stage::{SECOND, Stage};
use crate::plan::{Process, customer};

/// While repeats are expected.
pub async fn credit_after_repeat(stage: &Stage, process: Process) -> Result<()> {
    let (Process::Node(node), Some(from), true) = (process, stage.any_of(&stage.act.nodes), stage.once_in(2))
    else {
        return Ok(());
    };
    let shop @ (_, account) = (node, stage.name(&format!("shop{}-", stage.now().as_millis())));
    stage.must(node, Request::Change(Change::Account(account, Some(stage.terms(shop))))).await?;
    let (method, amount) = (stage.plan().home(from).name, stage.of_hold(from, 0.005));
    let order = Order::new(customer(), account.as_str(), method, stage.address(shop), amount);
    let minimum = stage.minimum(from, node, amount).unwrap_or(order.minimum);
    let order = Order { mode: Mode::Whole, minimum, timeout_s: 3, ..order };
    let Some(Ok(Reply::Payment(payment))) = stage.ask_once(from, Request::Pay { order, wait: SECOND }).await
    else {
        return Ok(());
    };
    let (PaymentState::Complete, Some(id)) = (payment.state, payment.id) else { return Ok(()) };
    let amount = stage.arrived(shop, Some(id)).await?;
    for key in ["lost", "lost again"] {
        let lost = Box::new(LostReceipt { id, return_address: None, invoice: None });
        let method = stage.plan().home(node).name;
        _ = stage
            .insist(node, Request::CreditLost { account, key: key.into(), method, amount, lost })
            .await?;
    }
    ensure!(stage.balance(shop).await?.balance == amount, "{payment:?} is not credited once");
    let list = Business::Reviews { after: None, limit: usize::MAX };
    let mut reviews = reply!(Reviews, stage.must(node, list).await?);
    reviews.retain(|it| it.account == own_account() && it.memo.contains(&id.to_string()));
    let named = Vec::from_iter(reviews.iter().map(|it| (it.state, it.amount)));
    ensure!(
        named == [(ReviewState::Held, amount)],
        "{payment:?} was paid twice, and has the reviews {reviews:?}"
    );
    stage.count("second payments reviewed");
    Ok(())
}
