//! Brings a copy of the log, in memory, up to a mirror's. What has come is kept if the connection is lost.

use tallow_wire::Conn;

use super::mirrors::Mirrors;
use crate::log::{Log, Mark};
use crate::protocol::Request;
use crate::store::Replica;

#[derive(Default)]
pub struct Download {
    replica: Replica,
    /// The connection that is answering.
    source: Option<Conn>,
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
    pub fn begin(&mut self, mirrors: &mut Mirrors, mark: Mark, own: Option<&Log>) {
        let holders =
            mirrors.connections().filter(|to| to.report.is_some_and(|it| it.durable.log == Some(mark)));
        let Some(source) = holders.min_by_key(|to| to.pace.distance()) else { return };
        if let Some(own) = own.filter(|_| self.log().is_none()) {
            self.replica.install(own.clone());
        }
        // A copy that has gone further in that epoch holds what the mirror has since lost, or never synced.
        if self.log().map(Log::mark).is_some_and(|held| held.epoch == mark.epoch && held.tip > mark.tip) {
            self.take_log();
        }
        source.log_pieces.clear();
        source.channel.queue(&Request::ReadLog(self.log().map(Log::mark)));
        self.source = Some(source.conn());
    }

    /// Takes in what has come, and returns whether that ended the download with a whole log.
    pub fn receive(&mut self, mirrors: &mut Mirrors) -> bool {
        let Some(source) = self.source.take().and_then(|conn| mirrors.connection(conn)) else { return false };
        while let Some((tail, is_last)) = source.log_pieces.pop_front() {
            let Some(tail) = tail else { return false };
            let mark = tail.mark();
            self.replica.extend(tail);
            if is_last {
                let is_same = self.log().is_some_and(|log| log.mark().end() == mark.end());
                if !is_same {
                    self.take_log();
                }
                return is_same;
            }
        }
        self.source = Some(source.conn());
        false
    }
}
