//! The node's funds, how long they last, and what it has turned away.

use clap::{Args, Subcommand};
use tallow_engine::treasury::{TreasuryView, runway_in_words};
use tallow_engine::{Band, Move};
use tallow_money::{Signed, Total};

use super::remote::Node;
use crate::output::{or_dash, row, table, timestamp};
use crate::sum::{Currency, typed};

const HOUR_S: u32 = 3_600;
/// With `--json` there are all.
const MAX_TURNED_AWAY: usize = 20;

#[derive(Args)]
pub struct Treasury {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(Subcommand)]
enum Action {
    /// Set a method's band, in place of any that it has. You are warned when its funds leave it
    Set {
        /// Such as KES or KES@nairobi
        asset: Currency,
        #[arg(long, value_name = "AMOUNT", value_parser = typed::<Total>, required_unless_present = "max")]
        min: Option<Total>,
        #[arg(long, value_name = "AMOUNT", value_parser = typed::<Total>)]
        max: Option<Total>,
        /// How long a deposit takes. It is asked for early if the funds would not last as long [default: 24]
        #[arg(long, value_name = "HOURS")]
        notice_hours: Option<u16>,
    },
    /// Remove a method's band
    Unset { asset: Currency },
}

impl Treasury {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        match self.action {
            None => node.format.show(&node.get("/v1/treasury").await?, describe),
            Some(Action::Set { asset, min, max, notice_hours }) => {
                let notice_s = notice_hours.map_or(Band::usual_notice_s(), |hours| u32::from(hours) * HOUR_S);
                let (method, band) =
                    (node.method(asset).await?, Band { min: min.unwrap_or_default(), max, notice_s });
                let done = format!(
                    "When the funds leave this band, you are asked to bring them to {} {method}",
                    band.target()
                );
                node.put(&format!("/v1/bands/{method}"), &band, done).await
            }
            Some(Action::Unset { asset }) => {
                let method = node.method(asset).await?;
                let (what, path) = (format!("band for {method}"), format!("/v1/bands/{method}"));
                node.remove(what, &path, |all| all.bands.contains_key(&method)).await
            }
        }
    }
}

fn describe(TreasuryView { methods, positions, turned_away, .. }: &TreasuryView) -> String {
    let runway = |seconds: Option<u64>| or_dash(seconds.map(runway_in_words));
    let due =
        |due: &Option<Move>| or_dash(due.as_ref().map(|it| format!("{} {}", it.action.verb(), it.amount)));
    let rows = methods.iter().map(|it| {
        let [min, max] = [it.band.map(|band| band.min), it.band.and_then(|band| band.max)].map(or_dash);
        row![it.method, it.funds, min, max, roughly(it.per_day), runway(it.runway_s), due(&it.due)]
    });
    let mut parts = vec![table(["method", "funds", "min", "max", "a day", "runway", "to do"], rows)];
    if !positions.is_empty() {
        let rows = positions.iter().map(|it| {
            row![it.asset, it.position, it.limit, roughly(it.per_day), runway(it.runway_s), due(&it.due)]
        });
        parts.push(table(["asset", "position", "limit", "a day", "runway", "to do"], rows));
    }
    if !turned_away.is_empty() {
        let rows = turned_away.iter().take(MAX_TURNED_AWAY).map(|it| {
            let amount = format!("{} {}", it.refusals.amount, it.obstacle.method);
            row![amount, it.refusals.count, timestamp(it.last_at), it.remedy]
        });
        parts.push(table(["turned away", "times", "last", "it needed"], rows));
    }
    parts.extend((turned_away.len() > MAX_TURNED_AWAY).then(|| "--json lists the rarer causes too.".into()));
    parts.join("\n\n")
}

/// To three digits, since it is an estimate.
fn roughly(pace: Signed) -> Signed {
    pace - Signed(pace.0 % 10i128.pow(pace.0.abs().max(100).ilog10() - 2))
}
