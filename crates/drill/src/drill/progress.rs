//! What a set of senders has asked and been told. It is saved as the run goes, to outlive a power cut.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::PaymentState;
use tallow_lab::audit::Evidence;
use tallow_lab::plan::Process;
use tallow_lab::report::{Answer, Tally, cause_of};
use tallow_lab::timing::Waits;
use tallow_lab::traffic::Payment;

use crate::mesh::Mesh;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    pub tally: Tally,
    pub evidence: Evidence,
    pub waits: Waits,
    /// All that was due by this time has been opened.
    pub drawn: Duration,
    /// The answers to all that was due by this time went with the machine's disk, and must be asked for again.
    pub forgotten: Duration,
    /// When this machine was not running.
    pub outages: Vec<Range<Duration>>,
    /// By sender and number: the payments that have no final answer.
    open: BTreeMap<(usize, u64), Payment>,
    /// Why each of those was first sent again, if it was.
    setbacks: BTreeMap<(usize, u64), String>,
    /// These wait to learn whether the machines of their receiver and hubs were running when they were due.
    uncounted: VecDeque<(Payment, Ending)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Ending {
    at: Duration,
    fulfilled: u32,
    code: Option<String>,
    cause: String,
    hops: u32,
    sealed: u32,
    cost_ppm: Option<i64>,
}

impl Progress {
    pub fn open(&mut self, payment: Payment) {
        self.open.insert(payment.id(), payment);
    }

    pub fn is_open(&self, payment: &Payment) -> bool {
        self.open.contains_key(&payment.id())
    }

    pub fn is_drained(&self) -> bool {
        self.open.is_empty()
    }

    pub fn still_open(&self) -> impl Iterator<Item = Payment> {
        self.open.values().copied()
    }

    /// Its client has to send it again.
    pub fn put_off(&mut self, payment: &Payment, cause: &str) {
        self.setbacks.entry(payment.id()).or_insert_with(|| cause.into());
    }

    /// Takes a node's final answer.
    pub fn answered(&mut self, mesh: &Mesh, payment: Payment, told: &tallow_engine::Payment) {
        let at = mesh.clock.now();
        self.evidence.add_payment(&mesh.plan, &mesh.market, &payment, at, told);
        self.waits.told(&mesh.plan, payment, at, told);
        let failure = told.failure.as_ref().filter(|_| told.state != PaymentState::Complete);
        let code = failure.map(|failure| failure.code.clone()).unwrap_or_default();

        let cost_ppm = mesh.market.cost_ppm(&mesh.plan, &payment, told.sent, told.delivered);
        let setback = self.setbacks.remove(&payment.id()).filter(|_| told.state == PaymentState::Complete);
        let fulfilled = payment.packets_in(told);
        self.end(
            payment,
            Ending {
                at,
                fulfilled,
                code: Some(code),
                cause: setback.unwrap_or_else(|| cause_of(told).into()),
                hops: told.hops.into(),
                sealed: told.packets,
                cost_ppm,
            },
        );
    }

    /// The node did not take the payment on.
    pub fn refused(&mut self, mesh: &Mesh, payment: Payment, code: String, cause: String) {
        let at = mesh.clock.now();
        self.waits.untold(&mesh.plan, payment, at, &cause);
        self.end(payment, Ending { at, code: Some(code), cause, ..Ending::default() });
    }

    /// Whatever is still open stays in doubt.
    pub fn give_up(&mut self, mesh: &Mesh) {
        for payment in std::mem::take(&mut self.open).into_values() {
            self.evidence.add_doubt(&mesh.plan, &payment);
            self.waits.untold(&mesh.plan, payment, mesh.clock.now(), "it never had an answer");
            self.uncounted.push_back((payment, Ending { at: mesh.clock.now(), ..Ending::default() }));
        }
    }

    fn end(&mut self, payment: Payment, ending: Ending) {
        self.open.remove(&payment.id());
        self.setbacks.remove(&payment.id());
        self.uncounted.push_back((payment, ending));
    }

    /// Tallies what can be tallied by now, and says whether that was everything.
    pub fn count(&mut self, mesh: &Mesh) -> bool {
        while let Some((payment, ending)) = self.uncounted.front() {
            let were_present = |processes| self.were_present(mesh, processes, payment.due);
            let (Some(ends_up), Some(hubs_up)) =
                (were_present(payment.ends()), were_present(payment.hubs(&mesh.plan)))
            else {
                return false;
            };
            let &Ending { at, fulfilled, ref code, ref cause, hops, sealed, cost_ppm } = ending;
            let (code, has_limping_end) = (code.as_deref(), payment.has_limping_end(&mesh.plan));
            let answer = Answer { at, fulfilled, code, cause, has_limping_end, hops, sealed, cost_ppm };
            if ends_up && payment.counts(&mesh.plan) {
                self.tally.count(payment, &answer, hubs_up && payment.has_hubs(&mesh.plan));
            } else {
                self.tally.exclude(&mesh.plan, payment, &answer);
            }
            self.uncounted.pop_front();
        }
        true
    }

    /// Whether this machine and those of `processes` were running at `at`, once that is known.
    fn were_present(&self, mesh: &Mesh, processes: [Process; 2], at: Duration) -> Option<bool> {
        let [first, second] = processes.map(|process| has_a_machine(mesh, process, at));
        Some(first? & second? && !self.outages.iter().any(|outage| outage.contains(&at)))
    }
}

/// Whether the machine of any of its instances was running at `at`, once that is known.
fn has_a_machine(mesh: &Mesh, process: Process, at: Duration) -> Option<bool> {
    let mut verdict = Some(false);
    for instance in mesh.plan.instances_of(process) {
        match mesh.roll.was_present(mesh.plan.placement.machine_of(instance), at) {
            Some(true) => return Some(true),
            Some(false) => {}
            None => verdict = None,
        }
    }
    verdict
}
