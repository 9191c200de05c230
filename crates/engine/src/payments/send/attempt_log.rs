//! The log of a payment's attempts.

use tallow_wire::{NodeId, Time};

use super::sending::{Sending, message_of};
use crate::frame::{Rejection, node_in};
use crate::routes::Path;
use crate::types::cause::{FailureCause, Giver};
use crate::types::failure::{Failure, LoggedAttempt, RouteHop};
use crate::types::history::Payment;

/// The first half and the last half of this many are kept.
const MAX_LOGGED: usize = 8;

impl Payment {
    /// Giving up on a late route is this node's own step, and no reason to fail. What last stood in the way is.
    pub(super) fn look_past_overtaking(&mut self) {
        if self.failure.as_ref().is_none_or(|it| it.cause != FailureCause::Overtaken) {
            return;
        }
        let is_temporary = |it: &&LoggedAttempt| it.code.as_ref().is_some_and(|code| code.starts_with('T'));
        let last = self.attempt_log.iter().filter(is_temporary).max_by_key(|it| it.last_at).cloned();
        if let Some(LoggedAttempt { code: Some(code), cause: Some(cause), message, refused_by, .. }) = last {
            let given_by = match refused_by {
                None => Giver::OwnNode,
                Some(node) if self.order.to.address().is_some_and(|to| to.node == node) => Giver::Receiver,
                Some(_) => Giver::Relay,
            };
            self.failure = Some(Failure { code, message, cause, given_by, refused_by });
        }
    }
}

impl Sending {
    /// Without a rejection, the receiver took the bundle.
    pub fn log_attempt(&mut self, now: Time, path: Option<&Path>, rejection: Option<&Rejection>) {
        let log = &mut self.progress.payment.attempt_log;
        let took_ms = self
            .answered_in
            .take()
            .filter(|_| path.is_some())
            .map(|took| took.as_micros().div_ceil(1_000).try_into().unwrap_or(u32::MAX));
        let steps = path.map_or(&[][..], |path| &path.steps);
        let route = steps.iter().map(|step| RouteHop { node: step.node, method: step.method });
        let refused_by = rejection.and_then(|rejection| refuser(path, rejection));
        let cause = rejection.map(|it| it.cause);
        let (code, message) = (rejection.map(|it| it.reject.code), rejection.map_or("", message_of));
        let at = self.taken_on + now.since(self.taken_at);
        let is_alike = |it: &&mut LoggedAttempt| {
            (it.refused_by, it.cause, it.message.as_str()) == (refused_by, cause, message)
                && it.code.as_ref().map(String::as_bytes) == code.as_ref().map(|code| &code.0[..])
                && it.route.iter().copied().eq(route.clone())
        };
        if let Some(alike) = log.iter_mut().find(is_alike) {
            (alike.last_at, alike.count) = (at, alike.count.saturating_add(1));
            alike.took_ms = alike.took_ms.max(took_ms);
            return;
        }
        if log.len() == MAX_LOGGED {
            log.remove(MAX_LOGGED / 2);
        }
        let (route, code, message) = (route.collect(), code.map(|code| code.to_string()), message.into());
        log.reserve_exact(1);
        log.push(LoggedAttempt {
            at,
            last_at: at,
            count: 1,
            took_ms,
            route,
            refused_by,
            code,
            cause,
            message,
        });
    }

    pub(super) fn failure_of(&self, path: Option<&Path>, rejection: &Rejection) -> Failure {
        let own =
            Failure { cause: rejection.cause, ..Failure::new(rejection.reject.code, message_of(rejection)) };
        let distance = usize::from(rejection.distance);
        // A restart forgets the path.
        let named = node_in(&rejection.reject);
        let is_beyond = path.map_or(named.is_none(), |path| distance > path.steps.len());
        if self.progress.outside.is_some() && distance > 0 && is_beyond {
            return Failure {
                cause: FailureCause::of_code(own.code.as_bytes()),
                given_by: Giver::Outside,
                ..own
            };
        }
        let refused_by = refuser(path, rejection).or(named);
        let given_by = match refused_by {
            None if distance == 0 => Giver::OwnNode,
            Some(node) if self.progress.outside.is_none() && node == self.progress.exit().0 => {
                Giver::Receiver
            }
            _ => Giver::Relay,
        };
        Failure { given_by, refused_by, ..own }
    }
}

/// For a Reject from beyond the mesh, the last node.
fn refuser(path: Option<&Path>, rejection: &Rejection) -> Option<NodeId> {
    match usize::from(rejection.distance) {
        0 => node_in(&rejection.reject),
        distance => path.and_then(|it| it.steps.get(distance - 1).or(it.steps.last())).map(|step| step.node),
    }
}
