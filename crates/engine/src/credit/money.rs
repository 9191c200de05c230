//! Divides the hub balance between payouts and top-ups, so that the hub can carry out all that is ordered.

use std::mem;
use std::time::Duration;

use tallow_money::{Round, Total};
use tallow_wire::Time;

use super::allocator::Allocator;
use super::savings::Savings;
use super::usage::RELEASE_WITHIN;
use super::{Credit, Funds, Row};
use crate::books::{Books, LaneId};
use crate::types::event::Event;

/// How often the operator is told of a shortage.
const REMIND_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claimant {
    Payouts,
    Lane(LaneId),
}

/// What the holds must give up while the account is short.
pub(super) struct Shortage {
    pub lacking: Total,
    /// Each lane's share of all the money that there is.
    pub levels: Vec<Total>,
    pub is_draining: bool,
}

/// What one batch has yet to give out.
pub(super) struct Purse {
    pub money: Total,
    /// The part of it that peers gave back, which is spent first.
    pub returned: Total,
    /// What payouts still claim.
    pub payouts: Total,
    /// What they have been given.
    pub set_aside: Total,
    /// What was needed and could not be given.
    lacking: Total,
}

impl Purse {
    /// Gives up to `most` towards `need`.
    pub fn take(&mut self, need: Total, most: Total) -> Total {
        let taken = need.min(most);
        self.money -= taken;
        self.returned = self.returned.saturating_sub(taken);
        self.lacking += need - taken;
        taken
    }
}

impl Credit {
    /// Returns what it has set aside for payouts.
    pub(super) fn grant(
        &mut self,
        now: Time,
        rows: &mut [Row],
        funds: Funds,
        books: &Books,
        events: &mut Vec<Event>,
    ) -> (Total, Option<Shortage>) {
        let decimals = self.decimals;
        let Funds { balance, spare: mut money, to_pay, payouts, beyond_reach } = funds;
        let top_ups = rows.iter().map(|row| row.want).sum::<Total>();
        let was_short = mem::replace(&mut self.short, payouts + top_ups > money);
        if (self.short || beyond_reach > Total::ZERO) && now >= self.next_reminder {
            self.next_reminder = now + REMIND_EVERY;
            events.push(Event::AccountShort {
                method: self.method,
                balance: balance.unwrap_or_default(),
                wanted: to_pay + beyond_reach + top_ups,
            });
        }
        if !self.short {
            (self.allocator, self.repayments) = (Allocator::default(), Allocator::default());
            for usage in self.lanes.values_mut() {
                (usage.lent, usage.savings) = (Total::ZERO, Savings::default());
            }
            self.returned = Total::ZERO;
            self.supply.note_plenty();
            rows.iter_mut().for_each(|row| row.grant = row.want);
            return (payouts, None);
        }

        if !was_short {
            self.lanes.values_mut().for_each(|usage| (usage.had, usage.part_of_income) = Default::default());
        }
        let outlook = self.outlook(now, books, funds);
        for (row, usage) in rows.iter().zip(self.lanes.values_mut()) {
            usage.savings.sum = usage.savings.sum.min(row.want).min(money.round_to(decimals, Round::Down));
            money -= usage.savings.sum;
        }
        let returned = self.returned.min(money).round_to(decimals, Round::Down);
        let mut purse = Purse { money, returned, payouts, set_aside: Total::ZERO, lacking: Total::ZERO };

        // What peers gave back goes to those for whom it was asked. Payouts come first, then the node's own customers.
        let paid = purse.take(outlook.for_payouts, returned);
        purse.set_aside += paid;
        purse.payouts = payouts.saturating_sub(paid);
        let levels = self.lend(&outlook, rows, &mut purse);
        rows.iter_mut().for_each(|row| row.has_borrowed = row.grant > Total::ZERO);
        let shared = self.share(&outlook, rows, &mut purse);

        // What nobody claims is as good as given back: it goes to the next need first, and is no income then.
        self.returned = if shared.is_all_met { purse.money } else { purse.returned };
        // The balance that a shortage begins with will not come again.
        let income = if was_short { money - purse.money + self.returned - returned } else { Total::ZERO };
        let granted = rows.iter().map(|row| row.grant).sum();
        self.supply.note(now, income, granted, shared.weight);
        self.note_income(&outlook, income.min(granted));
        // A thin relay's income is only its own money coming back, and what waits at the hub earns none.
        self.save(&outlook, rows, if outlook.is_thin { Total::ZERO } else { outlook.expected + income });
        if outlook.expected > Total::ZERO {
            self.wake(now + RELEASE_WITHIN);
        }
        (purse.set_aside, Some(Shortage { lacking: purse.lacking, levels, is_draining: outlook.is_draining }))
    }
}
