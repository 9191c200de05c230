//! The options that one payment and a file of them share.

use std::time::{Duration, Instant};

use clap::Args;
use tallow_engine::{Mode, Payment, PaymentState};
use tallow_money::{Ppm, Total};
use tallow_server::api::{Client, ClientError, NewPayment};

use super::payer::PayerOptions;
use super::remote::Node;
use super::sent::Sent;
use crate::percent::percent;

/// How long past its timeout a payment is waited for, while the node asks the receiver what arrived.
const GRACE_S: u32 = 15;
/// A proxy gives up on an answer after a minute, so a longer wait is made of several requests.
const LONGEST_WAIT_S: u32 = 45;
/// How long after that the node may take to say that the payment is still pending.
const SLOWEST_REPLY: Duration = Duration::from_secs(5);
/// Before a request is made again.
pub const PAUSE: Duration = Duration::from_millis(100);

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
            slippage_ppm: self
                .slippage
                .filter(|_| payment.minimum.or(payment.deliver).is_none() && payment.quote.is_none()),
            payer: self.payer.payer(),
            mode: if payment.invoice.is_some() && self.mode() == Mode::Whole {
                Mode::Atomic
            } else {
                self.mode()
            },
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

    /// Whether a payment that a request has left pending may still be within its time.
    pub fn outlasts_a_request(&self) -> bool {
        self.timeout + GRACE_S > LONGEST_WAIT_S
    }

    /// A client that outwaits a request, and the `wait_s` to ask for.
    pub fn patient_client(&self, node: &Node) -> (Client, u32) {
        let wait_s = LONGEST_WAIT_S.min(self.timeout + GRACE_S);
        (node.client.with_timeout(Duration::from_secs(wait_s.into()) + SLOWEST_REPLY), wait_s)
    }

    pub async fn send(&self, node: &Node, payment: NewPayment) -> Result<Sent, ClientError> {
        let (payment, (client, wait_s)) = (self.apply(payment), self.patient_client(node));
        let path = node.account_path(&format!("/payments?wait_s={wait_s}"));
        let patience = self.timeout() + Duration::from_secs(GRACE_S.into());
        let (mut give_up, mut sent) = (Instant::now() + patience, Total::ZERO);
        // An atomic payment goes on for as long as its pieces arrive.
        let mut has_time = |payment: &Payment| {
            let is_atomic = payment.order.mode == Mode::Atomic;
            if is_atomic && std::mem::replace(&mut sent, payment.sent) < payment.sent {
                give_up = Instant::now() + patience;
            }
            (is_atomic || self.outlasts_a_request()) && Instant::now() < give_up
        };
        let mut answer: Result<Payment, _> = client.post(&path, &payment).await;
        // If it cannot be asked again, the last word is that it is pending.
        while answer.as_ref().is_ok_and(|payment| payment.state == PaymentState::Pending && has_time(payment))
            && let Ok(later) = client.post(&path, &payment).await
        {
            answer = Ok(later);
            tokio::time::sleep(PAUSE).await;
        }
        Sent::of(node, &payment, answer).await
    }
}

// Without any, a payment goes in one bundle.
#[derive(Args)]
pub struct ModeFlags {
    /// Go whole if a route has room, and otherwise in pieces. It may stop partway
    #[arg(long, conflicts_with = "streamed")]
    auto: bool,
    /// The same, but each packet must meet the minimum as a rate
    #[arg(long)]
    streamed: bool,
    /// Go in pieces if need be, but deliver all or nothing. If it stops partway, the pieces come back
    #[arg(long, conflicts_with_all = ["auto", "streamed"])]
    atomic: bool,
}

impl ModeFlags {
    pub fn chosen(&self) -> Mode {
        match self {
            Self { auto: true, .. } => Mode::Auto,
            Self { streamed: true, .. } => Mode::Streamed,
            Self { atomic: true, .. } => Mode::Atomic,
            _ => Mode::Whole,
        }
    }
}
