//! One lane, and what its counters and limits allow. Only [`Books`](super::Books) changes the counters.

use serde::{Deserialize, Serialize};
use tallow_journal::Position;
use tallow_money::{Amount, Method, Round, Total};
use tallow_wire::PublicKey;
use utoipa::ToSchema;

use super::binding::Spell;
use super::stakes::Stakes;
use crate::business::Earnings;
use crate::settings::Limits;
use crate::store::Counters;

/// Packets in flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Load {
    pub value: Total,
    pub count: u32,
}

#[derive(Debug)]
pub struct Lane {
    pub peer: PublicKey,
    pub method: Method,
    /// `None` once the lane is closed.
    pub limits: Option<Limits>,
    pub weight: u16,
    /// The operator has stopped new packets and top-ups.
    pub frozen: bool,
    /// The peer has said, on its present connection, that it has the lane open at the same hub.
    pub agreed: bool,
    /// The peer has yet to answer a ping. Until it does, no other lane's floor goes into its hold.
    pub is_doubted: bool,
    /// The hub refused the last top-up, since the peer has no account there.
    pub peer_lacks_account: bool,
    /// Credit that relayed packets must leave. Funding sets it while the hub account is short.
    pub reserved: Total,
    /// Fulfilled packets that this node has sent on it since the process started.
    pub packets_sent: u64,
    /// The most that the peer has had to spend on it at once, since the process started.
    pub peak_credit_in: Total,
    pub flying_out: Load,
    pub flying_in: Load,
    /// Flights out on it whose sources no longer wait. Each counts as one packet.
    pub overdue: Load,
    /// Of the flights that came in on it, and left on other lanes.
    pub(super) stakes: Stakes,
    /// What must be durable before the last answer to the peer's `Inquiry` leaves.
    pub(crate) answered_at: Position,
    pub(super) spells: Vec<Spell>,
    pub(super) counters: Counters,
    pub(super) changed: bool,
    /// Since the last checkpoint that was replayed.
    pub(super) earnings: Earnings,
}

/// Why a lane takes no more just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Full {
    Closed,
    Credit,
    /// The same, and none can come while this hub is down.
    Dry(tallow_money::Name),
    /// The same, until the peer has an account at the hub.
    NoAccount,
    Value,
    Count,
}

impl Load {
    pub fn of(value: Amount, parts: usize) -> Self {
        Self { value: value.total(), count: parts.try_into().expect("a bundle has few parts") }
    }

    pub fn add(&mut self, other: Self) {
        self.value += other.value;
        self.count += other.count;
    }

    pub fn remove(&mut self, other: Self) {
        self.value -= other.value;
        self.count -= other.count;
    }

    fn fits(mut self, more: Self, cap: Total, count: u32) -> Result<(), Full> {
        self.add(more);
        match (self.value > cap, self.count > count) {
            (true, _) => Err(Full::Value),
            (_, true) => Err(Full::Count),
            _ => Ok(()),
        }
    }
}

impl Lane {
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Neither hold was ever funded, as far as the hub has said.
    pub fn is_blank(&self) -> bool {
        self.counters == Counters::default()
    }

    /// The limits, unless the lane is closed or frozen.
    pub fn open_limits(&self) -> Option<&Limits> {
        self.limits.as_ref().filter(|_| !self.frozen)
    }

    /// Rule 1: the highest total to which `hold_out` may be funded. Nothing that the peer captures raises it.
    pub fn fund_limit(&self) -> Total {
        (self.counters.owed + self.hold_limit() + self.counters.hold_out.released).min(Total::MAX)
    }

    /// `H`, or zero while the lane may not be funded.
    pub fn hold_limit(&self) -> Total {
        if self.agreed && !self.frozen { self.allowed_hold() } else { Total::ZERO }
    }

    /// What rule 1 leaves for a top-up.
    pub fn room(&self) -> Total {
        self.fund_limit().saturating_sub(self.counters.hold_out.funded)
    }

    /// What the peer could take beyond what it is owed, if the hub carried out every order that was ever sent.
    pub fn committed(&self) -> Total {
        let Counters { ordered, owed, hold_out, .. } = self.counters;
        ordered.max(hold_out.funded).saturating_sub(hold_out.released + owed)
    }

    /// Credit that this node can still spend.
    pub fn sendable(&self) -> Total {
        self.counters.hold_out.credit().saturating_sub(self.counters.owed + self.unsettled())
    }

