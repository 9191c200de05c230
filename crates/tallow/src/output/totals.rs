//! The end of a hub's statement, where its lines and its holds come to the balance.

use tallow_server::api::HubTotals;

use super::{Format, print, row, table};

impl Format {
    /// `None` is from a hub that cannot say.
    pub fn hub_totals(&self, totals: Option<Vec<HubTotals>>) -> anyhow::Result<()> {
        let totals = totals.ok_or_else(|| anyhow::anyhow!(TOO_OLD))?;
        self.show(&totals, |totals| describe(totals))
    }

    /// JSON stays one list of lines.
    pub fn hub_totals_after_lines(&self, totals: Option<Vec<HubTotals>>) -> anyhow::Result<()> {
        if self.json {
            return Ok(());
        }
        print(format!("\n{}", totals.as_deref().map_or_else(|| format!("Note: {TOO_OLD}"), describe)))
    }
}

const TOO_OLD: &str = "the hub must be upgraded before it can say what holds have moved";

fn describe(totals: &[HubTotals]) -> String {
    let cells = |it: &HubTotals| row![it.asset, it.lines, -it.funded, it.released, it.captured, it.available];
    table(
        ["asset", "lines", "into holds", "released back", "captured", "available"],
        totals.iter().map(cells),
    )
}
