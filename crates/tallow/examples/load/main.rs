//! Times one interface of a running node, with a fixed number of requests in flight, and prints JSON.
//!
//! `tests/interop/bench.js` sets up the nodes and runs it. The BTP load works against any connector.

mod packets;
mod payments;

use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use hdrhistogram::Histogram;
use serde_json::json;
use tallow_money::Name;

/// The system allocator took a fifth of the time of an HTTP load, which then held the node back.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Clone, Copy, ValueEnum)]
enum Interface {
    Btp,
    IlpOverHttp,
    Payments,
    Batch,
    Quotes,
    History,
}

#[derive(Clone, Parser)]
struct Load {
    interface: Interface,
    /// The API's URL, or the sender's own for BTP and ILP over HTTP
    #[arg(long)]
    url: String,
    #[arg(long)]
    token: String,
    #[arg(long, default_value = "main")]
    account: Name,
    /// The receiver's address
    #[arg(long)]
    to: String,
    /// A BTP URL, with its token, at which to fulfil the packets
    #[arg(long)]
    receiver: Option<String>,
    #[arg(long, default_value_t = 1)]
    in_flight: usize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

struct Tally {
    /// Of the requests that succeeded, in microseconds.
    latencies: Histogram<u64>,
    failed: u64,
}

impl Tally {
    fn new() -> Self {
        Self { latencies: Histogram::new(3).expect("three digits are allowed"), failed: 0 }
    }

    fn count(&mut self, since: Instant, succeeded: bool) {
        if succeeded {
            self.latencies += since.elapsed().as_micros() as u64;
        } else {
            self.failed += 1;
        }
    }
}

impl Load {
    fn end(&self) -> Instant {
        Instant::now() + Duration::from_secs(self.seconds)
    }

    /// Runs `request` over and over, on as many tasks as there are to be requests in flight.
    async fn repeat<F>(&self, request: impl Fn() -> F + Clone + Send + 'static) -> anyhow::Result<Tally>
    where
        F: Future<Output = anyhow::Result<bool>> + Send,
    {
        let (end, mut tasks, mut total) = (self.end(), tokio::task::JoinSet::new(), Tally::new());
        for request in vec![request; self.in_flight] {
            tasks.spawn(async move {
                let mut tally = Tally::new();
                while let since = Instant::now()
                    && since < end
                {
                    tally.count(since, request().await?);
                }
                anyhow::Ok(tally)
            });
        }
        for tally in tasks.join_all().await {
            let Tally { latencies, failed } = tally?;
            total.latencies += latencies;
            total.failed += failed;
        }
        Ok(total)
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let load = Load::parse();
    if let Some(receiver) = &load.receiver {
        packets::start_receiver(receiver).await?;
    }
    let start = Instant::now();
    let Tally { latencies, failed } = match load.interface {
        Interface::Btp => packets::over_btp(&load).await?,
        Interface::IlpOverHttp => packets::over_http(&load).await?,
        Interface::Payments => payments::singly(&load).await?,
        Interface::Batch => payments::in_a_batch(&load).await?,
        Interface::Quotes => payments::quotes(&load).await?,
        Interface::History => payments::history(&load).await?,
    };
    let (done, ms) = (latencies.len(), |quantile| latencies.value_at_quantile(quantile) as f64 / 1000.0);
    let per_s = (done as f64 / start.elapsed().as_secs_f64()).round();
    println!(
        "{}",
        json!({"done": done, "failed": failed, "per_s": per_s, "p50_ms": ms(0.5), "p99_ms": ms(0.99)})
    );
    Ok(())
}
