//! Reads a maker's prices from a file or a URL, away from the logic's thread.
//!
//! A reading is dated by its source and never by the poll, so a source that has frozen stops swaps.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use reqwest::Response;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tallow_engine::Request;
use tallow_engine::prices::{BidAsk, Price, Reading};
use tallow_money::Name;
use tallow_wire::WallTime;
use tokio::time::MissedTickBehavior;
use utoipa::ToSchema;

use crate::NodeHandle;
use crate::config::{FeedConfig, decode_text};
use crate::fetch::{client_builder, read_up_to};

const MAX_FEED_BYTES: usize = 256 * 1024;
const TIMEOUT: Duration = Duration::from_secs(2);
pub const MIN_PERIOD_MS: u64 = 10;

/// `{"read_at": 1799148000000, "prices": {"KES": "0.00775", "EUR": 1.08}}`. Other keys are ignored.
#[derive(Deserialize)]
struct Document<'a> {
    read_at: Option<f64>,
    /// Raw, so that a bare number never passes through a float.
    #[serde(borrow)]
    prices: BTreeMap<String, &'a RawValue>,
}

/// An entry with two sides. Other keys are ignored.
#[derive(Deserialize)]
struct TwoSided<'a> {
    #[serde(borrow)]
    bid: &'a RawValue,
    ask: &'a RawValue,
    mid: Option<&'a RawValue>,
}

/// The entries that a reading goes without, and why. Each stops only its own asset.
#[derive(Debug, Default, PartialEq, Serialize, ToSchema)]
pub struct Skipped {
    pub skipped: BTreeMap<String, String>,
}

enum Source {
    File(String),
    Url(reqwest::Client, reqwest::Url),
}

/// Polls until the process ends. It returns only if the feed's settings cannot work.
pub async fn poll(config: Option<FeedConfig>, node: NodeHandle) -> anyhow::Result<()> {
    let Some(FeedConfig { source, every_ms }) = config else { return std::future::pending().await };
    let source = Source::new(source)?;
    // Or a maker that restarts would have no price until its second poll.
    while node.ready().is_err() {
        tokio::time::sleep(Duration::from_millis(MIN_PERIOD_MS)).await;
    }
    let mut ticks = tokio::time::interval(Duration::from_millis(every_ms));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut is_failing, mut last_skipped) = (false, Skipped::default());
    loop {
        ticks.tick().await;
        let outcome = pass_on(&source, &node).await;
        match (&outcome, is_failing) {
            (Err(error), false) => tracing::warn!("the price feed is failing: {error:#}"),
            (Ok(_), true) => tracing::info!("the price feed works again"),
            _ => {}
        }
        is_failing = outcome.is_err();
        if let Ok(skipped) = outcome {
            let is_new = |(asset, _): &(&String, _)| !last_skipped.skipped.contains_key(*asset);
            if let Some((asset, cause)) = skipped.skipped.iter().find(is_new) {
                tracing::warn!(?asset, ?cause, all = skipped.skipped.len(), "the price feed has a bad entry");
            }
            last_skipped = skipped;
        }
    }
}

async fn pass_on(source: &Source, node: &NodeHandle) -> anyhow::Result<Skipped> {
    let (reading, skipped) = source.read().await?;
    node.ask(Request::Feed(reading)).await??;
    Ok(skipped)
}

impl Source {
    fn new(source: String) -> anyhow::Result<Self> {
        if !source.contains("://") {
            return Ok(Self::File(source));
        }
        Ok(Self::Url(client_builder().timeout(TIMEOUT).build()?, source.parse()?))
    }

    async fn read(&self) -> anyhow::Result<(Reading, Skipped)> {
        match self {
            Self::File(path) => {
                let owned = path.clone();
                let reading = tokio::task::spawn_blocking(move || read_file(&owned)).await?;
                reading.with_context(|| format!("in {path}"))
            }
            Self::Url(client, url) => {
                // A feed's URL often holds its key, so errors leave it out.
                let response = client.get(url.clone()).send().await.and_then(Response::error_for_status);
                parse(
                    &read_up_to(response.map_err(reqwest::Error::without_url)?, MAX_FEED_BYTES).await?,
                    None,
                )
            }
        }
    }
}

