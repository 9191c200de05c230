//! Makes the plan's changes of fees and lanes, as each node's operator.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tallow_lab::plan::Churn;
use tokio::time::sleep;

use crate::mesh::Mesh;

/// Between tries at a node that is down.
const RETRY: Duration = Duration::from_millis(200);

pub fn begin(mesh: &Arc<Mesh>) {
    let all = mesh.plan.churn();
    for node in mesh.nodes() {
        let own = all.iter().filter(|change| change.1 == node).map(|&(at, _, change)| (at, change));
        tokio::spawn(operate(mesh.clone(), node, own.collect()));
    }
}

async fn operate(mesh: Arc<Mesh>, node: usize, changes: Vec<(Duration, Churn)>) {
    for (at, change) in changes {
        mesh.clock.sleep_until(at).await;
        let (path, body) = match change {
            Churn::Fee(fee) => ("/v1/fee".into(), Some(json!({ "fee_ppm": fee }))),
            Churn::Lane(peer, method, limits) => {
                (format!("/v1/peers/{peer}/lanes/{method}"), limits.map(|limits| json!(limits)))
            }
        };
        let make = async || match &body {
            Some(body) => mesh.ask(node, |api| api.put::<()>(&path, body)).await,
            None => mesh.ask(node, |api| api.delete(&path)).await,
        };
        while make().await.is_err() {
            sleep(RETRY).await;
        }
    }
}
