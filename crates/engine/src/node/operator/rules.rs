//! The changes that are refused because of what the node already has. The API and the file are held to the same.
//!
//! A rule looks only at what a change brings in, so whatever an earlier release accepted still opens.

use tallow_journal::Context;
use tallow_money::{Method, Name};
use tallow_oversight::Staff;
use tallow_wire::{Endpoint, TokenHash};

use super::past::Past;
use crate::node::Node;
use crate::settings::{Change, Peer, Settings, twins, twins_in};
use crate::store::Memo;
use crate::types::request::Refusal;

impl Node {
    /// A new owner must not be handed a closed account's money and history by its name.
    pub(in crate::node) fn check_not_closed(
        &self,
        cx: &mut Context<'_>,
        settings: &Settings,
        change: &Change,
    ) -> Result<(), Refusal> {
        match change {
            Change::Account(name, Some(_))
                if !settings.accounts.contains_key(name) && self.was_closed(cx, *name) =>
            {
                Err(Refusal::Invalid(format!(
                    "a closed account named {name} still has its balances and history: \
                     choose another name, or reopen it for its owner with `tallow account add --reopen`"
                )))
            }
            _ => Ok(()),
        }
    }

    /// For a name that is not open. An account with no money may still have invoices, a freeze or a fee, and format
    /// version 2 left no other trace of it.
    pub(in crate::node) fn was_closed(&self, cx: &mut Context<'_>, name: Name) -> bool {
        Past::Closed(name).is_there(cx)
            || self.accounts.has_books(cx, name)
            || self.accounts.policies.has(name)
            || cx.journal.has_owner(name.as_str())
    }

    pub(super) fn check_new_token(
        &self,
        cx: &mut Context<'_>,
        settings: &Settings,
        change: &Change,
    ) -> Result<(), Refusal> {
        let Change::Account(name, Some(new)) = change else { return Ok(()) };
        let (token, open) = (new.token_sha256, settings.accounts.get(name).map(|old| old.token_sha256));
        // Closing an account replaces no token, so it may be reopened with the one that it had.
        let last = open.or_else(|| Memo::new(Past::LastToken(*name).key()).find(cx));
        // Release 7ee4699c noted a closed account's token among the replaced ones, and not which was the last.
        let was_replaced = last.is_some() && Past::Token(*name, token).is_there(cx);
        if last != Some(token) && (was_replaced || self.check_not_revoked(cx, token).is_err()) {
            return Err(Refusal::Invalid(format!(
                "accounts.{name} has a token that was replaced, and that never works again: give it the one in force, or a new one"
            )));
        }
        Ok(())
    }

    /// Whoever had it, and whoever is to get it.
    pub(in crate::node) fn check_not_revoked(
        &self,
        cx: &mut Context<'_>,
        token: TokenHash,
    ) -> Result<(), Refusal> {
        if self.oversight.staff().has_revoked(token) || Past::ReplacedToken(token).is_there(cx) {
            return Err(Refusal::Invalid(Staff::REVOKED.into()));
        }
        Ok(())
    }

    pub(super) fn check_new_name(
        &self,
        cx: &mut Context<'_>,
        settings: &Settings,
        change: &Change,
    ) -> Result<(), Refusal> {
        let Settings { accounts, peers, hubs, .. } = settings;
        let (kind, name, taken) = match *change {
            Change::Account(name, Some(_))
                if !accounts.contains_key(&name) && !self.accounts.has_books(cx, name) =>
            {
                (
                    "account",
                    name,
                    [twins(name, |from| accounts.names(from..).next()), self.accounts.twins(cx, name)]
                        .concat(),
                )
            }
            Change::Peer(name, Some(_)) if !peers.contains_key(&name) => {
                ("peer", name, twins_in(peers, name))
            }
            Change::Hub(name, Some(_)) if !hubs.contains_key(&name) => ("hub", name, twins_in(hubs, name)),
            _ => return Ok(()),
        };
        taken.first().map_or(Ok(()), |twin| {
            Err(Refusal::Invalid(format!("{kind} {name} would be taken for {twin}: choose another name")))
        })
    }

