//! A payment's attempts and its end. Every payment has these, so they leave out what its order says already.

use super::*;
use crate::types::address::Address;
use crate::types::cause::FailureCause;
use crate::types::failure::{LoggedAttempt, RouteHop};

/// The bits of a hop's first byte. Its node follows unless the first is set, and its method unless either other is.
const IS_RECEIVER: u8 = 1;
const IN_SENDERS_METHOD: u8 = 2;
const IN_RECEIVERS_METHOD: u8 = 4;

/// Stores a time by how long after this it is.
pub(super) struct After(pub u64);

pub(super) struct Log<'a> {
    pub from: Method,
    pub to: Option<&'a Address>,
    pub began: u64,
}

impl After {
    pub fn write(&self, at: &Option<WallTime>, out: &mut Vec<u8>) {
        at.map(|at| at.0.wrapping_sub(self.0)).write(out);
    }

    pub fn read(&self, from: &mut Reader<'_>) -> Result<Option<WallTime>, Malformed> {
        let later: Option<u64> = layout!(@read from (4, None));
        Ok(later.map(|later| WallTime(self.0.wrapping_add(later))))
    }
}

impl Log<'_> {
    pub fn write(&self, log: &[LoggedAttempt], out: &mut Vec<u8>) {
        log.len().write(out);
        for LoggedAttempt { at, last_at, count, took_ms, route, refused_by, code, cause, message } in log {
            (at.0.wrapping_sub(self.began), last_at.0.wrapping_sub(self.began)).write(out);
            (*count, route.len()).write(out);
            route.iter().for_each(|hop| self.write_hop(hop, out));
            refused_by.write(out);
            code.write(out);
            message.write(out);
            took_ms.write(out);
            // Most attempts succeed, and spend no byte on it.
            if code.is_some() {
                cause.unwrap_or(FailureCause::Other).write(out);
            }
        }
    }

    fn write_hop(&self, RouteHop { node, method }: &RouteHop, out: &mut Vec<u8>) {
        let is_receiver = self.to.is_some_and(|to| to.node == *node);
        let known_method = match self.to {
            _ if self.from == *method => IN_SENDERS_METHOD,
            Some(to) if to.method == *method => IN_RECEIVERS_METHOD,
            _ => 0,
        };
        out.push(known_method | if is_receiver { IS_RECEIVER } else { 0 });
        if !is_receiver {
            node.write(out);
        }
        if known_method == 0 {
            method.write(out);
        }
    }

    pub fn read(&self, from: &mut Reader<'_>) -> Result<Vec<LoggedAttempt>, Malformed> {
        let count: usize = layout!(@read from (2, 0));
        (0..count).map(|_| self.read_attempt(from)).collect()
    }

    /// Before version 4, times and hops were written in full.
    fn read_attempt(&self, from: &mut Reader<'_>) -> Result<LoggedAttempt, Malformed> {
        let base = if from.version >= 4 { self.began } else { 0 };
        let mut attempt = LoggedAttempt {
            at: WallTime(base.wrapping_add(u64::read(from)?)),
            last_at: WallTime(base.wrapping_add(u64::read(from)?)),
            count: Stored::read(from)?,
            route: (0..usize::read(from)?).map(|_| self.read_hop(from)).collect::<Result<_, _>>()?,
            refused_by: Stored::read(from)?,
            code: Stored::read(from)?,
            message: Stored::read(from)?,
            took_ms: layout!(@read from (4, None)),
            cause: None,
        };
        if let Some(code) = &attempt.code {
            attempt.cause = Some(layout!(@read from (6, attempt.earlier_cause(code))));
        }
        Ok(attempt)
    }

    fn read_hop(&self, from: &mut Reader<'_>) -> Result<RouteHop, Malformed> {
        let bits: u8 = layout!(@read from (4, 0));
        let node = match self.to {
            Some(to) if bits & IS_RECEIVER != 0 => to.node,
            _ => Stored::read(from)?,
        };
        let method = match self.to {
            _ if bits & IN_SENDERS_METHOD != 0 => self.from,
            Some(to) if bits & IN_RECEIVERS_METHOD != 0 => to.method,
            _ => Stored::read(from)?,
        };
        Ok(RouteHop { node, method })
    }
}
