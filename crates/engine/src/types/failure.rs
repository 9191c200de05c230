//! Why a payment fell short, and what it tried.

use serde::{Deserialize, Serialize};
use tallow_ilp::Code;
use tallow_money::Method;
use tallow_wire::{NodeId, WallTime};
use utoipa::ToSchema;
use utoipa::openapi::{RefOr, Schema};

use super::advice::{Advice, NextStep};
use super::cause::{CANCELLED, FailureCause, Giver, Stock, TAKEN_BACK, UNDECIDED};
use super::demand::Lack;
use super::earlier_words::cause_in;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "AdvisedFailure", from = "ToldFailure")]
pub struct Failure {
    pub code: String,
    pub message: String,
    pub cause: FailureCause,
    pub given_by: Giver,
    pub refused_by: Option<NodeId>,
}

/// The advice follows from the rest, so it is not stored.
#[derive(Serialize, ToSchema)]
pub(crate) struct AdvisedFailure {
    /// An ILP code: F08 for too large, F04 for under the minimum, F02 for no route.
    code: String,
    /// In the words of whoever refused. Only show it: they may say anything.
    message: String,
    cause: FailureCause,
    given_by: Giver,
    /// The relay or the receiver that gave it, by the word of the nodes before it.
    #[serde(skip_serializing_if = "Option::is_none")]
    refused_by: Option<NodeId>,
    next_step: NextStep,
    /// The next step, in this node's words.
    advice: &'static str,
}

/// As the command line reads it, perhaps from a node of 40d0345f.
#[derive(Deserialize)]
struct ToldFailure {
    code: String,
    message: String,
    cause: Option<FailureCause>,
    #[serde(default)]
    given_by: Giver,
    refused_by: Option<NodeId>,
}

/// One or more tries that went the same way and ended alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoggedAttempt {
    /// When the first of them ended, and the last.
    pub at: WallTime,
    pub last_at: WallTime,
    pub count: u32,
    /// How long the slowest of them waited for its answer. Absent if nothing left, or the node restarted meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub took_ms: Option<u32>,
    /// Empty if nothing left this node, or if it restarted before the answer came.
    pub route: Vec<RouteHop>,
    /// The node that refused, by the word of those before it. It is absent if that was this node, or none did.
    pub refused_by: Option<NodeId>,
    /// Absent if the receiver took the bundle.
    pub code: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<FailureCause>,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RouteHop {
    pub node: NodeId,
    /// In which the money reaches the node.
    pub method: Method,
}

impl Failure {
    /// In this node's own words, and with no more of a cause than its code.
    pub(crate) fn new(code: Code, message: &str) -> Self {
        let (cause, message) = (FailureCause::of_code(&code.0), message.into());
        Self { code: code.to_string(), message, cause, given_by: Giver::OwnNode, refused_by: None }
    }

    pub(crate) fn cancelled() -> Self {
        CANCELLED.into()
    }

    pub(crate) fn taken_back() -> Self {
        TAKEN_BACK.into()
    }

    pub(crate) fn undecided() -> Self {
        UNDECIDED.into()
    }

    /// What the network would need more of, if that is the cause.
    pub(crate) fn lack(&self) -> Option<Lack> {
        match self.cause {
            FailureCause::NoRoute => Some(Lack::Lane),
            FailureCause::MakerFull => Some(Lack::MakerRoom),
            FailureCause::NoRoom | FailureCause::TooLarge | FailureCause::HubDown => Some(Lack::RouteRoom),
            _ => None,
        }
    }

    pub fn awaits_store(&self) -> bool {
        matches!(self.cause, FailureCause::AwaitsStore | FailureCause::AwaitsHub)
    }

    pub fn advice(&self) -> &'static str {
        Advice::of(self.cause).words
    }

    pub(super) fn advised(self, Advice { step, words }: Advice) -> AdvisedFailure {
        let Self { code, message, cause, given_by, refused_by } = self;
        AdvisedFailure { code, message, cause, given_by, refused_by, next_step: step, advice: words }
    }
}

impl From<Stock> for Failure {
    fn from(Stock { cause, code, message }: Stock) -> Self {
        Self { cause, ..Self::new(code, message) }
    }
}

impl From<Failure> for AdvisedFailure {
    fn from(failure: Failure) -> Self {
        let advice = Advice::of(failure.cause);
        failure.advised(advice)
    }
}

impl From<ToldFailure> for Failure {
    fn from(ToldFailure { code, message, cause, given_by, refused_by }: ToldFailure) -> Self {
        let cause = cause.unwrap_or_else(|| cause_in(code.as_bytes(), &message));
        Self { code, message, cause, given_by, refused_by }
    }
}

impl utoipa::PartialSchema for Failure {
    fn schema() -> RefOr<Schema> {
        AdvisedFailure::schema()
    }
}

impl ToSchema for Failure {
    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        AdvisedFailure::schemas(schemas);
    }
}
