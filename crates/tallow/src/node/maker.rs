//! Pulls a maker's quotes, and lets one that has stopped go on.

use clap::Subcommand;
use tallow_engine::prices::{Adjustment, PricesView};
use tallow_money::Name;

use super::remote::{Node, explain};
use crate::exit::Exit;

#[derive(Subcommand)]
pub enum MakerAction {
    /// Pull all quotes, and keep the terms, the positions and the loss
    Pause,
    /// Quote again after a pause
    Resume,
    /// Accept the loss so far, and start the loss budget again
    ResetLoss,
    /// Say that the position in an asset has been covered elsewhere
    ClearPosition { asset: Name },
}

impl MakerAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let risk = node.get::<PricesView>("/v1/prices").await?.risk;
        let risk = risk.ok_or_else(|| Exit::Refused.because("the node is not a maker"))?;
        let (adjustment, done) = match self {
            Self::Pause => (Adjustment::Pause, "Pulled all quotes".into()),
            Self::Resume => (Adjustment::Resume, "The maker quotes again".into()),
            Self::ResetLoss => (Adjustment::ResetLoss, "The loss budget starts again".into()),
            Self::ClearPosition { asset }
                if risk.positions.iter().all(|position| position.asset != asset) =>
            {
                return Err(Exit::Refused.because(format!("the maker has no position in {asset}")));
            }
            Self::ClearPosition { asset } => {
                (Adjustment::ClearPosition(asset), format!("Cleared the position in {asset}"))
            }
        };
        node.client.post::<()>("/v1/maker/adjustments", &adjustment).await.map_err(explain)?;
        node.say(done)
    }
}
