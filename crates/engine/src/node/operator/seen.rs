//! Keeps one person from undoing what another has done unseen.

use tallow_journal::Context;
use tallow_money::{Name, Total};
use tallow_oversight::{Caller, Role};
use tallow_wire::WallTime;

use crate::business::{HIDDEN, Remit, RemittanceState, Review};
use crate::node::Node;
use crate::types::request::{Refusal, Reply, Request};
use crate::types::seen::{Seen, Stop};

impl Node {
    /// A stop is never too late. A request that finds its own result repeats one whose answer was lost, or does no harm.
    pub(in crate::node) fn check_seen(
        &mut self,
        cx: &mut Context<'_>,
        seen: &Seen,
        request: &Request,
    ) -> Result<(), Refusal> {
        let present = self.look_again(cx, seen)?;
        let may_pass = present == *seen || request.orders_stop() || request.leaves() == Some(present);
        may_pass.then_some(()).ok_or(Refusal::Changed)
    }

    fn look_again(&mut self, cx: &mut Context<'_>, seen: &Seen) -> Result<Seen, Refusal> {
        let Self { settings, accounts, .. } = self;
        Ok(match *seen {
            Seen::Setting(ref entry) => Seen::Setting(settings.counterpart(entry)),
            Seen::Budget(method, _) => Seen::Budget(method, accounts.budgets.get(method).map(|it| it.terms)),
            Seen::BudgetLoss(method, _) => {
                Seen::BudgetLoss(method, accounts.budgets.get(method).map_or(Total::ZERO, |it| it.lost))
            }
            Seen::Holder(account, ref shown) => {
                let sight = if shown.as_deref() == Some(HIDDEN) { |_| HIDDEN.into() } else { String::from };
                Seen::Holder(account, accounts.policies.holder(account).map(sight))
            }
            Seen::Stop(stop, _) => Seen::Stop(stop, self.ordered_at(stop)),
            Seen::LeastBack { account, ref key, .. } => {
                let Reply::Payment(payment) = self.payments.find(cx, account, key)? else {
                    unreachable!("it finds payments")
                };
                Seen::LeastBack { account, key: key.clone(), minimum: payment.returned.map(|it| it.minimum) }
            }
        })
    }

    /// `None` unless the stop is in force.
    pub(in crate::node) fn ordered_at(&self, stop: Stop) -> Option<WallTime> {
        match stop {
            Stop::PeerFrozen(peer) => {
                let key = self.peer(peer).ok()?.key;
                self.links.iter().find(|link| link.key == key && link.frozen).map(|link| link.frozen_at)
            }
            Stop::AccountFrozen(account) => self.accounts.policies.frozen_at(account),
            Stop::Screened(account) => self.accounts.policies.screened_at(account),
        }
    }

    /// Whoever has taken a remittance may have handed its money over, and nobody else can know. Those who share a token
    /// are told apart by the `key` of the take.
    pub(in crate::node) fn check_taker(
        &self,
        cx: &mut Context<'_>,
        caller: Option<Caller>,
        (key, overrides): (Option<String>, bool),
        request: &Request,
    ) -> Result<(), Refusal> {
        // One that was not seen as taken is refused for that.
        let Request::Remit(account, Remit::Return { id, seen: None | Some(RemittanceState::Taken), .. }) =
            *request
        else {
            return Ok(());
        };
        let payout = Review::find(cx, account, id)?.payout;
        // One that a restore has put before the operator takes the same role already.
        let Some(take) = payout.filter(|it| it.state == RemittanceState::Taken && !it.screened) else {
            return Ok(());
        };
        let is_own = match take.taken_by.as_deref() {
            Some(taker) if taker != taker_name(caller) => false,
            Some(_) if caller.and_then(Caller::name).is_some() => true,
            _ => key.is_none() || key == take.key,
        };
        let may_override = caller.is_some_and(|it| self.oversight.check(it, Role::Accounts.into()).is_ok());
        if is_own || overrides && may_override {
            return Ok(());
        }
        Err(Refusal::Forbidden(format!(
            "it was taken by {}, and its payee may have the money: anybody else returns it only by an override, \
             with a token that also has the role accounts",
            take.taken_by.as_deref().filter(|it| *it != taker_name(caller)).unwrap_or("another clerk")
        )))
    }
}

/// No token can have a name in brackets.
pub(in crate::node) fn taker_name(caller: Option<Caller>) -> String {
    let unnamed = if caller.is_some() { "(admin)" } else { "(account)" };
    caller.and_then(Caller::name).as_ref().map_or(unnamed, Name::as_str).into()
}
