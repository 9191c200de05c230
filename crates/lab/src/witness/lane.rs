//! What a witness knows of a lane in one life of its node.

use tallow_engine::Limits;
use tallow_money::{Method, Total};
use tallow_wire::PublicKey;

use super::lag::Lag;

pub struct Lane {
    pub peer: PublicKey,
    pub method: Method,
    pub is_honest: bool,
    /// Of the hold that the node pays into, once the hub has reported it in this life. Releases are left out:
    /// one may come between a bundle's check and its leaving.
    pub funded: Option<Total>,
    /// Its operator has asked to close it in this life, and not yet to open it again.
    pub is_closed: bool,
    pub lag: Lag,
    pub flying_out: Total,
    pub overdue: Total,
    /// Only what was forwarded: the wire does not show when the node admits a bundle that ends there.
    pub flying_in: Total,
    limits: Limits,
}

impl Lane {
    pub fn new(peer: PublicKey, is_honest: bool, method: Method, limits: Limits) -> Self {
        let (funded, lag, flying_out, overdue, flying_in) = Default::default();
        Self {
            peer,
            method,
            is_honest,
            funded,
            is_closed: false,
            lag,
            flying_out,
            overdue,
            flying_in,
            limits,
        }
    }

    pub fn empty(&mut self) {
        (self.flying_out, self.overdue, self.flying_in) = Default::default();
    }

    pub fn cap(&self) -> Total {
        self.limits.cap
    }

    pub fn cap_in(&self) -> Total {
        self.limits.cap_in.unwrap_or(self.limits.cap)
    }

    pub fn is_over_cap(&self) -> bool {
        self.flying_out > self.cap()
    }

    pub fn is_over_cap_in(&self) -> bool {
        self.flying_in > self.cap_in()
    }
}
