//! A firm's backend. It follows its account's events, pays out what arrives, and hears of its own remittances' payouts.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use tallow_engine::business::{Id, RemittanceState};
use tallow_lab::firm::next_step;
use tallow_lab::plan::customer;
use tallow_server::api::{Cause, ClientError, Problem};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::remittances::{Firm, payout_steps};
use crate::mesh::Mesh;

/// Between tries at a node that is down or busy.
const RETRY: Duration = Duration::from_millis(250);

/// An event is read twice, and each time for the few fields that matter. That costs less than reading all of it once.
#[derive(Deserialize)]
struct Head<'a> {
    r#type: &'a str,
}

#[derive(Deserialize)]
struct Body<T> {
    data: T,
}

#[derive(Deserialize)]
struct Received {
    id: Id,
    payout: Stated,
}

#[derive(Deserialize)]
struct Sent<'a> {
    #[serde(borrow)]
    order: Keyed<'a>,
    status: Option<Stated>,
}

#[derive(Deserialize)]
struct Keyed<'a> {
    key: &'a str,
}

#[derive(Deserialize)]
struct Stated {
    state: RemittanceState,
}

/// `on_payout` gets the key of each remittance that the firm has sent, once its node knows that it is paid out.
pub async fn run(mesh: Arc<Mesh>, firm: Rc<Firm>, on_payout: impl Fn(&str)) {
    let mut cursor = String::from("start");
    let hear = |event: &[u8]| {
        match serde_json::from_slice::<Head<'_>>(event)?.r#type {
            "remittance" => {
                let Received { id, payout } = serde_json::from_slice::<Body<_>>(event)?.data;
                if payout.state == RemittanceState::Waiting {
                    spawn_local(pay_out(mesh.clone(), firm.clone(), id));
                }
            }
            "payment_finished" | "payment_status" => {
                let Sent { order, status } = serde_json::from_slice::<Body<_>>(event)?.data;
                if status.is_some_and(|it| it.state == RemittanceState::PaidOut) {
                    on_payout(order.key);
                }
            }
            _ => {}
        }
        serde_json::Result::Ok(())
    };
    loop {
        if let Ok(mut events) = firm.api.events(customer(), &cursor).await {
            while let Ok(Some((after, event))) = events.next().await {
                hear(&event).expect("an event that cannot be read would falsify the report");
                after.clone_into(&mut cursor);
            }
        }
        sleep(RETRY).await;
    }
}

/// Each step is safe to repeat. What is refused for good stays listed, for the end of the drill.
async fn pay_out(mesh: Arc<Mesh>, firm: Rc<Firm>, id: Id) {
    for step in payout_steps(id) {
        mesh.clock.sleep_until(next_step(&mesh.plan, mesh.clock.now())).await;
        while let Err(error) = firm.steps.ask(step.clone()).await {
            if let ClientError::Refused(Problem { code, .. }) = error
                && !matches!(code, Cause::Busy | Cause::Unavailable)
            {
                return;
            }
            sleep(RETRY).await;
        }
    }
}
