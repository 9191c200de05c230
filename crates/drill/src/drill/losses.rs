//! Hosts that a scenario loses for good. They may really be destroyed, and then they leave no record.

use std::sync::Arc;
use std::time::Duration;

use tallow_lab::plan::Plan;

use super::cast;
use crate::mesh::{Mesh, Site};

const LOOK_FOR_STARTS: Duration = Duration::from_millis(500);

/// Says which hosts to destroy, and when.
pub fn announce(plan: &Plan, site: &Site, say: impl Fn(&str)) {
    for (index, host) in site.hosts.iter().enumerate() {
        if let Some(at) = plan.loss_of(index) {
            say(&format!("machine {index} ({host}) is lost {:.1} s after the start", at.as_secs_f64()));
        }
    }
}

pub async fn keep_leaving_words(mesh: Arc<Mesh>, cores: usize) {
    loop {
        mesh.roll.leave_words(cores, cast::starts(&mesh));
        tokio::time::sleep(LOOK_FOR_STARTS).await;
    }
}