    pub(super) fn check_new_methods(&self, settings: &Settings, change: &Change) -> Result<(), Refusal> {
        let has_lane =
            |peer, method| settings.peers.get(peer).is_some_and(|peer| peer.lanes.contains_key(method));
        let was_made = |method| settings.maker.as_ref().is_some_and(|maker| maker.methods.contains(method));
        let new: Vec<&Method> = match change {
            Change::Account(name, Some(account)) => {
                let is_new = settings.accounts.get(name).is_none_or(|known| known.method != account.method);
                is_new.then_some(&account.method).into_iter().collect()
            }
            Change::Peer(name, Some(peer)) => {
                peer.lanes.keys().filter(|method| !has_lane(name, method)).collect()
            }
            Change::Lane(name, method, Some(_)) if !has_lane(name, method) => vec![method],
            Change::Maker(Some(maker)) => maker.methods.iter().filter(|method| !was_made(method)).collect(),
            Change::Band(method, Some(_)) if !settings.bands.contains_key(method) => vec![method],
            Change::Capital(method, Some(_)) if !settings.capital.contains_key(method) => vec![method],
            Change::Hub(hub, None) if settings.hubs.contains_key(hub) => {
                return check_unused(settings, *hub).and_then(|()| check_no_sums(settings, *hub));
            }
            _ => return Ok(()),
        };
        new.into_iter().try_for_each(|method| self.check_method(settings, *method))
    }

    /// Its hub is joined and, once that hub has said what it keeps, keeps the asset.
    fn check_method(&self, settings: &Settings, method: Method) -> Result<(), Refusal> {
        let hub = method.hub();
        match settings.hubs.get(&hub) {
            None => Err(Refusal::Invalid(format!("{method}: there is no hub named {hub}"))),
            endpoint if endpoint == self.settings.hubs.get(&hub) => {
                self.funding.decimals_of(method).map(drop)
            }
            Some(_) => Ok(()),
        }
    }
}

pub(super) fn check_new_address(settings: &Settings, change: &Change) -> Result<(), Refusal> {
    let (kind, name, old, new) = match change {
        Change::Hub(name, Some(hub)) => {
            ("hub", name, settings.hubs.get(name).map(|old| &old.address), &hub.address)
        }
        Change::Peer(name, Some(Peer { address: Some(address), .. })) => {
            ("peer", name, settings.peers.get(name).and_then(|old| old.address.as_ref()), address)
        }
        _ => return Ok(()),
    };
    if old == Some(new) {
        return Ok(());
    }
    Endpoint::check_address(new).map_err(|cause| Refusal::Invalid(format!("{kind} {name}: {cause}")))
}

pub(super) fn check_unused(settings: &Settings, hub: Name) -> Result<(), Refusal> {
    let mut methods = settings.maker.iter().flat_map(|maker| &maker.methods);
    let user = match settings.accounts.home_methods().find(|method| method.hub() == hub) {
        Some(method) => format!("an account in {method}"),
        None if methods.any(|method| method.hub() == hub) => "the maker".into(),
        None => return Ok(()),
    };
    Err(Refusal::Invalid(format!("{user} uses hub {hub}, so it cannot be removed")))
}

fn check_no_sums(settings: &Settings, hub: Name) -> Result<(), Refusal> {
    if settings.bands.keys().any(|method| method.hub() == hub) {
        return Err(Refusal::Invalid(format!("a band uses hub {hub}, so it cannot be removed")));
    }
    if settings.capital.keys().any(|method| method.hub() == hub) {
        return Err(Refusal::Invalid(format!("a capital uses hub {hub}, so it cannot be removed")));
    }
    Ok(())
}
