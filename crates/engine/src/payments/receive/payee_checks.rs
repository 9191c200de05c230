//! Answers payers' checks of a payee: from the account's holder, or by asking the backend of an account that pays out.
//!
//! Nothing here is journalled. The asker is told to come back while the backend looks, so no packet waits for it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallow_money::Name;
use tallow_wire::{Budget, Time};

use crate::business::{Check, Finding, Id, OpenCheck, PayeeDetails, check_name};
use crate::containers::allowance::Allowance;
use crate::containers::timers::Timers;
use crate::payments::host::Host;
use crate::store::{LaneId, entry_key};
use crate::types::request::{Output, Refusal, Reply, Ticket};
use crate::types::upstream::Upstream;

/// For each lane. A check can reveal a name, so those beyond these are earned by paying.
const FREE: Budget = Budget::new(50, 500);
const EARNED_BY_PAYMENT: u32 = 4;
const MAX_EARNED: u32 = 10_000;
/// For each account.
const MAX_OPEN: usize = 1_024;
const MAX_LISTENERS: usize = 16;
/// By then the asker has given up.
const KEPT: Duration = Duration::from_secs(4);
/// A backend that has not listened for this long is not waited for.
const ABSENCE: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Checks {
    /// This node's own customers share the one under `None`.
    allowances: BTreeMap<Option<LaneId>, Allowance>,
    backends: BTreeMap<Name, Backend>,
    waits: Timers<(Name, Ticket)>,
}

#[derive(Debug, Default)]
struct Backend {
    listeners: Vec<(Time, Ticket)>,
    listened_at: Time,
    /// Oldest first, each with when it is forgotten, and its answer.
    checks: VecDeque<(Time, OpenCheck, Option<Check>)>,
}

impl Checks {
    /// `None` while the backend has yet to say.
    pub(in crate::payments) fn hear(
        &mut self,
        now: Time,
        host: &mut Host<'_>,
        upstream: Upstream,
        account: Name,
        payee: Option<PayeeDetails>,
    ) -> Option<Check> {
        if host.parts.account(account).is_err() {
            return Some(Check::NO_ACCOUNT);
        }
        let (policies, unknown) = (&host.parts.accounts.policies, Some(Check::default()));
        let Some(payee) = payee.filter(|payee| payee.check().is_ok()) else { return unknown };
        let allowance = allowance_of(&mut self.allowances, upstream);
        if !policies.pays_out(account) || payee.account.is_empty() {
            let holder = policies.holder(account).filter(|_| allowance.take(now));
            return holder
                .map(|name| Finding { name: Some(name.into()), result: None }.judge(&payee.name))
                .or(unknown);
        }
        let Some(backend) = self.backends.get_mut(&account) else { return unknown };
        backend.forget_old(now);
        let id = Id { bytes: entry_key("check", account, &format!("{:?}", (&payee.name, &payee.account))) };
        if let Some((.., answer)) = backend.checks.iter().find(|(_, check, _)| check.id == id) {
            return answer.clone();
        }
        let is_there = !backend.listeners.is_empty() || now < backend.listened_at + ABSENCE;
        if !is_there || backend.checks.len() == MAX_OPEN || !allowance.take(now) {
            return unknown;
        }
        backend.checks.push_back((now + KEPT, OpenCheck { id, payee }, None));
        for (until, ticket) in std::mem::take(&mut backend.listeners) {
            self.waits.cancel(until, (account, ticket));
            host.parts.gate.pass(Output::Reply(ticket, Ok(Reply::OpenChecks(backend.show(now)))));
        }
        None
    }

    /// A payment that names a payee has come this way.
    pub(in crate::payments) fn earn(&mut self, upstream: Upstream) {
        allowance_of(&mut self.allowances, upstream).earn(EARNED_BY_PAYMENT);
    }

    pub fn listen(
        &mut self,
        now: Time,
        host: &mut Host<'_>,
        (ticket, account): (Ticket, Name),
        wait: Duration,
    ) -> Result<Option<Reply>, Refusal> {
        // Any other customer could vouch for whatever name it had given a payer.
        if !host.parts.accounts.policies.pays_out(account) {
            return Err(Refusal::Invalid("only an account that pays out answers checks".into()));
        }
        let backend = self.backends.entry(account).or_default();
        let open = backend.show(now);
        if !open.is_empty() || wait.is_zero() {
            return Ok(Some(Reply::OpenChecks(open)));
        }
        // Its client is the likeliest to have gone.
        if backend.listeners.len() == MAX_LISTENERS {
            let (until, oldest) = backend.listeners.remove(0);
            self.waits.cancel(until, (account, oldest));
            host.parts
                .gate
                .pass(Output::Reply(oldest, Err(Refusal::Busy("too many requests wait for checks"))));
        }
        backend.listeners.push((now + wait, ticket));
        self.waits.set(now + wait, (account, ticket));
        Ok(None)
    }

    /// The first answer stands.
    pub fn answer(&mut self, now: Time, account: Name, id: Id, finding: Finding) -> Result<(), Refusal> {
        finding.name.iter().try_for_each(|name| check_name(name)).map_err(Refusal::Invalid)?;
        let mut checks = self.backends.get_mut(&account).into_iter().flat_map(|backend| &mut backend.checks);
        let gone = || Refusal::NotFound(format!("nobody waits for the check {id} any longer"));
        let (_, check, answer) =
            checks.find(|(until, check, _)| now < *until && check.id == id).ok_or_else(gone)?;
        answer.get_or_insert_with(|| finding.judge(&check.payee.name));
        Ok(())
    }

    pub(in crate::payments) fn deadline(&self) -> Option<Time> {
        self.waits.next()
    }

    pub(in crate::payments) fn end_waits(&mut self, now: Time, host: &mut Host<'_>) {
        while let Some((account, ticket)) = self.waits.pop_due(now) {
            let backend = self.backends.get_mut(&account).expect("a listener has a backend");
            backend.listeners.retain(|(_, listener)| *listener != ticket);
            host.parts.gate.pass(Output::Reply(ticket, Ok(Reply::OpenChecks(backend.show(now)))));
        }
    }
}

impl Backend {
    fn forget_old(&mut self, now: Time) {
        while self.checks.pop_front_if(|(until, ..)| *until <= now).is_some() {}
    }

    /// Those that have no answer, for a listener.
    fn show(&mut self, now: Time) -> Vec<OpenCheck> {
        self.forget_old(now);
        self.listened_at = now;
        self.checks
            .iter()
            .filter(|(.., answer)| answer.is_none())
            .map(|(_, check, _)| check.clone())
            .collect()
    }
}

fn allowance_of(all: &mut BTreeMap<Option<LaneId>, Allowance>, upstream: Upstream) -> &mut Allowance {
    let lane = if let Upstream::Peer { lane, .. } = upstream { Some(lane) } else { None };
    all.entry(lane).or_insert(Allowance::new(FREE, 1, MAX_EARNED))
}
