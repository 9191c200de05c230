//! Notices, which let the commits of a bundle's way back run side by side.
//!
//! A relay passes the preimages on before its own commit. A notice counts the source's side for good. The next hop's side
//! is then *due*, with no deadline, until that hop's answer counts it. See `journal/notices.md`.

use std::collections::BTreeMap;

use tallow_journal::{Context, Urgency};
use tallow_money::Amount;

use super::flights::State;
use super::{Flight, Parts, Switch};
use crate::accounts::Cause;
use crate::books::{Books, LaneId, Load};
use crate::frame::{BundleId, Proof};
use crate::gate::Held;
use crate::link::{Link, LinkId};
use crate::store::{FlightRecord, Record, Side};

/// By outgoing id.
pub(super) type Dues = BTreeMap<BundleId, (LaneId, Amount)>;

impl Switch {
    /// One that cannot be counted at once is dropped, since its answer follows.
    pub(crate) fn on_notice(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        id: BundleId,
        proofs: Vec<Proof<'_>>,
    ) {
        let counts = |it: &Flight| {
            it.is_bound_for(link)
                && it.has_money()
                && it.overtaken.is_none()
                && matches!(it.state, State::Flying)
                && cx.now.time <= it.deadline
                && self.conditions.are_met(it.conditions, it.passage.parts, &proofs)
        };
        if let Some(flight) = self.flights.remove_if(id, counts) {
            parts.links.expect_answer(link, cx.now.time);
            self.count_flight(cx, parts, id, flight, proofs, true);
        }
    }

    /// A Fulfill makes a due flight owed, however late. After a Reject the node keeps the money: the next hop has lost
    /// its commit and stayed away, or lies at its own cost.
    pub(super) fn answer_due(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        link: LinkId,
        id: BundleId,
        is_owed: bool,
    ) {
        let is_its_own = |(lane, _): &&(LaneId, _)| parts.books[*lane].peer == parts.links[link].key;
        let Some(&(lane, given)) = self.dues.get(&id).filter(is_its_own) else { return };
        self.end_due(parts.books, id, is_owed);
        parts.links.answered(link);
        let durable_at = Record::Flight(FlightRecord::Answered(id, is_owed)).append(cx, Urgency::Soon);
        parts.gate.hold(durable_at, Held::Forget(link, id));
        if !is_owed {
            let method = parts.books[lane].method;
            parts.accounts.post(cx, Side::Lanes, Side::Equity, (method, given.total()), Cause::LostRecords);
            parts.books.recover(cx, method, given.total());
        }
    }

    /// Replay comes here too.
    pub(super) fn end_due(&mut self, books: &mut Books, id: BundleId, is_owed: bool) {
        let (lane, given) = self.dues.remove(&id).expect("it is due");
        books[lane].flying_out.remove(Load::of(given, 1));
        books.end_due(lane, given);
        if is_owed {
            books.count_owed(lane, given);
        }
    }

    pub(super) fn add_due(&mut self, books: &mut Books, id: BundleId, lane: LaneId, given: Amount) {
        self.dues.insert(id, (lane, given));
        books[lane].flying_out.add(Load::of(given, 1));
    }

    pub(super) fn dues_on(&self, books: &Books, link: &Link) -> impl Iterator<Item = BundleId> {
        self.dues.iter().filter(move |(_, (lane, _))| books[*lane].peer == link.key).map(|(id, _)| *id)
    }
}
