//! Lets a primary go on through a mirror's restart while another mirror is lost and a standby is not there to give its word.
//!
//! Those two mirrors could have served a takeover, which the restarted one may have forgotten. So the primary tells
//! each mirror beforehand which one it has lost, and no takeover counts that one as a witness. A mirror forgets this
//! only at a restart, when it is no witness itself.

use tallow_wire::PublicKey;

use super::connection::Standing;
use super::mirrors::{Link, Mirrors};
use crate::epoch::Epoch;
use crate::protocol::{Report, Request};

/// What a mirror was last told. It outlasts a connection.
#[derive(Clone, Copy, Default)]
pub struct WriteOff {
    mirror: Option<PublicKey>,
    /// A report with this token shows whether the mirror took it.
    token: u64,
    is_taken: bool,
    /// Until then it may have an earlier run's.
    is_told: bool,
}

impl WriteOff {
    pub fn covers(self, link: &Link) -> bool {
        self.is_taken && self.mirror == Some(link.endpoint.key)
    }
}

impl Mirrors {
    /// `is_claimed` says that the connection is about to be claimed, and must be told before it makes a witness.
    pub(super) fn tell_write_off(&mut self, index: usize, epoch: Epoch, is_claimed: bool) {
        let link = &self.links[index];
        let is_open = link
            .connection
            .as_ref()
            .is_some_and(|to| matches!(to.standing, Standing::Claimed | Standing::Granted));
        let Some(report) = link.report().filter(|_| self.has_standbys && self.committed_to_log && is_open)
        else {
            return;
        };
        let (mut told, mirror) = (link.write_off, self.to_write_off(link, report));
        let is_news = mirror != told.mirror || !told.is_told;
        if let Some(connection) = self.links[index].connection.as_mut().filter(|_| is_news || is_claimed) {
            connection.channel.queue(&Request::WriteOff { epoch, mirror });
        }
        if is_news {
            told = WriteOff {
                mirror,
                token: mirror.map_or(0, |_| self.ask_again()),
                is_taken: false,
                is_told: true,
            };
        }
        let shown = report.condition.and_then(|it| it.written_off);
        told.is_taken |= report.token >= told.token && report.claimed == epoch && shown == mirror;
        self.links[index].write_off = told;
    }

    /// None while every standby is there: their word does as well, and they may need the lost mirror to take over.
    fn to_write_off(&self, at: &Link, report: Report) -> Option<PublicKey> {
        // A standby that is cut off leaves its word behind. But with two mirrors none is warm while one is lost.
        let standbys = match self.lists().all(|list| list.count() == 3) {
            true => Some(report.presence.warm_standbys),
            false => report.condition.map(|it| it.bystanders.count),
        };
        let lacks_word = standbys.is_some_and(|count| count < self.instances - 1);
        let lost = self.voters().filter(|link| link.granted().is_none()).map(|link| link.endpoint.key);
        let others = lost.filter(|key| lacks_word && self.serves && *key != at.endpoint.key);
        others.min_by_key(|key| Some(*key) != at.write_off.mirror)
    }
}
