//! What the switch tells the payment that sent a bundle, and what a Reject means.

use tallow_ilp::Code;

use crate::frame::Rejection;
use crate::prices;
use crate::routes::{self, Refusal};
use crate::types::cause::FailureCause;

/// How a payment's bundle ended.
#[derive(Debug)]
pub(crate) enum Outcome {
    /// With the data of the first part's Fulfill.
    Fulfilled(Vec<u8>),
    Rejected(Rejection),
}

impl Outcome {
    pub fn rejection(&self) -> Option<&Rejection> {
        if let Self::Rejected(rejection) = self { Some(rejection) } else { None }
    }
}

/// What a Reject teaches the routes.
pub(crate) fn lesson(rejection: &Rejection) -> routes::Outcome {
    let by = usize::from(rejection.distance);
    let kind = match rejection.reject.code {
        Code::R00_TRANSFER_TIMED_OUT => return routes::Outcome::TimedOut { by: Some(by) },
        Code::T04_INSUFFICIENT_LIQUIDITY | Code::T05_RATE_LIMITED => Refusal::Full,
        Code::T01_PEER_UNREACHABLE | Code::T02_PEER_BUSY => Refusal::Unreachable,
        Code::T03_CONNECTOR_BUSY => Refusal::Busy,
        Code::T99_APPLICATION_ERROR | Code::F04_INSUFFICIENT_DESTINATION_AMOUNT => Refusal::Price,
        _ => Refusal::Other,
    };
    routes::Outcome::Refused { by, kind }
}

impl From<prices::Refusal> for Rejection {
    /// Only a T code makes ILP clients try again.
    fn from(refusal: prices::Refusal) -> Self {
        use prices::Refusal::{
            LossLimit, NoDepth, NoFunds, Nothing, OffMarket, OverDepth, Overflow, Paused, PositionLimit,
            Stale, Unconfirmed, UnknownPair,
        };
        let (code, cause) = match refusal {
            Nothing => (Code::R01_INSUFFICIENT_SOURCE_AMOUNT, FailureCause::TooSmall),
            Overflow => (Code::F08_AMOUNT_TOO_LARGE, FailureCause::TooLarge),
            NoDepth | NoFunds | OverDepth | PositionLimit => {
                (Code::T04_INSUFFICIENT_LIQUIDITY, FailureCause::MakerFull)
            }
            Stale => (Code::T99_APPLICATION_ERROR, FailureCause::NoLivePrice),
            OffMarket | Unconfirmed => (Code::T99_APPLICATION_ERROR, FailureCause::NeedsMinimum),
            LossLimit | Paused | UnknownPair => (Code::T99_APPLICATION_ERROR, FailureCause::NoPrice),
        };
        Self::new(code, refusal.to_string()).because(cause)
    }
}
