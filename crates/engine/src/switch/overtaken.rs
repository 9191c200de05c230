//! A payment may stop waiting for a flight before its deadline, to send a second copy. The flight is then *overtaken*.
//!
//! Its account is held for it as for an overdue one. But for the lane nothing has changed: a timely Fulfill counts there,
//! so no honest hop loses by it. The node advances that amount, since the account may have paid on the receiver's word.
//! If the receiver has taken both, the node bears the second, within [its limit](super::copies).

use tallow_journal::{Context, Urgency};
use tallow_money::{Name, Total};
use tallow_wire::NodeId;

use super::flights::State;
use super::{Flight, Parts, Switch};
use crate::business::Earnings;
use crate::frame::BundleId;
use crate::routes::Path;
use crate::store::{FlightRecord, Party, Record, Side};

impl Flight {
    /// What the node stands to lose if it is overtaken. Once it is overdue, its lane's bound covers it instead.
    pub(super) fn risk_of_copy(&self) -> Option<(Name, Total)> {
        self.overtaken?;
        let Party::Account(_, method) = self.passage.upstream.party() else {
            unreachable!("only a payment overtakes")
        };
        Some((method.asset(), self.passage.taken.total()))
    }
}

impl Switch {
    pub(crate) fn is_overtaken(&self, id: BundleId) -> bool {
        self.flights.get(id).is_some_and(|it| it.overtaken.is_some())
    }

    pub(crate) fn may_overtake(&self, id: BundleId) -> bool {
        self.flights.get(id).is_some_and(|it| {
            matches!(it.state, State::Flying) && it.has_money() && !it.is_packet && it.next_lane().is_some()
        })
    }

    /// The payment gets no outcome for this flight. The routes still learn what became of it on `path`.
    pub(crate) fn overtake(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        id: BundleId,
        (receiver, path): (NodeId, Path),
    ) {
        assert!(self.may_overtake(id), "only a bundle that is on its way is overtaken");
        let flight = self.flights.get_mut(id).expect("it was just found");
        (flight.overtaken, flight.path) = (Some(receiver), Some(path));
        FlightRecord::Overtaken(id, receiver).append(cx);
        flight
            .risk_of_copy()
            .into_iter()
            .for_each(|(asset, value)| self.claims.copies.restake(asset, Total::ZERO, value));
        self.claims.add(cx, parts.accounts, flight.passage.upstream, flight.passage.taken.total());
    }

    /// Rule 4, with the node in the account's place. `data` is that of the Fulfill's first part.
    pub(super) fn count_overtaken(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        (id, flight): (BundleId, &Flight),
        (receiver, data): (NodeId, &[u8]),
    ) {
        let (passage, transfer) = (flight.passage, flight.passage.transfer(flight.downstream.party()));
        let Party::Account(_, method) = transfer.from else { unreachable!("only a payment overtakes") };
        let taken = passage.taken.total();
        self.count(parts, &transfer, Some(Side::Equity), None);
        transfer.fill.into_iter().for_each(|fill| parts.prices.settle(fill));
        Record::Fulfilled(transfer, None, Some(id)).append(cx, Urgency::Now);
        parts.books.earn(cx, method, Earnings { recovered: -taken, ..Earnings::default() });
        self.claims.note_advance(cx, parts.accounts, passage.upstream, (receiver, taken));
        self.claims.end(cx, parts.accounts, passage.upstream, (taken, taken), Some(data));
    }
}
