//! Brings a copy of the log, in memory, up to a mirror's. What has come is kept if the connection is lost.

use std::time::Duration;

use tallow_wire::{Conn, Network, Time};

use super::mirrors::Mirrors;
use crate::log::{Log, Mark};
use crate::protocol::Request;
use crate::store::Replica;

/// A mirror that can be done without, and that sends nothing for this long beyond its round trip is given up for another.
const PATIENCE: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Download {
    replica: Replica,
    /// The connection that is answering.
    source: Option<Conn>,
    asked_at: Time,
}

impl Download {
    pub fn log(&self) -> Option<&Log> {
        self.replica.log()
    }

    pub fn take_log(&mut self) -> Option<Log> {
        std::mem::take(&mut self.replica).into_log()
    }

    pub fn is_running(&self) -> bool {
        self.source.is_some()
    }

    /// Asks the nearest mirror that has reported `mark` for what is lacking, beyond `own` if nothing has come yet.
    pub fn begin(&mut self, now: Time, mirrors: &mut Mirrors, mark: Mark, own: Option<&Log>) {
        let holders =
            mirrors.connections().filter(|to| to.report.is_some_and(|it| it.durable.log == Some(mark)));
        // One that has not noticed the primary's loss may have been lost with it.
        let holders =
            holders.min_by_key(|to| (to.report.map(|it| !it.presence.is_vacant), to.pace.distance()));
        let Some(source) = holders else { return };
        if let Some(own) = own.filter(|_| self.log().is_none()) {
            self.replica.install(own.clone());
        }
        // A copy that has gone further in that epoch holds what the mirror has since lost, or never synced.
        if self.log().map(Log::mark).is_some_and(|held| held.epoch == mark.epoch && held.tip > mark.tip) {
            self.take_log();
        }
        source.log_pieces.clear();
        source.channel.queue(&Request::ReadLog(self.log().map(Log::mark)));
        (self.source, self.asked_at) = (Some(source.conn()), now);
    }

    /// When to give up on the source.
    pub fn deadline(&self, mirrors: &Mirrors) -> Option<Time> {
        let mut connections = mirrors.links.iter().flat_map(|link| &link.connection);
        let source = connections.clone().find(|to| Some(to.conn()) == self.source)?;
        let is_spared =
            mirrors.may_start(|link| link.report().filter(|_| link.endpoint.key != source.mirror));
        // When all are silent, it may be this machine that is slow.
        let has_other = connections.any(|to| to.heard_at > source.heard_at + PATIENCE);
        (is_spared && has_other)
            .then(|| self.asked_at.max(source.heard_at) + PATIENCE + source.pace.distance())
    }

    /// The connection is closed, so that no late piece is taken for part of another answer.
    pub fn leave_silent_source(&mut self, now: Time, net: &mut dyn Network, mirrors: &mut Mirrors) {
        if self.deadline(mirrors).is_some_and(|deadline| now >= deadline)
            && let Some(link) = self.source.and_then(|conn| mirrors.link_on(conn))
        {
            link.close(net);
        }
    }

    /// Takes in what has come, and returns whether that ended the download with a whole log.
    pub fn receive(&mut self, mirrors: &mut Mirrors) -> bool {
        let Some(source) = self.source.take().and_then(|conn| mirrors.connection(conn)) else { return false };
        while let Some((tail, is_last)) = source.log_pieces.pop_front() {
            let Some(tail) = tail else { return false };
            let mark = tail.mark();
            if !tail.is_whole() && !self.log().is_some_and(|log| log.is_joined_by(&tail)) {
                self.take_log();
                return false;
            }
            self.replica.extend(tail);
            if is_last {
                return self.log().is_some_and(|log| log.mark().end() == mark.end());
            }
        }
        self.source = Some(source.conn());
        false
    }
}
