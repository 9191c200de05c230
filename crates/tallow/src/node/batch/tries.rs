//! A row that failed is tried again under a key that follows from its own.
//!
//! A try begins only when the one before it has failed, which is final. So a row is paid once, whichever runs overlap.

use tallow_engine::{Payment, PaymentState};
use tallow_server::api::{Cause, ClientError};

use crate::node::remote::Node;

pub struct Tries {
    pub latest: Option<Payment>,
    /// That of the try which has not failed, or else of the next.
    pub key: String,
}

impl Tries {
    pub async fn of(node: &Node, row_key: &str) -> Result<Self, ClientError> {
        let mut tries = Self { latest: None, key: row_key.into() };
        for next in 2.. {
            match node.client.payment(node.account, &tries.key).await {
                Ok(payment) if payment.state == PaymentState::Failed => {
                    tries = Self { latest: Some(payment), key: format!("{row_key} (try {next})") };
                }
                Ok(payment) => return Ok(Self { latest: Some(payment), ..tries }),
                Err(ClientError::Refused(problem)) if problem.code == Cause::NotFound => break,
                Err(error) => return Err(error),
            }
        }
        Ok(tries)
    }
}
