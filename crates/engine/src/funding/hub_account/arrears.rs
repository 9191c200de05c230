//! What an account owes and is owed by movements that its hub has lost.

use tallow_ledger::Order;
use tallow_money::{Round, Signed, Total};
use tallow_wire::PublicKey;

use super::HubAccount;
use crate::books::{Books, Counters, Lane};
use crate::funding::Parts;

impl HubAccount {
    /// What a lane owes, and what it has earned, beyond its holds and in the hub's units.
    pub(super) fn uncovered(&self, lane: &Lane) -> [Total; 2] {
        let Counters { owed, earned, hold_out, hold_in, .. } = *lane.counters();
        [owed.saturating_sub(hold_out.credit()), earned.saturating_sub(hold_in.credit())]
            .map(|sum| if sum == Total::ZERO { sum } else { sum.round_to(self.credit.decimals, Round::Down) })
    }

    pub(super) fn due_from_lanes(&self, books: &Books) -> Total {
        let lanes = self.credit.lanes().filter(|_| self.may_have_uncovered_lanes);
        let net =
            lanes.map(|id| self.uncovered(&books[id])).map(|[owed, earned]| (Signed::from(earned) - owed).0);
        Total(net.sum::<i128>().max(0).cast_unsigned())
    }

    pub fn has_arrears(&self) -> bool {
        self.may_have_uncovered_lanes
            || self.outbox.loss.listed() > 0
            || self.outbox.again.coming > Total::ZERO
    }

    /// What other members will pay is not for the hub's operator to make good. Once the node lacks nothing else, the
    /// operator must know of the withdrawals that the ledger still lacks.
    pub(super) fn to_make_good(&self) -> Signed {
        let lacking = Signed(self.outbox.loss.listed()) - self.owed_by_members();
        if lacking > Signed::ZERO { lacking } else { lacking - self.outbox.again.stuck }
    }

    pub(super) fn owed_by_members(&self) -> Total {
        self.outbox.again.counted_on.min(Total(self.outbox.loss.listed().max(0).cast_unsigned()))
    }

    pub fn list_arrears(&mut self, own: PublicKey, parts: &Parts<'_>, orders: &mut Vec<Order>) {
        let (asset, before) = (self.method.asset(), orders.len());
        for lane in self.credit.lanes().map(|id| &parts.books[id]) {
            let ([owed, earned], Counters { hold_out, hold_in, .. }) =
                (self.uncovered(lane), lane.counters());
            if owed > Total::ZERO {
                orders.push(Order::Fund {
                    payee: lane.peer,
                    asset,
                    total: (hold_out.funded + owed).min(Total::MAX),
                });
            }
            if earned > Total::ZERO {
                orders.push(Order::Capture {
                    payer: lane.peer,
                    asset,
                    total: (hold_in.credit() + earned).min(Total::MAX),
                });
            }
        }
        self.may_have_uncovered_lanes = orders.len() > before;
        // Until the loss is counted, a refund may be for a line that the hub no longer has.
        if !self.outbox.loss.is_counting {
            let coming = self.outbox.again.coming + self.due_from_lanes(parts.books);
            let equity = self.outbox.equity_for_repeats(self.own_money(parts.books, parts.accounts, coming));
            orders.extend(self.outbox.again.transfers(own, equity));
        }
    }
}
