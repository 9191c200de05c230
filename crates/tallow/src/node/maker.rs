//! Lets a maker that has reached one of its limits go on.

use clap::Subcommand;
use tallow_engine::prices::Adjustment;
use tallow_money::Name;

use super::remote::{Node, explain};

#[derive(Subcommand)]
pub enum MakerAction {
    /// Accept the loss so far, and start the loss budget again
    ResetLoss,
    /// Say that the position in an asset has been covered elsewhere
    ClearPosition { asset: Name },
}

impl MakerAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let (adjustment, done) = match self {
            Self::ResetLoss => (Adjustment::ResetLoss, "The loss budget starts again".into()),
            Self::ClearPosition { asset } => {
                (Adjustment::ClearPosition(asset), format!("Cleared the position in {asset}"))
            }
        };
        node.client.post::<()>("/v1/maker/adjustments", &adjustment).await.map_err(explain)?;
        node.say(done)
    }
}
