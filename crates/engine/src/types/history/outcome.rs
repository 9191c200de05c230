//! What has become of a payment. Its state, its receiver's status and its return each tell a part, and only this
//! module puts them together.

use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer, Serialize};
use tallow_money::Total;
use utoipa::ToSchema;

use super::{Payment, PaymentState, Returned};
use crate::business::RemittanceState;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentOutcome {
    UnderWay,
    /// It was abandoned, and more than `delivered` may have arrived.
    InDoubt,
    Partial,
    /// The receiver has it. A remittance may yet come back.
    Arrived,
    PaidOut,
    ComingBack,
    /// The payee gets nothing, and the account has been given what came back.
    Back,
    /// Its owner has stopped waiting for a return of which nothing has come.
    GivenUp,
    /// Nothing arrived, and nothing was charged.
    Nothing,
}

impl Payment {
    pub fn outcome(&self) -> PaymentOutcome {
        match (self.state, self.returned.as_deref(), self.said()) {
            (PaymentState::Pending, ..) => PaymentOutcome::UnderWay,
            (PaymentState::Failed, ..) => PaymentOutcome::Nothing,
            (PaymentState::Partial, ..) => PaymentOutcome::Partial,
            (_, Some(Returned { restored: Some(_), came_back: Total::ZERO, .. }), _) => {
                PaymentOutcome::GivenUp
            }
            (_, Some(Returned { restored: Some(_), .. }), _) | (PaymentState::Returned, ..) => {
                PaymentOutcome::Back
            }
            (_, Some(_), _) | (PaymentState::Returning, ..) => PaymentOutcome::ComingBack,
            (.., Some(said)) if said.goes_back() => PaymentOutcome::ComingBack,
            (.., Some(RemittanceState::PaidOut)) => PaymentOutcome::PaidOut,
            (PaymentState::Complete, ..) | (.., Some(_)) => PaymentOutcome::Arrived,
            (PaymentState::Abandoned, None, None) => PaymentOutcome::InDoubt,
        }
    }

    /// Its outcome in the words of a state, for lists, filters and exit codes. `state` says only how its sending ended.
    pub fn standing(&self) -> PaymentState {
        match self.outcome() {
            PaymentOutcome::Arrived | PaymentOutcome::PaidOut => PaymentState::Complete,
            PaymentOutcome::ComingBack => PaymentState::Returning,
            PaymentOutcome::Back => PaymentState::Returned,
            // The receiver took all of it and has sent nothing back, so another try could pay twice.
            PaymentOutcome::GivenUp if self.state == PaymentState::Complete => PaymentState::Abandoned,
            _ => self.state,
        }
    }

    /// Whether its receiver has turned down what had arrived, whatever has become of the return.
    pub fn goes_back(&self) -> bool {
        matches!(self.outcome(), PaymentOutcome::ComingBack | PaymentOutcome::Back | PaymentOutcome::GivenUp)
    }

    /// What its receiver has last signed.
    pub(crate) fn said(&self) -> Option<RemittanceState> {
        self.status.as_ref().map(|status| status.receipt.state)
    }

    /// Whether it may be waiting at its receiver, which alone can then cancel it.
    pub fn may_await_payee(&self) -> bool {
        self.order.payee.is_some()
            && matches!(self.outcome(), PaymentOutcome::Arrived | PaymentOutcome::InDoubt)
            && self.said().is_none_or(|said| said == RemittanceState::Waiting)
    }
}

/// Holds a field's place in the API's schema. Its value is worked out when it is shown, and never read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Derived;

impl Derived {
    pub(crate) fn is_skipped<T>(_: &T) -> bool {
        true
    }
}

impl<'de> Deserialize<'de> for Derived {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        IgnoredAny::deserialize(deserializer).map(|_| Self)
    }
}
