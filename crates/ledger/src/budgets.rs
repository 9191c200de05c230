//! How fast each caller may make the hub work, and how fast money may be sent to one account.

use std::collections::HashMap;

use tallow_wire::{Budget, PublicKey, Time};

use crate::LARGEST_BATCH;

/// No request costs more, so each can be afforded in the end.
pub(crate) const MAX_COST: u32 = 16 * LARGEST_BATCH as u32;
const MEMBER_TOKENS: Budget = Budget::new(10_000, MAX_COST);
const OPERATOR_TOKENS: Budget = Budget::new(1_000_000, 1_000_000);
/// Transfers to one account, from all members together. A node reads its statement ten times as fast.
const INFLOW: Budget = Budget::new(1_000, 4_096);
/// Movements that each member may make even when the hub, or the account that it pays, is flooded.
const RESERVE: Budget = Budget::new(2, 64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Operator,
    Member,
    Stranger,
}

/// Reading has its own budget, so that a long statement never holds up a top-up.
#[derive(Clone, Copy)]
pub(crate) enum Cost {
    Orders(u32),
    Reading(u32),
}

/// A caller's own. A stranger's goes with its connection.
pub(crate) struct Allowance {
    /// Even a refusal is work, so a caller that overruns this is cut off.
    frames: Budget,
    orders: Budget,
    reading: Budget,
    reserve: Budget,
}

impl Allowance {
    pub fn of(role: Role) -> Self {
        let (frames, tokens) = match role {
            Role::Operator => (OPERATOR_TOKENS, OPERATOR_TOKENS),
            Role::Member => (Budget::new(4_000, 8_000), MEMBER_TOKENS),
            Role::Stranger => (Budget::new(20, 200), Budget::new(50, 500)),
        };
        Self { frames, orders: tokens.clone(), reading: tokens, reserve: RESERVE }
    }

    /// A frame counts once more for each 4 KiB.
    pub fn take_frame(&mut self, now: Time, bytes: usize) -> bool {
        self.frames.take(now, 1 + (bytes >> 12) as u32)
    }

    pub fn take(&mut self, now: Time, cost: Cost) -> bool {
        match cost {
            Cost::Orders(tokens) => self.orders.take(now, tokens),
            Cost::Reading(tokens) => self.reading.take(now, tokens),
        }
    }
}

/// By account, so that dialling again earns nothing.
#[derive(Default)]
pub(crate) struct Budgets {
    allowances: HashMap<PublicKey, Allowance>,
    inflows: HashMap<PublicKey, Budget>,
}

impl Budgets {
    pub fn of(&mut self, account: PublicKey, role: Role) -> &mut Allowance {
        self.allowances.entry(account).or_insert_with(|| Allowance::of(role))
    }

    /// `account` must be open.
    pub fn take_inflow(&mut self, now: Time, account: PublicKey) -> bool {
        self.inflows.entry(account).or_insert(INFLOW).take(now, 1)
    }

    pub fn take_reserve(&mut self, now: Time, member: PublicKey) -> bool {
        self.of(member, Role::Member).reserve.take(now, 1)
    }
}
