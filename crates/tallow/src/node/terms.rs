//! The options that one payment and a file of them share.

use std::time::Duration;

use clap::Args;
use tallow_engine::Mode;
use tallow_money::Ppm;
use tallow_server::api::{Client, ClientError, NewPayment};

use super::payer::PayerOptions;
use super::remote::Node;
use super::sent::Sent;
use crate::percent::percent;

/// How long past its timeout a payment is waited for, while the node asks the receiver what arrived.
const GRACE_S: u32 = 15;
/// How long after that the node may take to say that the payment is still pending.
const SLOWEST_REPLY: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Terms {
    /// Without a minimum: how far under the quote it lies [default: 1%]
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    slippage: Option<Ppm>,
    #[command(flatten)]
    mode: ModeFlags,
    /// How long the node keeps trying
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=3600))]
    timeout: u32,
    #[command(flatten)]
    payer: PayerOptions,
}

impl Terms {
    pub fn apply(&self, payment: NewPayment) -> NewPayment {
        NewPayment {
            slippage_ppm: self.slippage.filter(|_| payment.minimum.or(payment.deliver).is_none()),
            payer: self.payer.payer(),
            mode: self.mode(),
            timeout_s: Some(self.timeout),
            ..payment
        }
    }

    pub fn mode(&self) -> Mode {
        self.mode.chosen()
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }

    /// A client that outwaits a payment, and the `wait_s` to ask for.
    pub fn patient_client(&self, node: &Node) -> (Client, u32) {
        let wait_s = self.timeout + GRACE_S;
        (node.client.with_timeout(Duration::from_secs(wait_s.into()) + SLOWEST_REPLY), wait_s)
    }

    pub async fn send(&self, node: &Node, payment: NewPayment) -> Result<Sent, ClientError> {
        let (payment, (client, wait_s)) = (self.apply(payment), self.patient_client(node));
        let answer = client.post(&node.account_path(&format!("/payments?wait_s={wait_s}")), &payment).await;
        Sent::of(node, &payment, answer).await
    }
}

// Without either, a payment arrives whole or not at all.
#[derive(Args)]
pub struct ModeFlags {
    /// Go whole if a route has room, and otherwise in pieces. It may stop partway
    #[arg(long, conflicts_with = "streamed")]
    auto: bool,
    /// The same, but each packet must meet the minimum as a rate
    #[arg(long)]
    streamed: bool,
}

impl ModeFlags {
    pub fn chosen(&self) -> Mode {
        match self {
            Self { auto: true, .. } => Mode::Auto,
            Self { streamed: true, .. } => Mode::Streamed,
            _ => Mode::Whole,
        }
    }
}
