//! Runs the treasury at one hub, on a thread of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use tallow_lab::audit::{CashBook, Evidence, Ledger};
use tallow_lab::treasury::{READING_PERIOD, Treasury};
use tallow_ledger::{Order, Refusal};
use tallow_server::{HubClient, HubError};

use crate::mesh::{Mesh, carry_out};

const PAUSE: Duration = Duration::from_millis(20);
/// After the traffic, payouts may be waiting for money.
const CLOSING_PERIOD: Duration = Duration::from_secs(1);

pub struct Treasurer {
    signs: Arc<Signs>,
    thread: JoinHandle<anyhow::Result<Evidence>>,
}

#[derive(Default)]
struct Signs {
    opened: AtomicBool,
    refilled: AtomicBool,
    closing: AtomicBool,
}

struct Worker {
    mesh: Arc<Mesh>,
    signs: Arc<Signs>,
    client: HubClient,
    treasury: Treasury,
    /// Orders that the hub has yet to confirm.
    backlog: Vec<Order>,
    /// A machine that has rejoined has lost it.
    cash: Option<CashBook>,
    restored: Duration,
    read: Duration,
}

impl Treasurer {
    pub fn spawn(mesh: &Arc<Mesh>, hub: usize) -> anyhow::Result<Self> {
        let (signs, treasury) = (Arc::<Signs>::default(), Treasury::new(&mesh.plan, hub));
        let (client, backlog) = (mesh.hub_client(hub)?, treasury.opening(&mesh.plan));
        let worker = Worker {
            mesh: mesh.clone(),
            signs: signs.clone(),
            client,
            treasury,
            backlog,
            cash: (!mesh.clock.is_set()).then(CashBook::default),
            restored: Duration::ZERO,
            read: Duration::ZERO,
        };
        let work = move || worker.work(hub).with_context(|| format!("the treasury failed at hub{hub}"));
        Ok(Self { signs, thread: thread::Builder::new().name("treasury".into()).spawn(work)? })
    }

    /// Whether the accounts are open.
    pub fn has_opened(&self) -> bool {
        self.signs.opened.load(Ordering::Relaxed) || self.thread.is_finished()
    }

    /// Whether every customer has had its last refill.
    pub fn has_refilled(&self) -> bool {
        self.signs.refilled.load(Ordering::Relaxed) || self.thread.is_finished()
    }

    /// Reads the hub's ledger, which nobody may be changing.
    pub fn close(self) -> anyhow::Result<Evidence> {
        self.signs.closing.store(true, Ordering::Relaxed);
        self.thread.join().expect("the treasury does not panic")
    }
}

impl Worker {
    fn work(mut self, hub: usize) -> anyhow::Result<Evidence> {
        while !self.signs.closing.load(Ordering::Relaxed) {
            match self.round() {
                Ok(()) | Err(HubError::Unreachable(_) | HubError::Refused(Refusal::Busy)) => {
                    thread::sleep(PAUSE)
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.clear_backlog()?;
        let mut evidence = Evidence::default();
        let ledger = Ledger::new(self.client.balances(None)?, self.client.holds(None)?);
        evidence.add_ledger(&self.mesh.plan, hub, &ledger, self.cash.as_ref());
        evidence.add_treasury(hub, &self.treasury);
        let Mesh { plan, clock, .. } = &*self.mesh;
        for &node in self.treasury.credited().keys() {
            let lines = self.client.statement(plan.wallet(node), 0)?;
            evidence.payouts(node).add_statement(&lines, clock.epoch(), clock.now());
        }
        Ok(evidence)
    }

    /// An order that got no answer stays, and is sent again under its key.
    fn clear_backlog(&mut self) -> Result<(), HubError> {
        let moved = carry_out(&mut self.client, &self.backlog)?;
        for (order, moved) in self.backlog.drain(..).zip(moved) {
            self.cash.iter_mut().for_each(|cash| cash.enter(&order, moved));
        }
        Ok(())
    }

    fn round(&mut self) -> Result<(), HubError> {
        let mesh = self.mesh.clone();
        let (plan, at) = (&mesh.plan, mesh.clock.now());
        let is_over = at >= plan.end();
        self.backlog.extend(self.treasury.refills(plan, if is_over { Duration::MAX } else { at }));
        self.clear_backlog()?;
        self.signs.opened.store(true, Ordering::Relaxed);
        self.signs.refilled.store(is_over, Ordering::Relaxed);

        let period = if is_over { CLOSING_PERIOD } else { plan.treasury_period() };
        let is_due = at >= self.restored + period;
        if !is_due && at < self.read + READING_PERIOD {
            return Ok(());
        }
        let (balances, holds) = (self.client.balances(None)?, self.client.holds(None)?);
        self.treasury.observe(plan, at, balances.iter().copied(), holds.iter().copied());
        self.read = at;
        if is_due {
            (self.backlog, self.restored) = (self.treasury.restore(plan, at, balances, holds), at);
            self.clear_backlog()?;
        }
        Ok(())
    }
}
