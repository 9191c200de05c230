//! A row that failed is tried again under a key that follows from its own.
//!
//! A try begins only when the one before it has failed or come back, which is final. So a row is paid once, whichever runs overlap.
//! The node refuses a try of a row that has been cancelled since it was looked up.

use tallow_engine::business::RemittanceState;
use tallow_engine::{MOST_SUPERSEDED, Payment, PaymentOutcome, key_of_try};
use tallow_server::api::{Cause, ClientError, NewPayment, Problem};

use crate::node::remote::{Node, is_refusal};

pub struct Tries {
    pub latest: Option<Payment>,
    /// That of the try which has not failed or has arrived as another order, or else of the next.
    pub key: String,
}

impl Tries {
    pub async fn of(node: &Node, row_key: &str) -> Result<Self, ClientError> {
        Self::walk(node, row_key, None).await
    }

    /// Also asks the row's receiver for the tries that a restore may have lost.
    pub async fn with_lost(node: &Node, row: &NewPayment) -> Result<Self, ClientError> {
        Self::walk(node, &row.key, Some(row)).await
    }

    async fn walk(node: &Node, row_key: &str, row: Option<&NewPayment>) -> Result<Self, ClientError> {
        // No new try follows a barrier, but one that has been made is looked for.
        let (mut tries, mut barrier) = (Self { latest: None, key: row_key.into() }, None);
        for next in 2.. {
            let mut found = node.client.payment(node.account, &tries.key).await;
            let is_new = matches!(&found, Err(ClientError::Refused(it)) if it.code == Cause::NotFound);
            let may_be_lost = |row: &&NewPayment| match &found {
                Ok(it) => it.found_nothing() && NewPayment::from(it.order.clone()).to != row.to,
                Err(_) => is_new && barrier.is_some(),
            };
            if let Some(row) = row.filter(may_be_lost) {
                let question = NewPayment { key: tries.key.clone(), lost: true, ..row.clone() };
                match node.client.pay(node.account, &question).await {
                    // The node has had no restore lately, or is of an earlier release.
                    Err(ClientError::Refused(it)) if it.code == Cause::Invalid => {}
                    answer => found = answer,
                }
            }
            // Its receiver may be gone for good, which is why a later try went elsewhere.
            let asks_elsewhere = |it: &Payment| {
                it.is_asking() && row.is_none_or(|row| NewPayment::from(it.order.clone()).to != row.to)
            };
            match found {
                Ok(payment)
                    if is_new
                        && payment.found_nothing()
                        && (!payment.is_superseded() || next as usize > MOST_SUPERSEDED) =>
                {
                    break;
                }
                Ok(payment) if may_be_tried_again(&payment) => tries.latest = Some(payment),
                Ok(payment) if may_have_been_followed(&payment) || !is_new && asks_elsewhere(&payment) => {
                    barrier = Some(Self { latest: Some(payment), key: tries.key });
                }
                Ok(payment) => return Ok(Self { latest: Some(payment), ..tries }),
                Err(error) if error.is_rejected() => {}
                Err(ClientError::Refused(problem)) if problem.code == Cause::NotFound => break,
                Err(error) => return Err(error),
            }
            tries.key = key_of_try(row_key, next);
        }
        Ok(barrier.unwrap_or(tries))
    }
}

/// The key of the try that speaks for a row. That of any other payment speaks for itself.
pub async fn current_key(node: &Node, key: &str) -> Result<String, ClientError> {
    let own = node.client.payment(node.account, key).await;
    match own {
        Ok(payment) if !payment.standing().is_void() => return Ok(key.into()),
        Err(error) if !error.is_rejected() => {
            return if is_refusal(&error) || error.awaits_approval() { Ok(key.into()) } else { Err(error) };
        }
        _ => {}
    }
    match Tries::of(node, key).await {
        Ok(tries) => Ok(tries.latest.map_or(key.into(), |it| it.order.key)),
        Err(ClientError::Refused(Problem { approval: Some(ref waits), .. }))
            if let Some(order) = &waits.order =>
        {
            Ok(order.key.clone())
        }
        Err(error) => Err(error),
    }
}

/// Lost books may have seen it come back, and release 7ee4699c tried a cancelled row again.
fn may_have_been_followed(payment: &Payment) -> bool {
    use PaymentOutcome::{ComingBack, GivenUp, InDoubt};
    matches!(payment.outcome(), ComingBack | GivenUp | InDoubt)
        || payment.standing().is_void() && is_cancelled(payment)
}

pub fn is_cancelled(payment: &Payment) -> bool {
    payment.cancelled
        || payment.status.as_ref().is_some_and(|it| it.receipt.state == RemittanceState::Cancelled)
}

pub fn may_be_tried_again(payment: &Payment) -> bool {
    payment.standing().is_void() && is_left_to_retry(payment)
}

/// Now, or once it has come back. Its payer meant a cancelled row not to be paid.
pub fn is_left_to_retry(payment: &Payment) -> bool {
    let is_unpaid = payment.standing().is_void() || payment.outcome() == PaymentOutcome::ComingBack;
    is_unpaid && !payment.is_paid_otherwise() && !is_cancelled(payment)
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
