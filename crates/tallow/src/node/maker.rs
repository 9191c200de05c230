//! Sets up conversion at par, pulls a maker's quotes, and lets one that has stopped go on.

use clap::Subcommand;
use tallow_engine::prices::{Adjustment, MakerSettings, PricesView};
use tallow_money::{Method, Name, Total};
use tallow_server::api::SETTINGS_FILE_PATH;
use tallow_server::config::SettingsFile;

use super::remote::{Node, explain};
use crate::exit::Exit;

#[derive(Subcommand)]
pub enum MakerAction {
    /// Convert one asset between its hubs, one for one and with no feed
    Par {
        /// Such as USD@york USD@paris
        #[arg(num_args = 2.., required = true)]
        methods: Vec<Method>,
        /// How much may move to any one hub, or away from it
        #[arg(long)]
        limit: Total,
    },
    /// Pull all quotes, and keep the terms, the positions and the loss
    Pause,
    /// Quote again after a pause
    Resume,
    /// Accept the loss so far, and start the loss budget again
    ResetLoss,
    /// Say that the position in an asset has been covered elsewhere
    ClearPosition { asset: Name },
}

async fn convert_at_par(node: &Node, methods: Vec<Method>, limit: Total) -> anyhow::Result<()> {
    anyhow::ensure!(limit > Total::ZERO, "the limit must be more than 0");
    let terms = MakerSettings::at_par(methods.into_iter().collect(), limit).map_err(anyhow::Error::msg)?;
    let file: SettingsFile = node.get(&format!("{SETTINGS_FILE_PATH}?accounts=false")).await?;
    if file.node.maker.is_some_and(|old| !old.is_at_par() || old.unit != terms.unit) {
        return Err(Exit::Refused.because("the node is a maker on other terms: add these methods to those"));
    }
    node.client.put::<()>("/v1/maker", &terms).await.map_err(explain)?;
    node.say(format!("The node converts {} between these hubs at par, up to {limit}", terms.unit))
}

impl MakerAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        if let Self::Par { methods, limit } = self {
            return convert_at_par(node, methods, limit).await;
        }
        let risk = node.get::<PricesView>("/v1/prices").await?.risk;
        let risk = risk.ok_or_else(|| Exit::Refused.because("the node is not a maker"))?;
        let (adjustment, done) = match self {
            Self::Par { .. } => unreachable!("it is no adjustment"),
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
