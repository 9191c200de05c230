//! The log of a payment's attempts.

use tallow_wire::Time;

use super::sending::{Sending, message_of};
use crate::frame::Rejection;
use crate::routes::Path;
use crate::types::address::PREFIX;
use crate::types::failure::{LoggedAttempt, RouteHop};

/// The first half and the last half of this many are kept.
const MAX_LOGGED: usize = 8;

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
        let refused_by = rejection.and_then(|rejection| match usize::from(rejection.distance) {
            0 => rejection.reject.triggered_by.strip_prefix(PREFIX)?.strip_prefix('.')?.parse().ok(),
            distance => steps.get(distance - 1).or(steps.last()).map(|step| step.node),
        });
        let (code, message) = (rejection.map(|it| it.reject.code), rejection.map_or("", message_of));
        let at = self.taken_on + now.since(self.taken_at);
        let is_alike = |it: &&mut LoggedAttempt| {
            (it.refused_by, it.message.as_str()) == (refused_by, message)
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
        log.push(LoggedAttempt { at, last_at: at, count: 1, took_ms, route, refused_by, code, message });
    }
}