fn read_file(path: &str) -> anyhow::Result<(Reading, Skipped)> {
    let file = File::open(path)?;
    let modified = WallTime(0) + file.metadata()?.modified()?.duration_since(UNIX_EPOCH)?;
    let mut bytes = Vec::new();
    file.take(MAX_FEED_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    parse(&bytes, Some(modified))
}

/// `modified` dates a document that has no `read_at`. A price of `null` is as good as none.
pub fn parse(bytes: &[u8], modified: Option<WallTime>) -> anyhow::Result<(Reading, Skipped)> {
    ensure!(bytes.len() <= MAX_FEED_BYTES, "the feed is over {MAX_FEED_BYTES} bytes");
    let text = decode_text(bytes)?;
    let document: Document<'_> = serde_json::from_str(&text).context("the feed is not the JSON expected")?;
    let read_at = document.read_at.map(|ms| WallTime(ms as u64)).or(modified);
    let read_at = read_at.context("the feed needs read_at, in milliseconds since 1970")?;
    let (mut prices, mut sides, mut skipped) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for (asset, raw) in document.prices.into_iter().filter(|(_, raw)| raw.get() != "null") {
        match parse_entry(&asset, raw) {
            Ok((asset, mid, given)) => {
                prices.insert(asset, mid);
                sides.extend(given.map(|it| (asset, it)));
            }
            Err(cause) => _ = skipped.insert(asset, cause.to_string()),
        }
    }
    Ok((Reading { prices, sides, read_at }, Skipped { skipped }))
}

fn parse_entry(asset: &str, raw: &RawValue) -> anyhow::Result<(Name, Price, Option<BidAsk>)> {
    if !raw.get().starts_with('{') {
        return Ok((asset.parse()?, parse_price(raw)?, None));
    }
    let TwoSided { bid, ask, mid } = serde_json::from_str(raw.get()).context("it needs a bid and an ask")?;
    let sides = BidAsk { bid: parse_price(bid)?, ask: parse_price(ask)? };
    let mid = sides.mid(mid.map(parse_price).transpose()?).map_err(anyhow::Error::msg)?;
    Ok((asset.parse()?, mid, Some(sides)))
}

fn parse_price(raw: &RawValue) -> anyhow::Result<Price> {
    let quoted = serde_json::from_str::<String>(raw.get());
    Ok(quoted.as_deref().unwrap_or(raw.get()).parse()?)
}

#[cfg(test)]
mod tests {
    use axum::routing::get;

    use super::*;

    fn price(reading: &Reading, asset: &str) -> String {
        reading.prices[&asset.parse().unwrap()].to_string()
    }

    #[tokio::test]
    async fn a_file_that_is_not_rewritten_keeps_its_date() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let text = "\u{feff}{\"prices\": {\"KES\": \"0.00775\", \"BTC\": 9007199.254740993001}}\r\n";
        std::io::Write::write_all(&mut file, text.as_bytes()).unwrap();
        file.as_file().set_modified(UNIX_EPOCH + Duration::from_secs(1000)).unwrap();

        let (reading, _) = Source::new(file.path().display().to_string()).unwrap().read().await.unwrap();
        assert_eq!(reading.read_at, WallTime(1_000_000));
        assert_eq!(price(&reading, "KES"), "0.00775");
        assert_eq!(price(&reading, "BTC"), "9007199.254740993001");
    }

    #[test]
    fn one_bad_price_stops_one_asset_and_any_valid_json_is_read() {
        let text =
            br#"{"read_at": 1.799148e12, "prices": {"XPT": null, "IRR": 1.2e-06, "K\u0045S": "0.0077\u0035",
            "EUR": -1, "XAU": {"bid": 1}, "GBP": "n/a", "not an asset": 1, "JPY": "\"1\""}}"#;
        let (reading, Skipped { skipped }) = parse(text, None).unwrap();
        assert_eq!((reading.read_at, reading.prices.len()), (WallTime(1_799_148_000_000), 2));
        assert_eq!([price(&reading, "IRR"), price(&reading, "KES")], ["0.0000012", "0.00775"]);
        assert_eq!(Vec::from_iter(skipped.keys()), ["EUR", "GBP", "JPY", "XAU", "not an asset"]);
    }

    #[test]
    fn a_bid_and_an_ask_give_the_mid_price_unless_they_are_crossed() {
        let text = br#"{"read_at": 1, "prices": {"KES": {"bid": "0.0077", "ask": 0.0078, "size": 5},
            "EUR": {"bid": 1, "ask": 1.2, "mid": 1.05}, "GBP": {"bid": 1.3, "ask": 1.2},
            "JPY": {"bid": 1, "ask": 1.1, "mid": 2}, "MXN": {"bid": 1, "ask": 20}}}"#;
        let (reading, Skipped { skipped }) = parse(text, None).unwrap();
        assert_eq!([price(&reading, "KES"), price(&reading, "EUR")], ["0.00775", "1.05"]);
        assert!(reading.sides.keys().eq(reading.prices.keys()));
        assert_eq!(Vec::from_iter(skipped.keys()), ["GBP", "JPY", "MXN"]);
    }

    #[tokio::test]
    async fn the_first_poll_waits_for_the_node_to_start() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        std::io::Write::write_all(&mut file, br#"{"prices": {"EUR": 1.08}}"#).unwrap();
        let config = FeedConfig { source: file.path().display().to_string(), every_ms: 3_600_000 };
        let inbox = crate::handle::Inbox::new(std::task::Waker::noop().clone());
        tokio::spawn(poll(Some(config), inbox.handle()));
        tokio::time::sleep(Duration::from_millis(100)).await;

        inbox.handle().open();
        let is_fed = async {
            while inbox.take().is_empty() {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), is_fed).await.expect("it does not wait an hour");
    }

    #[tokio::test]
    async fn a_url_must_date_its_own_reading() {
        let feeds = axum::Router::new()
            .route("/dated", get(async || r#"{"base": "USD", "read_at": 5, "prices": {"EUR": 1.08}}"#))
            .route("/undated", get(async || r#"{"prices": {"EUR": 1.08}}"#))
            .route("/large", get(async || " ".repeat(2 * MAX_FEED_BYTES)));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(axum::serve(listener, feeds).into_future());
        let read =
            async |path| Source::new(format!("http://{address}/{path}?key=secret")).unwrap().read().await;

        let (reading, _) = read("dated").await.unwrap();
        assert_eq!((reading.read_at, price(&reading, "EUR").as_str()), (WallTime(5), "1.08"));
        for (path, cause) in [("undated", "read_at"), ("large", "over"), ("gone", "404")] {
            let error = format!("{:#}", read(path).await.unwrap_err());
            assert!(error.contains(cause) && !error.contains("secret"), "{error}");
        }
    }
}
