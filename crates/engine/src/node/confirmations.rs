//! Answers that wait for the backup. The request acts at once, but is confirmed only when no restore can undo it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallow_journal::backup::POLL;
use tallow_journal::{BackedUp, Context, Position};
use tallow_oversight::Request as Oversight;
use tallow_wire::Time;

use super::Node;
use crate::business::{Remit, Request as Business};
use crate::prices::Adjustment;
use crate::settings::Change;
use crate::types::request::{Output, Refusal, Reply, Request, Ticket};

/// While the store is down, a `take` waits this long for its sender to record it.
const SENDER_PATIENCE: Duration = Duration::from_secs(5);

type Answer = Result<Reply, Refusal>;

#[derive(Default)]
pub(super) struct Confirmations {
    /// `None` until the request's answer has passed the gate.
    answers: BTreeMap<Ticket, Option<(Position, Time, Answer)>>,
    pub look_at: Option<Time>,
}

impl Node {
    /// Before the request is served.
    pub(super) fn expect_confirmation(&mut self, cx: &mut Context<'_>, ticket: Ticket, request: &Request) {
        if cx.journal.has_backup() && (self.takes_power_away(request) || self.takes_request_back(cx, request))
        {
            self.confirmations.answers.insert(ticket, None);
        }
    }

    /// Any change to a token or to limits counts, since a repeat does not show which way it went.
    fn takes_power_away(&self, request: &Request) -> bool {
        let settings = &self.settings;
        match request {
            Request::By(_, request) | Request::Provided(_, request) => self.takes_power_away(request),
            // Any other is of a token or the policy, or has ended and no longer shows what it was. A file only pays.
            Request::Oversight(Oversight::Approve(id) | Oversight::ApproveAgain(id)) => {
                self.oversight.request(*id).map_or(!tallow_oversight::is_file(*id), |it| {
                    self.takes_power_away(&Request::from_stored(it.request))
                })
            }
            Request::Oversight(Oversight::SetToken { name, .. }) => {
                self.oversight.staff().iter().any(|it| it.0 == *name)
            }
            Request::Change(Change::Peer(name, Some(_))) => settings.peers.contains_key(name),
            Request::Change(Change::Account(account, Some(_)))
            | Request::Business(Business::SetAccount { account, .. }) => {
                settings.accounts.contains_key(account)
            }
            Request::Change(
                Change::Hub(_, Some(_))
                | Change::Route(..)
                | Change::Band(..)
                | Change::Subscribe(_)
                | Change::Fee(_)
                | Change::Dust(_),
            ) => false,
            Request::Apply(proposal) => !proposal.dry_run,
            Request::Freeze { frozen, .. } | Request::Business(Business::Freeze { frozen, .. }) => *frozen,
            Request::Business(Business::Screen { screened, .. }) => *screened,
            Request::Change(_)
            | Request::SetRelay { .. }
            | Request::Changes { .. }
            | Request::ResetTokens(_)
            | Request::Business(
                Business::ReplaceToken { .. } | Business::SetBudget(..) | Business::VoidInvoice { .. },
            )
            | Request::Adjust(Adjustment::Pause)
            | Request::Oversight(
                Oversight::RevokeToken(_) | Oversight::SetPolicy(_) | Oversight::Reject(_),
            )
            | Request::Remit(_, Remit::Take { .. }) => true,
            _ => false,
        }
    }

    /// Last in a round.
    pub(super) fn confirm(&mut self, cx: &mut Context<'_>) {
        let Confirmations { answers, look_at } = &mut self.confirmations;
        if answers.is_empty() {
            return;
        }
        let now = cx.now.time;
        for (ticket, reply) in self.gate.take_replies(|ticket| answers.contains_key(&ticket)) {
            match reply {
                // The second is how a repeat hears that a request has been taken back.
                Ok(_) | Err(Refusal::Rejected(_)) => {
                    answers.insert(ticket, Some((cx.journal.committed(), now, reply)));
                    look_at.get_or_insert(now);
                }
                refused => {
                    answers.remove(&ticket);
                    self.gate.put_back(Output::Reply(ticket, refused));
                }
            }
        }
        if look_at.is_none_or(|due| now < due) {
            return;
        }
        let mut unheard = BTreeSet::new();
        answers.retain(|ticket, answer| {
            let Some((position, since, reply)) = answer else { return true };
            let outcome = match (cx.journal.backed_up(*position), &reply) {
                (BackedUp::Yes, _) => Ok(()),
                (BackedUp::Soon, _) => {
                    // A sender's time begins when the store's is up.
                    *since = now;
                    return true;
                }
                // A sender that has recorded `taken` shows it to restored books, so no store stops a remittance.
                (BackedUp::StoreIsDown, Ok(Reply::Review(taken))) if taken.payee.is_some() => {
                    match self.payments.status_outbox.is_kept_elsewhere(cx, taken.id) {
                        true => Ok(()),
                        false if now < *since + SENDER_PATIENCE => {
                            unheard.insert(taken.id.bytes);
                            return true;
                        }
                        false => Err(Refusal::NotBackedUp),
                    }
                }
                (BackedUp::StoreIsDown, _) => Err(Refusal::NotBackedUp),
            };
            self.gate.put_back(Output::Reply(*ticket, outcome.and(reply.clone())));
            false
        });
        self.payments.status_outbox.watch_only(&unheard);
        *look_at = answers.values().any(Option::is_some).then_some(now + POLL);
    }
}
