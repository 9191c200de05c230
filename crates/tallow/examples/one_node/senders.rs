//! The customers who pay. Each pays all its receivers in turn, with a fixed number in flight.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::Context;
use clap::{Args, ValueEnum};
use futures_util::stream;
use hdrhistogram::Histogram;
use serde::Deserialize;
use tallow_drill::mesh::Listing;
use tallow_engine::{Failure, PaymentState};
use tallow_money::Amount;
use tallow_server::api::{Destination, NewPayment, Problem};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// What the measured node does.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Role {
    /// All others pay each other, through the widest node
    Relay,
    /// The narrowest node pays all others
    Sender,
    /// All others pay the narrowest node
    Receiver,
}

impl Role {
    pub fn place(self, listing: &Listing) -> usize {
        if self == Self::Relay { 0 } else { listing.nodes.len() - 1 }
    }

    /// Whom the node at `from` pays, beginning with the next.
    fn receivers(self, listing: &Listing, from: usize) -> impl Iterator<Item = usize> {
        let measured = self.place(listing);
        (from + 1..listing.nodes.len()).chain(0..from).filter(move |to| match self {
            Self::Relay => from != measured && *to != measured,
            Self::Sender => from == measured,
            Self::Receiver => *to == measured,
        })
    }
}

#[derive(Args, Clone, Copy)]
pub struct Shape {
    /// In each payment. Scenarios have 6.1 on average
    #[arg(long, default_value_t = 6)]
    packets: u64,
    /// Small enough that no customer needs more money, and too large for the receivers to ration as dust
    #[arg(long, default_value_t = 0.002)]
    packet_usd: f64,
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
    url: String,
    token: String,
    receivers: Vec<Destination>,
    packet: Amount,
    shape: Shape,
    tally: Arc<Mutex<Tally>>,
}

/// The part of an outcome that every release has. Reading all of it would take the load longer than the node.
#[derive(Deserialize)]
struct Outcome {
    line: usize,
    payment: Option<Ending>,
    error: Option<Problem>,
}

#[derive(Deserialize)]
struct Ending {
    state: PaymentState,
    failure: Option<Failure>,
}

impl Senders {
    pub fn start(listing: &Listing, role: Role, shape: Shape) -> anyhow::Result<Self> {
        let tally = Arc::new(Mutex::new(Tally { latencies: Histogram::new(3)?, failed: BTreeMap::new() }));
        let (Listing { nodes, methods, .. }, mut tasks) = (listing, JoinSet::new());
        for (at, node) in nodes.iter().enumerate() {
            let method =
                methods.iter().find(|method| method.name == node.account.method).context("no method")?;
            let receivers =
                role.receivers(listing, at).map(|to| Destination::Address(nodes[to].account.address));
            let receivers: Vec<_> = receivers.collect();
            if receivers.is_empty() {
                continue;
            }
            let sender = Sender {
                url: format!("{}/v1/accounts/{}/batches", node.api, node.account.name),
                token: node.account.token.clone(),
                receivers,
                packet: Amount((shape.packet_usd / method.usd * Amount::whole(1).0 as f64) as u64),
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
        let (queue, mut chunks) = mpsc::unbounded_channel::<Result<Vec<u8>, Infallible>>();
        let body = reqwest::Body::wrap_stream(stream::poll_fn(move |cx| chunks.poll_recv(cx)));
        let request = reqwest::Client::new().post(&self.url).bearer_auth(&self.token).body(body);
        let mut response = request.send().await?.error_for_status()?;
        let (mut sent_at, mut answered, mut text) = (Vec::new(), 0, Vec::new());
        loop {
            let (mut lines, now) = (Vec::new(), Instant::now());
            while sent_at.len() < answered + self.shape.in_flight {
                serde_json::to_writer(&mut lines, &self.payment(sent_at.len()))?;
                lines.push(b'\n');
                sent_at.push(now);
            }
            if !lines.is_empty() {
                queue.send(Ok(lines))?;
            }
            text.extend_from_slice(&response.chunk().await?.context("the node ended the batch")?);
            let whole = text.iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
            let (mut tally, now) = (self.tally.lock().expect("no holder panics"), Instant::now());
            for outcome in serde_json::Deserializer::from_slice(&text[..whole]).into_iter() {
                let outcome: Outcome = outcome?;
                match failure(&outcome) {
                    None => tally.latencies += (now - sent_at[outcome.line]).as_millis() as u64,
                    Some(cause) => *tally.failed.entry(cause).or_default() += 1,
                }
                answered += 1;
            }
            text.drain(..whole);
        }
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
