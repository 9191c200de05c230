//! The three kinds of party that give the switch a bundle.

use tallow_journal::EntryKey;
use tallow_money::{Method, Name};
use tallow_wire::Conn;

use crate::frame::BundleId;
use crate::store::{LaneId, Party, Source};
use crate::types::request::Ticket;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LinkId(pub usize);

/// Where a bundle came from, and so where its answer goes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Upstream {
    /// `conn` is the connection on which the peer sent it, or last asked for it.
    Peer { link: LinkId, lane: LaneId, conn: Conn, id: BundleId, has_money: bool },
    Client {
        account: Name,
        method: Method,
        /// `None` after a restart, when nobody waits for the answer.
        ticket: Option<Ticket>,
    },
    Payment {
        account: Name,
        method: Method,
        key: EntryKey,
        /// Tells the bundles of one payment apart.
        number: u32,
    },
}

impl Upstream {
    pub fn party(&self) -> Party {
        match *self {
            Self::Peer { lane, .. } => Party::Lane(lane),
            Self::Client { account, method, .. } | Self::Payment { account, method, .. } => {
                Party::Account(account, method)
            }
        }
    }
}

impl From<Upstream> for Source {
    fn from(upstream: Upstream) -> Self {
        match upstream {
            Upstream::Peer { lane, id, .. } => Self::Peer { lane, id },
            Upstream::Client { account, method, .. } => Self::Client { account, method },
            Upstream::Payment { account, method, key, number } => {
                Self::Payment { account, method, key, number }
            }
        }
    }
}
