//! The orders that move the holds towards their targets.
//!
//! They are computed from the books each time, so none can be lost: whatever a crash or a refusal leaves
//! undone is found again. Between batches, a lane that changes only brings the next batch forward.

use std::mem;

use tallow_journal::Context;
use tallow_ledger::Order;
use tallow_money::{Round, Total};
use tallow_wire::Time;

use super::usage::{Decay, largest_packet};
use super::{Credit, Row};
use crate::books::{Books, LaneId};
use crate::types::event::Event;

/// The money at the hub, and what payouts want of it. They and the lanes share it when it is short.
#[derive(Clone, Copy)]
pub struct Funds {
    /// Unknown until the hub has told it.
    pub balance: Option<Total>,
    /// What is not yet set aside for payouts.
    pub spare: Total,
    /// What the payouts that can be paid still lack.
    pub to_pay: Total,
    /// The same, with what is saved for later ones.
    pub payouts: Total,
    /// The amount of the oldest payout that all the money within reach cannot pay.
    pub beyond_reach: Total,
}

/// What one batch does with the [`Funds`].
pub struct TopUps {
    pub orders: Vec<Order>,
    /// Lanes whose peer should release unused credit, until the hold's `released` reaches this total.
    pub ask_release: Vec<(LaneId, Total)>,
    pub for_payouts: Total,
}

impl Credit {
    /// Captures and releases come first, since they change what payouts can count on.
    pub fn begin_batch(
        &mut self,
        cx: &mut Context<'_>,
        books: &mut Books,
        release_from: Time,
        orders: &mut Vec<Order>,
    ) {
        let now = cx.now.time;
        let decay = Decay::after(now.since(mem::replace(&mut self.aged_at, now)));
        self.lanes.values_mut().for_each(|usage| usage.age(decay));
        self.due = None;
        let limits = self.lanes().map(|id| largest_packet(&books[id]));
        self.sizes.narrowest = limits.filter(|limit| *limit > Total::ZERO).min().unwrap_or_default();
        self.collect(cx, books, release_from, orders);
    }

    pub fn top_up(
        &mut self,
        cx: &mut Context<'_>,
        funds: Funds,
        books: &mut Books,
        events: &mut Vec<Event>,
    ) -> TopUps {
        let now = cx.now.time;
        let mut rows = self.wants(now, books, funds.balance.unwrap_or_default());
        let (for_payouts, shortage) = self.grant(now, &mut rows, funds, books, events);
        let ask_release = self.ask_back(cx, &rows, shortage, funds.beyond_reach, books);
        let mut orders = Vec::new();
        let committed = self.committed(books);
        for &Row { id, grant, want, advance, .. } in &rows {
            // Only an order shows that the hub no longer refuses, and it says that before it looks for the money.
            let grant =
                if self.lanes[&id].refused { grant.max(want.min(Total::unit(self.decimals))) } else { grant };
            if grant > Total::ZERO {
                let (lane, asset) = (&books[id], self.method.asset());
                let total = lane.counters().hold_out.funded + grant;
                orders.push(Order::Fund { payee: lane.peer, asset, total });
                // An advance is only of the packet in use. If that did not end the wait, every batch would bring another.
                let most = if advance > Total::ZERO { self.sizes.in_use() } else { Total::MAX };
                let packet = self.large_packet(lane).min(most);
                self.lanes.entry(id).and_modify(|usage| usage.granted(grant, packet));
                books.order(cx, id, total);
            }
            self.ration(now, id, funds.balance, &mut books[id]);
        }
        self.lanes.values_mut().for_each(|usage| usage.starved = false);
        let most = self.capital.map(|capital| capital.max(committed));
        assert!(most.is_none_or(|most| self.committed(books) <= most), "top-ups pass the capital");
        TopUps { orders, ask_release, for_payouts }
    }

    /// Rule 5. What is under the hub's unit stays in the counters until it adds up.
    fn collect(
        &mut self,
        cx: &mut Context<'_>,
        books: &mut Books,
        release_from: Time,
        orders: &mut Vec<Order>,
    ) {
        let (now, asset) = (cx.now.time, self.method.asset());
        for (&id, usage) in &mut self.lanes {
            let amount = usage.to_release(&books[id]).round_to(self.decimals, Round::Down);
            usage.postponed = amount > Total::ZERO && now < release_from;
            if usage.postponed {
                self.due = Some(release_from);
            } else {
                books.release(cx, id, amount);
                usage.release_to = Total::ZERO;
            }
            let (payer, counters) = (books[id].peer, *books[id].counters());
            let earned = books[id].capturable().round_to(self.decimals, Round::Down);
            if earned > counters.hold_in.captured {
                orders.push(Order::Capture { payer, asset, total: earned });
            }
            if counters.released > counters.hold_in.released {
                orders.push(Order::Release { payer, asset, total: counters.released });
            }
        }
    }
}
