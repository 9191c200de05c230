//! Joins the switch and the payments to the parts below them, and carries deliveries from the one to the other.

use tallow_ilp::{Code, Prepare};
use tallow_journal::Context;
use tallow_money::{Name, Total};
use tallow_wire::{Conn, Malformed};

use super::Node;
use crate::books::LaneId;
use crate::frame::{Bundle, BundleId, Open, Proof, Rejection};
use crate::link::LinkId;
use crate::payments::{Host, Payments};
use crate::switch::{Delivery, Memory, Parts, Switch};
use crate::types::request::{Refusal, Ticket};

impl Node {
    pub(super) fn with_payments<T>(&mut self, act: impl FnOnce(&mut Payments, &mut Host<'_>) -> T) -> T {
        let Self {
            payments, switch, settings, announcer, books, accounts, links, prices, routes, gate, ..
        } = self;
        let (id, is_draining) = (self.id, self.draining.is_some());
        let parts =
            Parts { id, is_draining, settings, announcer, books, accounts, links, prices, routes, gate };
        act(payments, &mut Host { switch, parts, funding: &self.funding })
    }

    pub(super) fn with_switch<T>(&mut self, act: impl FnOnce(&mut Switch, &mut Parts<'_>) -> T) -> T {
        self.with_payments(|_, host| act(host.switch, &mut host.parts))
    }

    pub(super) fn on_prepare(&mut self, cx: &mut Context<'_>, from: (LinkId, Conn), bundle: Bundle<'_>) {
        if let Some(delivery) = self.with_switch(|switch, parts| switch.on_prepare(cx, parts, from, bundle)) {
            self.deliver(cx, &delivery);
        }
    }

    pub(super) fn on_answer(
        &mut self,
        cx: &mut Context<'_>,
        link: LinkId,
        id: BundleId,
        answer: Result<Vec<Proof<'_>>, Rejection>,
    ) {
        let memory = self.memory(link);
        self.with_switch(|switch, parts| switch.on_answer(cx, parts, link, (id, answer), memory));
    }

    pub(super) fn on_open(
        &mut self,
        cx: &mut Context<'_>,
        from: (LinkId, Conn),
        open: Open,
    ) -> Result<(), Malformed> {
        let (link, is_last) = (&self.links[from.0], open.is_last);
        // Books that began empty are as old as any, until their hub halts them.
        let is_blank = link.lanes.iter().all(|(_, lane)| self.books[*lane].is_blank());
        let memory = match self.memory(from.0) {
            Memory::Whole if is_blank => Memory::MayBeOld,
            memory => memory,
        };
        self.with_switch(|switch, parts| switch.on_open(cx, parts, from, open, memory))?;
        let link = &self.links[from.0];
        if is_last
            && memory == Memory::Lost
            && !link.replies.is_full()
            && !self.switch.has_old_flights(from.0)
        {
            self.payments.restore.hear(cx, link.key);
        }
        Ok(())
    }

    /// Whether nobody can still be waiting for an answer that the last run owed.
    pub fn has_resumed(&self) -> bool {
        !self.links.iter().any(|link| link.may_owe_answers(&self.gate)) && !self.switch.has_open_old_flights()
    }

    pub(super) fn memory(&self, link: LinkId) -> Memory {
        match (self.payments.is_held, self.payments.restore.has_yet_to_hear(self.links[link].key)) {
            (true, _) => Memory::MayBeOld,
            (_, true) => Memory::Lost,
            _ => Memory::Whole,
        }
    }

    /// Once a hub has shown that the books are the latest, the peers may forget what they do not name.
    pub(super) fn review_memory(&mut self, cx: &mut Context<'_>) {
        let may_be_old = !self.funding.awaited_hubs().is_empty();
        if std::mem::replace(&mut self.payments.is_held, may_be_old) && !may_be_old {
            for link in self.links.ids() {
                let memory = self.memory(link);
                self.with_switch(|switch, parts| switch.finish_asking(cx, parts, link, memory));
            }
        }
    }

    /// Once a closed lane has no open flight, its hub is asked what the peer has taken. By itself a hub tells that late.
    pub(super) fn judge_closed_lanes(&mut self, cx: &mut Context<'_>) {
        let is_due = |lane: &LaneId| {
            let lane = &self.books[*lane];
            lane.limits.is_none() && lane.flying_out.value <= lane.counters().due
        };
        let asked = std::mem::take(&mut self.switch.closing);
        let mut doubted = self.switch.old_doubts.lanes();
        doubted.extend(self.switch.lanes_with_overdue());
        doubted.retain(is_due);
        for lane in doubted {
            let hub = self.books[lane].method.hub();
            if !asked.contains(&lane) {
                self.funding.ask_for_holds(hub);
            }
            if !self.funding.knows_all_holds(hub) {
                self.switch.closing.push(lane);
                continue;
            }
            // A retired hub will never say.
            let is_retired = !self.settings.hubs.contains_key(&hub);
            let unexplained = if is_retired { Total::MAX } else { self.books[lane].unexplained() };
            self.switch.old_doubts.judge(cx, &mut self.books, lane, unexplained);
            self.with_switch(|switch, parts| switch.give_up_on(cx, parts, lane, unexplained));
        }
    }

    pub(super) fn on_client_prepare(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        account: Name,
        prepare: &Prepare,
    ) -> Result<(), Refusal> {
        if let Some(delivery) =
            self.with_switch(|switch, parts| switch.on_client_prepare(cx, parts, ticket, account, prepare))?
        {
            self.deliver(cx, &delivery);
        }
        Ok(())
    }

    fn deliver(&mut self, cx: &mut Context<'_>, delivery: &Delivery<'_>) {
        // Old books would lose the receipt when they are replaced, or deny one that they never had.
        let may_be_old = !self.funding.awaited_hubs().is_empty();
        self.with_payments(|payments, host| {
            let delivered = if may_be_old {
                let rejection = Rejection::new(
                    Code::T00_INTERNAL_ERROR,
                    "the receiver has restarted, and waits for a hub",
                );
                host.switch.settle(cx, &mut host.parts, delivery, Err(rejection))
            } else {
                payments.deliver(cx, host, delivery).map(drop)
            };
            if let Err(rejection) = delivered {
                host.switch.refuse(cx, &mut host.parts, delivery.passage.upstream, rejection);
            }
        });
    }
}
