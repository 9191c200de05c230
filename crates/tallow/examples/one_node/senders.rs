//! The customers of every node but the first. Each pays all the others in turn, with a fixed number in flight.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::Context;
use clap::Args;
use futures_util::{StreamExt, stream};
use hdrhistogram::Histogram;
use tallow_engine::PaymentState;
use tallow_lab::mesh::Listing;
use tallow_money::{Amount, Name};
use tallow_server::api::{Client, Destination, NewPayment, Outcome};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// Small enough that no customer needs more money.
const PACKET_USD: f64 = 0.001;

#[derive(Args, Clone, Copy)]
pub struct Shape {
    /// In each payment. Scenarios have 6.1 on average
    #[arg(long, default_value_t = 6)]
    packets: u64,
    /// Payments in flight from each sender
    #[arg(long, default_value_t = 24)]
    in_flight: usize,
}

struct Tally {
    /// Of complete payments, in milliseconds.
    latencies: Histogram<u64>,
    /// The others, by cause.
    failed: BTreeMap<String, u64>,
}

pub struct Senders {
    tally: Arc<Mutex<Tally>>,
    _tasks: JoinSet<()>,
}

struct Sender {
    api: Client,
    account: Name,
    receivers: Vec<Destination>,
    packet: Amount,
    shape: Shape,
    tally: Arc<Mutex<Tally>>,
}

impl Senders {
    pub fn start(Listing { nodes, methods, .. }: &Listing, shape: Shape) -> anyhow::Result<Self> {
        let tally = Arc::new(Mutex::new(Tally { latencies: Histogram::new(3)?, failed: BTreeMap::new() }));
        let (nodes, mut tasks) = (&nodes[1..], JoinSet::new());
        for (at, node) in nodes.iter().enumerate() {
            let method =
                methods.iter().find(|method| method.name == node.account.method).context("no method")?;
            let others = nodes[at + 1..].iter().chain(&nodes[..at]);
            let sender = Sender {
                api: Client::new(&node.api, &node.account.token)?,
                account: node.account.name,
                receivers: others.map(|other| Destination::Address(other.account.address)).collect(),
                packet: Amount((PACKET_USD / method.usd * Amount::whole(1).0 as f64) as u64),
                shape,
                tally: tally.clone(),
            };
            tasks.spawn(async {
                sender.pay().await.unwrap_or_else(|error| eprintln!("a sender stopped: {error:#}"))
            });
        }
        Ok(Self { tally, _tasks: tasks })
    }

    /// Describes the payments that have ended since the last call.
    pub fn take_tally(&self) -> String {
        let Tally { latencies, failed } = &mut *self.tally.lock().expect("no holder panics");
        let [p50, p99] = [0.5, 0.99].map(|quantile| latencies.value_at_quantile(quantile));
        latencies.reset();
        format!("p50 {p50} ms, p99 {p99} ms, failed {:?}", std::mem::take(failed))
    }
}

impl Sender {
    async fn pay(self) -> anyhow::Result<()> {
        let (queue, mut payments) = mpsc::unbounded_channel();
        let lines = stream::poll_fn(move |cx| payments.poll_recv(cx));
        let (mut outcomes, mut sent_at) = (self.api.pay_all(self.account, lines).await?, Vec::new());
        for answered in 0.. {
            while sent_at.len() < answered + self.shape.in_flight {
                queue.send(self.payment(sent_at.len()))?;
                sent_at.push(Instant::now());
            }
            let outcome = outcomes.next().await.context("the node ended the batch")??;
            let mut tally = self.tally.lock().expect("no holder panics");
            match failure(&outcome) {
                None => tally.latencies += sent_at[outcome.line as usize].elapsed().as_millis() as u64,
                Some(cause) => *tally.failed.entry(cause).or_default() += 1,
            }
        }
        Ok(())
    }

    fn payment(&self, number: usize) -> NewPayment {
        let (to, amount) =
            (&self.receivers[number % self.receivers.len()], self.packet.0 * self.shape.packets);
        NewPayment {
            packet: Some(self.packet),
            ..NewPayment::new(number.to_string(), to.clone(), Amount(amount))
        }
    }
}

fn failure(Outcome { payment, error, .. }: &Outcome) -> Option<String> {
    match payment {
        Some(payment) if payment.state == PaymentState::Complete => None,
        Some(payment) => Some(payment.failure.as_ref().map_or("pending", |failure| &failure.message).into()),
        None => Some(format!("refused: {}", error.as_ref().map_or("", |problem| &problem.message))),
    }
}
