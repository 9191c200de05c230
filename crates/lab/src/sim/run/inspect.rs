//! Gathers the audit's evidence, all from one instant.

use tallow_engine::Engine;

use super::{Chore, GLANCE, Run};
use crate::audit::{Evidence, Ledger, Moment, audit};
use crate::plan::Process;
use crate::report::Gauges;

impl Run<'_> {
    /// What the wires and the books show at this instant.
    fn lanes(&self, mut evidence: Evidence) -> Evidence {
        for node in 0..self.plan.nodes.len() {
            let layered = self.mesh.node(node);
            evidence.add_witness(self.plan, node, &layered.layer);
            evidence.split.merge(self.shorts[node].split.get());
            if self.mesh.is_ready(Process::Node(node)) {
                evidence.add_copies(self.plan, node, &layered.node().copy_limits());
                let lanes = layered.node().books().iter();
                evidence.add_counters(
                    self.plan,
                    node,
                    lanes.map(|(_, lane)| (lane.peer, lane.method, *lane.counters())),
                );
            }
        }
        evidence
    }

    pub(super) fn read_gauges(&self) -> Gauges {
        let mut gauges = Gauges::default();
        for node in (0..self.plan.nodes.len()).filter(|node| self.mesh.is_ready(Process::Node(*node))) {
            let books = self.mesh.node(node).node().books();
            let open = books.iter().filter_map(|(id, lane)| Some((id, lane.limits?)));
            open.for_each(|(id, limits)| gauges.add_lane(books.cost(id), limits.bound()));
        }
        gauges
    }

    pub(super) fn evidence(&self) -> Evidence {
        let mut evidence = self.lanes(self.clients.evidence.clone());
        for node in 0..self.plan.nodes.len() {
            evidence.add_prices(self.plan, self.market, self.epoch(), node, &self.mesh.node(node).layer);
        }
        for (hub, ledger) in (0..self.plan.hubs.len()).filter_map(|hub| Some((hub, self.mesh.ledger(hub)?))) {
            let cash = self.mesh.operator().cash_book(self.plan.hubs[hub].key);
            evidence.add_ledger(self.plan, hub, &Ledger::new(ledger.balances(), ledger.holds()), cash);
        }
        evidence
    }

    pub(super) fn check(&mut self) {
        let mut evidence = self.lanes(Evidence::default());
        for (hub, ledger) in (0..self.plan.hubs.len()).filter_map(|hub| Some((hub, self.mesh.ledger(hub)?))) {
            evidence.add_money(self.plan, hub, &Ledger::new(ledger.balances(), ledger.holds()), None);
        }
        let (at, found) = (self.clock(), audit(self.plan, &evidence, Moment::Running).violations);
        if found.is_empty() {
            self.chores.add(self.mesh.now() + GLANCE, Chore::Check);
        }
        self.violations.extend(found.into_iter().map(|violation| format!("at {at:.2?}: {violation}")));
    }
}
