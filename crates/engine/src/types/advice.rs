//! What a payment's owner should do next. It is shown with the payment, and never stored.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::types::failure::{AdvisedFailure, Failure};
use crate::types::history::PaymentOutcome;
use crate::types::history::{Payment, PaymentState};

impl Payment {
    /// What to do next. That of its failure is right only if nothing has arrived, and nothing may.
    pub fn advice(&self) -> Option<&'static str> {
        match self.standing() {
            PaymentState::Partial | PaymentState::Failed if self.order.is_way_back() => Some(
                "Ask for it again, with a minimum or another address if need be. Only what is left goes.",
            ),
            PaymentState::Complete => None,
            PaymentState::Pending => Some("Do not pay again: it may still arrive."),
            PaymentState::Abandoned => Some("Do not pay again until the receiver has said how much arrived."),
            PaymentState::Partial => Some("Part has arrived, so pay only the rest, under a new key."),
            PaymentState::Returning => Some(
                "The receiver gets nothing, and what was sent is on its way back. To pay again, use a new key.",
            ),
            PaymentState::Returned => Some("The receiver got nothing. To pay again, use a new key."),
            PaymentState::Failed => self.failure.as_ref().map(Failure::advice),
        }
    }
}

impl Serialize for Payment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Advised<'a> {
            #[serde(flatten, with = "Payment")]
            payment: &'a Payment,
            outcome: PaymentOutcome,
            #[serde(skip_serializing_if = "Option::is_none")]
            failure: Option<AdvisedFailure>,
        }

        let advice = self.advice().unwrap_or_default();
        let failure =
            self.failure.clone().map(|Failure { code, message }| AdvisedFailure { code, message, advice });
        Advised { payment: self, outcome: self.outcome(), failure }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Payment {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::deserialize(deserializer)
    }
}
