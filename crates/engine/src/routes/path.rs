//! What a payment asks of the routes, what it gets, and what it tells them afterwards.

use std::sync::Arc;
use std::time::Duration;

use tallow_money::{Amount, Method, Ppm};
use tallow_wire::NodeId;

use super::terms::Hint;

/// No path has more steps.
pub const MAX_PATH_STEPS: usize = 12;

#[derive(Clone, Copy, Debug)]
pub struct Want<'a> {
    pub from: Method,
    /// This node itself, for a swap.
    pub to: NodeId,
    pub to_method: Method,
    /// The paths on which this payment has failed. Their hops are used again only for want of others.
    pub avoid: &'a [Path],
}

/// The lanes from this node to a destination. No node appears twice, and this node only at the end of a swap.
///
/// A node converts where the method changes between two steps. So does the source if the first step's
/// method is not the one that it pays in, and the destination if the last step's is not the one wanted.
/// A path has no steps when this node is the destination and needs nobody's help.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Path {
    pub steps: Arc<[Step]>,
}

/// The lane on which `node` receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    pub node: NodeId,
    pub method: Method,
    /// What `node` takes when it forwards.
    pub fee: Ppm,
    /// The lower of the two ends' hints, for this direction.
    pub largest_packet: Amount,
    pub largest_bundle: Amount,
}

impl Step {
    /// The hint is rounded down, so the lane may take a bundle of up to this.
    pub fn largest_possible(&self) -> Amount {
        Hint::ceiling(self.largest_bundle)
    }
}

/// What a payment makes of a path that it is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    Taken,
    Refused,
    /// No other path by this node's own lane is worth offering.
    FirstLaneFull,
}

impl From<bool> for Fit {
    fn from(is_usable: bool) -> Self {
        if is_usable { Self::Taken } else { Self::Refused }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRoute {
    /// Final, once [`super::Routes::settled`] holds.
    #[error("no announced lanes lead to that node and method")]
    Unknown,
    #[error("no route to that node can be used just now")]
    Refused,
    /// There may be paths that the search did not see.
    #[error("no route to that node is known yet")]
    Unexplored,
    /// The node's peers are being asked the way. [`super::Routes::take_answered`] says when to try again.
    #[error("the way to that node is being looked up")]
    Asked,
}

/// How one try on a path ended. In `by`, 0 is this node and `i` is `steps[i - 1].node`. It is hearsay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// `shortfall` is how much less arrived than the fees and prices of the path promised.
    Delivered {
        shortfall: Ppm,
        took: Duration,
    },
    Refused {
        by: usize,
        kind: Refusal,
    },
    /// The try has not ended, and has waited another [`super::Routes::patience`].
    Overdue,
    /// `by` gave up waiting for the hop after it.
    TimedOut {
        by: Option<usize>,
    },
    /// The receiver got less than the minimum.
    Short,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// A lane into or out of the hop is out of credit or over its cap.
    Full,
    /// The hop's link to the next one is down.
    Unreachable,
    Busy,
    /// The hop cannot convert, or not at the price expected.
    Price,
    Other,
}