    /// What the peer may count or has counted, and `owed` lacks.
    pub(super) fn unsettled(&self) -> Total {
        self.flying_out.value + self.late()
    }

    /// Overdue and lost flights, as far as no write-off has made them `owed`.
    fn late(&self) -> Total {
        self.overdue.value.saturating_sub(self.counters.forgiven) + self.counters.lost
    }

    /// What the peer has taken, and no Fulfill explains.
    pub(crate) fn unexplained(&self) -> Total {
        self.loss().saturating_sub(self.counters.lost) + self.counters.forgiven
    }

    /// Rule 2.
    pub fn can_send(&self, load: Load) -> Result<(), Full> {
        let limits = self.open_limits().ok_or(Full::Closed)?;
        self.flying_out.fits(load, limits.cap, limits.count.saturating_sub(self.overdue.count))?;
        if load.value <= self.sendable() { Ok(()) } else { Err(Full::Credit) }
    }

    /// Rule 2, for a packet that came from another peer.
    pub fn can_relay(&self, load: Load) -> Result<(), Full> {
        self.can_send(load)?;
        if self.needs_reserve(load.value) { Err(Full::Credit) } else { Ok(()) }
    }

    pub fn needs_reserve(&self, value: Total) -> bool {
        self.reserved > Total::ZERO && value > self.sendable().saturating_sub(self.reserved)
    }

    /// Credit that the peer can still spend: the hub's word for `funded`, and our own for releases.
    pub fn unused(&self) -> Total {
        let Counters { earned, released, hold_in, .. } = self.counters;
        hold_in.funded.saturating_sub(released + earned + self.flying_in.value)
    }

    pub fn cap_in(&self) -> Total {
        self.limits.map_or(Total::ZERO, |limits| limits.cap_in())
    }

    /// Rule 3.
    pub fn can_admit(&self, load: Load) -> Result<(), Full> {
        let limits = self.open_limits().ok_or(Full::Closed)?;
        self.flying_in.fits(load, self.cap_in(), limits.count)?;
        if load.value <= self.unused() { Ok(()) } else { Err(Full::Credit) }
    }

    /// What the peer could take now beyond what it is owed.
    pub fn exposure(&self) -> Total {
        self.counters.hold_out.credit().saturating_sub(self.counters.owed)
    }

    /// What the peer is known to have taken beyond what it is owed, or may yet be owed for packets in flight.
    pub fn loss(&self) -> Total {
        let Counters { hold_out, owed, drift, lost, .. } = self.counters;
        // What the peer has earned and not yet captured hides a loss, so the most that was seen counts too.
        let seen = drift.max(lost).min(self.exposure());
        hold_out.captured.saturating_sub(owed + self.flying_out.value).max(seen)
    }

    /// What a top-up that the hub has yet to report must cover of the loss. The peer may be spending it already.
    pub fn loss_beyond_exposure(&self) -> Total {
        self.counters.drift.max(self.counters.lost).min(self.committed()).saturating_sub(self.loss())
    }

    /// What the peer may yet take for overdue flights, beyond what [`Lane::loss`] shows.
    pub(crate) fn feared_loss(&self) -> Total {
        self.late().saturating_sub(self.loss())
    }

    /// Whether packets in flight may still add to the loss.
    pub(super) fn may_hide_loss(&self) -> bool {
        self.counters.hold_out.captured > self.counters.owed + self.loss()
    }

    /// What the peer has taken beyond its due, or keeps though it was asked to release it.
    pub fn stranded(&self) -> Total {
        let most = self.committed().saturating_sub(self.counters.due);
        if self.limits.is_none() { most } else { (self.loss() + self.counters.withheld).min(most) }
    }

    /// What the peer is owed beyond its hold, because it has released what it had earned.
    pub fn debt(&self) -> Total {
        self.counters.owed.saturating_sub(self.counters.hold_out.credit()) + self.counters.due
    }

    /// Earned from the peer, and still in its hold.
    pub fn uncaptured(&self) -> Total {
        self.capturable().saturating_sub(self.counters.hold_in.captured)
    }

    /// All that was earned, unless a hub has lost what the peer paid it with.
    pub fn capturable(&self) -> Total {
        let Counters { earned, released, hold_in, .. } = self.counters;
        earned.min(hold_in.funded.saturating_sub(released))
    }

    /// The least credit of `level` or more that a hub with these decimals can give the lane.
    pub fn credit_for(&self, level: Total, decimals: u8) -> Total {
        (self.counters.owed + level).round_to(decimals, Round::Up) - self.counters.owed
    }
}
