//! A row that failed is tried again under a key that follows from its own.
//!
//! A try begins only when the one before it has failed or come back, which is final. So a row is paid once, whichever runs overlap.

use tallow_engine::business::RemittanceState;
use tallow_engine::{Payment, key_of_try};
use tallow_server::api::{Cause, ClientError};

use crate::node::remote::Node;

pub struct Tries {
    pub latest: Option<Payment>,
    /// That of the try which has not failed or has arrived as another order, or else of the next.
    pub key: String,
}

impl Tries {
    pub async fn of(node: &Node, row_key: &str) -> Result<Self, ClientError> {
        let mut tries = Self { latest: None, key: row_key.into() };
        for next in 2.. {
            match node.client.payment(node.account, &tries.key).await {
                Ok(payment) if may_be_tried_again(&payment) => {
                    tries = Self { latest: Some(payment), key: key_of_try(row_key, next) };
                }
                Ok(payment) => return Ok(Self { latest: Some(payment), ..tries }),
                Err(error) if error.is_rejected() => tries.key = key_of_try(row_key, next),
                Err(ClientError::Refused(problem)) if problem.code == Cause::NotFound => break,
                Err(error) => return Err(error),
            }
        }
        Ok(tries)
    }
}

/// Its payer meant a cancelled row not to be paid.
fn may_be_tried_again(payment: &Payment) -> bool {
    let is_cancelled =
        payment.status.as_ref().is_some_and(|it| it.receipt.state == RemittanceState::Cancelled);
    payment.standing().is_void() && !payment.is_paid_otherwise() && !is_cancelled
}

pub fn is_try_of(key: &str, row_key: &str) -> bool {
    let number = key.strip_suffix(')').and_then(|key| key.rsplit_once(" (try ")?.1.parse().ok());
    key == row_key || number.is_some_and(|number| key == key_of_try(row_key, number))
}

#[cfg(test)]
mod tests {
    use tallow_engine::LONGEST_KEY;

    use super::*;

    #[test]
    fn every_key_has_tries_of_its_own() {
        assert_eq!(key_of_try("may/17", 2), "may/17 (try 2)");
        let [one, other] = ["é", "ê"].map(|last| key_of_try(&format!("{}{last}", "é".repeat(63)), 2));
        assert!(is_try_of(&one, &"é".repeat(64)) && !is_try_of(&other, &"é".repeat(64)));
        assert!(one != other && one.len() <= LONGEST_KEY && one.ends_with(" (try 2)"), "{one}");
    }
}
