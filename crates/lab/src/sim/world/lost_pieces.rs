//! A receiver goes back amid the pieces of an atomic payment. Its operator must learn of those that its books lack.

use anyhow::{Result, ensure};
use tallow_engine::business::{Request as Business, WayBack};
use tallow_engine::{Mode, Order, PaymentState, Reply, Request, own_account};

use super::stage::{SECOND, Stage};
use crate::plan::{Process, customer};

/// Two of the sender's reminders.
const PATIENCE_S: u32 = 70;

pub struct Pieces {
    from: usize,
    to: usize,
    key: String,
}

impl Pieces {
    pub async fn send(stage: &Stage, receiver: Process) -> Option<Self> {
        let Process::Node(to) = receiver else { return None };
        let (plan, from) = (stage.plan(), stage.any_of(&stage.act.nodes)?);
        let (key, amount) = (format!("pieces at {:?}", stage.now()), stage.of_hold(from, 3.0));
        let order = Order::new(customer(), &key, plan.home(from).name, plan.address(to), amount);
        let minimum = stage.minimum(from, to, amount).unwrap_or(order.minimum);
        let order = Order { mode: Mode::Atomic, minimum, timeout_s: 2, ..order };
        stage.ask_once(from, Request::Pay { order, wait: stage.millis(&[30, 100, 300, 600]) }).await?.ok()?;
        Some(Self { from, to, key })
    }

    pub async fn follow(self, stage: &Stage) -> Result<()> {
        for _ in 0..PATIENCE_S {
            let payment = stage.read_payment(self.from, customer(), &self.key).await?;
            let (PaymentState::Pending | PaymentState::Returning, Some(id)) = (payment.state, payment.id)
            else {
                break;
            };
            let account = own_account();
            if let Ok(Reply::Review(review)) = stage.ask(self.to, Business::Review { account, id }).await
                && let Some(returned) = &payment.returned
            {
                ensure!(review.amount <= returned.reached, "{review:?} is of {payment:?}");
                let back =
                    Business::Return { account, id, amount: None, way: WayBack::default(), wait: SECOND };
                stage.must(self.to, back).await?;
                stage.count("lost pieces reviewed");
                break;
            }
            stage.sleep(SECOND).await;
        }
        Ok(())
    }
}
