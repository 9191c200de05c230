//! What became of each row, and of the file.

use std::collections::BTreeMap;

use serde::Serialize;
use tallow_engine::{Payment, PaymentState};
use tallow_money::Total;
use tallow_server::api::ClientError;

use super::tries::is_cancelled;
use crate::exit::Exit;
use crate::node::remote::is_refusal;
use crate::node::sent::{EARLIER, Sent, cause, exit_for, failure, words_of};
use crate::output::row;

#[derive(Serialize)]
pub struct Outcome {
    pub line: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payment: Option<Payment>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
    /// The payment is an earlier run's, whose memo or terms differ from the row's.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    earlier: bool,
    #[serde(skip)]
    exit: Option<Exit>,
}

impl Outcome {
    pub const HEADER: [&str; 5] = ["line", "state", "sent", "delivered", "cause"];

    pub fn new(line: u64, result: Result<Sent, ClientError>) -> Self {
        match result {
            Ok(Sent { payment, is_earlier: earlier }) => {
                Self { line, earlier, exit: exit_for(&payment), payment: Some(payment), error: None }
            }
            // The node advises a new key, which for a file would pay every row again.
            Err(error) if error.is_rejected() => Self::unanswered(
                line,
                Exit::Refused,
                "it was rejected: to ask again, run the same command with --retry-failed",
            ),
            Err(error) => {
                // An earlier run may have paid the row.
                let exit = if error.awaits_approval() {
                    Exit::Waits
                } else if is_refusal(&error) && !error.is_unheard() {
                    Exit::Refused
                } else {
                    Exit::Unknown
                };
                Self::unanswered(line, exit, error)
            }
        }
    }

    pub fn unanswered(line: u64, exit: Exit, cause: impl ToString) -> Self {
        Self { line, exit: Some(exit), payment: None, earlier: false, error: Some(cause.to_string()) }
    }

    pub fn cells(&self) -> [String; 5] {
        let Some(payment) = &self.payment else {
            let state = match self.exit {
                Some(Exit::Refused) => "Refused",
                Some(Exit::Waits) => "Waiting",
                _ => "Unknown",
            };
            return row![self.line, state, "-", "-", self.error.as_deref().unwrap_or_default()];
        };
        let sent = format!("{} {}", payment.sent, payment.order.from);
        let delivered = format!("{} {}", payment.delivered, payment.delivered_in());
        let cause = match (self.earlier, payment.standing()) {
            (true, PaymentState::Complete) => "paid before, with another memo or other terms".into(),
            (true, _) => format!("{EARLIER}. {}", cause_of(payment)),
            (false, _) => cause_of(payment),
        };
        row![self.line, format!("{:?}", payment.standing()), sent, delivered, cause]
    }
}

/// The node advises a new key, which for a file would pay every row again.
fn cause_of(payment: &Payment) -> String {
    let advice = match payment.standing() {
        PaymentState::Failed | PaymentState::Returning | PaymentState::Returned if is_cancelled(payment) => {
            "No run pays a cancelled row. To pay it after all, give the row a new key."
        }
        _ if payment.is_superseded() || payment.is_paid_otherwise() => return failure(payment),
        _ if payment.found_nothing() => {
            "Repeat the file's other runs. Once the restore is finished, run the last with --retry-failed."
        }
        PaymentState::Failed | PaymentState::Returned => {
            "Remove the cause, and run the same command with --retry-failed."
        }
        PaymentState::Partial => "Part has arrived, so pay only the rest, apart from this file.",
        PaymentState::Returning => "Once it has come back, run the same command with --retry-failed.",
        PaymentState::Complete if let Some(status) = &payment.status => return words_of(status),
        _ => return failure(payment),
    };
    cause(payment).map_or(String::new(), |cause| format!("{cause}. {advice}"))
}

#[derive(Default)]
pub struct Tally {
    /// How many rows have each exit code.
    exits: BTreeMap<Option<Exit>, usize>,
    /// Rows whose doubt the operator has settled. The node will never learn what arrived.
    settled: usize,
}

impl Tally {
    pub fn add(&mut self, outcome: &Outcome) {
        *self.exits.entry(outcome.exit).or_default() += 1;
        let is_settled =
            |it: &Payment| it.standing() == PaymentState::Abandoned && it.in_doubt == Total::ZERO;
        self.settled += usize::from(outcome.payment.as_ref().is_some_and(is_settled));
    }

    pub fn verdict(&self) -> anyhow::Result<()> {
        let count = |exit| self.exits.get(&exit).copied().unwrap_or(0);
        let rows = self.exits.values().sum::<usize>();
        let (exit, advice) = match rows {
            all if count(None) == all => return Ok(()),
            _ if count(Some(Exit::Unknown)) > self.settled => {
                (Exit::Unknown, "run the same command again to learn the rest")
            }
            _ if self.settled > 0 => (Exit::Unknown, SETTLED),
            _ if count(Some(Exit::Waits)) > 0 => (Exit::Waits, WAITS),
            all if count(Some(Exit::Refused)) == all => (Exit::Refused, RETRY),
            _ => (Exit::Partial, RETRY),
        };
        Err(exit.because(format!("{} of {rows} payments are complete: {advice}", count(None))))
    }
}

const RETRY: &str =
    "running it again retries the refused rows, and --retry-failed also those that failed or were rejected";
const WAITS: &str =
    "the rows that wait are paid once they are approved. Run it again then, to see how they ended";
const SETTLED: &str =
    "no run will change an abandoned row that has been settled: ask its receiver what arrived";
