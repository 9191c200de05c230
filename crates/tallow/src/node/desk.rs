//! A maker's trades, hedges and profit.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use tallow_engine::business::Profit;
use tallow_engine::prices::{Hedge, HedgeSide, NewHedge, Price, Trade};
use tallow_engine::{Activity, TradePage};
use tallow_money::{Name, Round, Total};
use tallow_server::api::HistoryPage;

use super::maker::MakerAction;
use super::period::Period;
use super::remote::{Node, explain_with_key};
use crate::key::Key;
use crate::output::{columns, or_dash, row, table, timestamp, word};
use crate::sum::SumWords;

pub const TRADE_HEADER: [&str; 10] =
    ["number", "time", "swaps", "bought", "from", "paid", "to", "rate", "sold", "spread"];
const HEDGE_HEADER: [&str; 10] =
    ["time", "key", "side", "amount", "asset", "price", "total", "against", "gain", "unit"];

#[derive(Subcommand)]
pub enum DeskAction {
    /// List the maker's swaps, summed by second and pair, oldest first
    Trades(Trades),
    /// Record a trade that you made outside, such as: buy 100000 KES --at 0.00775
    Hedge(RecordHedge),
    /// List the hedges, newest first
    Hedges(Period),
    /// Show what the maker has made in a period, in one unit
    Profit {
        /// An asset that the maker trades [default: its unit]
        #[arg(long, value_name = "ASSET")]
        unit: Option<Name>,
        #[command(flatten)]
        period: Period,
    },
    #[command(flatten)]
    Steer(MakerAction),
}

#[derive(Args)]
pub struct Trades {
    /// All after the trade with this number [default: the latest 20, or all in the period]
    #[arg(long, value_name = "NUMBER")]
    after: Option<u64>,
    #[command(flatten)]
    period: Period,
}

#[derive(Args)]
pub struct RecordHedge {
    #[arg(value_parser = PossibleValuesParser::new(["buy", "sell"]).map(side))]
    side: HedgeSide,
    #[command(flatten)]
    sum: SumWords,
    /// What one unit of the asset cost or brought
    #[arg(long, value_name = "PRICE")]
    at: Price,
    /// The asset that the price is in [default: the maker's unit]
    #[arg(long, value_name = "ASSET")]
    against: Option<Name>,
    /// Its money has already moved at the hubs, and the positions with it
    #[arg(long)]
    settled: bool,
    /// Take a price over 10% from the maker's own, or an amount that puts the position past its limit
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    key: Key,
}

fn side(word: String) -> HedgeSide {
    if word == "buy" { HedgeSide::Buy } else { HedgeSide::Sell }
}

/// As the maker spells it, if it trades it.
async fn spelt(node: &Node, typed: Option<Name>) -> anyhow::Result<Option<Name>> {
    let Some(typed) = typed else { return Ok(None) };
    let limits = node.settings().await?.maker.map(|maker| maker.position_limits).unwrap_or_default();
    let alike = limits.into_keys().filter(|asset| asset.as_str().eq_ignore_ascii_case(typed.as_str()));
    Ok(alike.max_by_key(|asset| *asset == typed).or(Some(typed)))
}

impl DeskAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        match self {
            Self::Trades(trades) => trades.run(node).await,
            Self::Hedge(hedge) => hedge.run(node).await,
            Self::Hedges(period) => hedges(node, &period).await,
            Self::Profit { unit, period } => profit(node, unit, &period).await,
            Self::Steer(action) => action.run(node).await,
        }
    }
}

impl Trades {
    async fn run(self, node: &Node) -> anyhow::Result<()> {
        let query = match self.period.query() {
            query if query.is_empty() && self.after.is_none() => "&latest=20".into(),
            query => query,
        };
        let mut listing = node.format.listing(TRADE_HEADER);
        let list = |trades: &[Trade]| {
            trades.iter().try_for_each(|trade| listing.add(trade, || [trade_cells(trade)]))?;
            Ok(listing.has_reader())
        };
        read_trades(node, self.after.unwrap_or(0), &query, list).await?;
        listing.finish([])
    }
}

/// `take` gets each page, and says whether it wants the next.
pub async fn read_trades(
    node: &Node,
    after: u64,
    query: &str,
    mut take: impl FnMut(&[Trade]) -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    let mut cursor = Some(after);
    while let Some(after) = cursor {
        let TradePage { trades, next } =
            node.get(&format!("/v1/maker/trades?limit=10000&after={after}{query}")).await?;
        cursor = if take(&trades)? { next } else { None };
    }
    Ok(())
}

pub fn trade_cells(trade: &Trade) -> [String; 10] {
    let Trade { number, at, from, to, swaps, bought, sold, spread } = *trade;
    let rate = or_dash(trade.paid().scale(Total::whole(1), bought, Round::Down));
    row![number, timestamp(at), swaps, bought, from, trade.paid(), to, rate, sold, spread]
}

impl RecordHedge {
    async fn run(self, node: &Node) -> anyhow::Result<()> {
        let Self { side, sum, at: price, against, settled, force, key } = self;
        let (sum, key) = (sum.sum()?, key.or_new());
        let asset = spelt(node, Some(sum.currency.asset)).await?.unwrap_or(sum.currency.asset);
        let against = spelt(node, against).await?;
        let new = NewHedge { key, side, amount: sum.total, asset, price, against, settled, force };
        let hedge =
            node.client.post("/v1/maker/hedges", &new).await.map_err(|it| explain_with_key(it, &new.key))?;
        node.format.show(&hedge, |hedge| table(HEDGE_HEADER, [hedge_cells(hedge)]))
    }
}

fn hedge_cells(hedge: &Hedge) -> [String; 10] {
    let Hedge { key, at, side, amount, asset, price, against, total, gain, unit, .. } = hedge;
    row![timestamp(*at), key, word(side), amount, asset, price, total, against, gain, unit]
}

async fn hedges(node: &Node, period: &Period) -> anyhow::Result<()> {
    let (mut listing, mut before) = (node.format.listing(HEDGE_HEADER), Some(String::new()));
    while let Some(cursor) = before.filter(|_| listing.has_reader()) {
        let HistoryPage { entries, next } =
            node.get(&format!("/v1/maker/hedges?limit=10000{}{cursor}", period.query())).await?;
        for entry in entries {
            if let Activity::Hedge(hedge) = entry {
                listing.add(&hedge, || [hedge_cells(&hedge)])?;
            }
        }
        before = next.map(|next| format!("&before={next}"));
    }
    listing.finish([])
}

async fn profit(node: &Node, unit: Option<Name>, period: &Period) -> anyhow::Result<()> {
    let unit = spelt(node, unit).await?.map(|unit| format!("unit={unit}")).unwrap_or_default();
    let profit = node.get(&format!("/v1/maker/profit?{unit}{}", period.query())).await?;
    node.format.show(&profit, |it: &Profit| {
        let lines = columns([
            row!["Spread", it.spread],
            row!["Revaluation", it.revaluation],
            row!["Hedging", it.hedging],
            row!["Other income", it.other_income],
            row!["Profit", it.profit],
        ]);
        let left_out =
            it.unpriced.iter().map(|asset| format!("\n\nIncome in {asset} is left out: it had no price."));
        let (since, until) = (timestamp(it.since), timestamp(it.until));
        format!("From {since} to {until}, in {}\n\n{lines}{}", it.unit, String::from_iter(left_out))
    })
}
