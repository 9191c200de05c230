//! Routes that connectors have announced. They are ordinary routes, but end when the connector may no longer announce them.

use std::collections::BTreeMap;

use tallow_ilp::address::{has_prefix, prefixes};
use tallow_journal::{Context, Urgency};

use crate::node::Node;
use crate::settings::{Account, Change, Gateway, Settings};
use crate::store::Record;
use crate::types::request::Refusal;

/// Whether each route was learned. Earlier releases did not say, so theirs count as the operator's until they are announced.
pub(crate) type RouteOrigins = BTreeMap<String, bool>;

impl Node {
    pub(in crate::node) fn learn_route(
        &mut self,
        cx: &mut Context<'_>,
        prefix: String,
        gateway: Gateway,
    ) -> Result<(), Refusal> {
        let is_new = self.settings.routes.get(&prefix) != Some(&gateway);
        if is_new {
            // The operator may have changed a route since the broadcast was judged.
            if !may_announce(self.account_at(gateway), &prefix, gateway, |it| self.own_route(it)) {
                return Ok(());
            }
            let change = Change::Route(prefix.clone(), Some(gateway));
            self.check_change(cx, &self.settings, &change)?;
            self.enact(cx, change);
        }
        if is_new || !self.route_origins.contains_key(&prefix) {
            self.note_origin(cx, prefix, Some(true));
        }
        Ok(())
    }

    pub(super) fn note_origin(&mut self, cx: &mut Context<'_>, prefix: String, is_learned: Option<bool>) {
        Record::RouteOrigin(prefix.clone(), is_learned).append(cx, Urgency::Now);
        self.replay_origin(prefix, is_learned);
    }

    pub(in crate::node) fn replay_origin(&mut self, prefix: String, is_learned: Option<bool>) {
        match is_learned {
            Some(is_learned) => self.route_origins.insert(prefix, is_learned),
            None => self.route_origins.remove(&prefix),
        };
    }

    /// The routes that connectors have announced, and could not announce after the operator's change.
    pub(super) fn routes_revoked_by(&self, change: &Change) -> Vec<String> {
        let is_revoked = |prefix: &str, to: Gateway| match change {
            Change::Account(name, after) if to == Gateway::Account(*name) => {
                !may_announce(after.as_ref(), prefix, to, |it| self.own_route(it))
            }
            Change::Route(changed, after) if prefix != changed && has_prefix(prefix, changed) => {
                let own_route = |it: &str| if it == changed { *after } else { self.own_route(it) };
                !may_announce(self.account_at(to), prefix, to, own_route)
            }
            _ => false,
        };
        let within = match change {
            Change::Route(prefix, _) => prefix.as_str(),
            Change::Account(name, _)
                if self
                    .settings
                    .accounts
                    .get(name)
                    .is_some_and(|it| !it.interledger.accept_routes.is_empty()) =>
            {
                ""
            }
            _ => return Vec::new(),
        };
        (self.settings.routes.range(within.to_owned()..).take_while(|(prefix, _)| prefix.starts_with(within)))
            .filter(|(prefix, to)| self.own_route(prefix).is_none() && is_revoked(prefix, **to))
            .map(|(prefix, _)| prefix.clone())
            .collect()
    }

    /// The operator's route for just this prefix.
    fn own_route(&self, prefix: &str) -> Option<Gateway> {
        self.settings.routes.get(prefix).copied().filter(|_| self.route_origins.get(prefix) != Some(&true))
    }

    /// What the operator has decided, and so what a file says.
    pub(in crate::node) fn own_settings(&self) -> Settings {
        let mut settings = self.settings.clone();
        settings.routes.retain(|prefix, _| self.own_route(prefix).is_some());
        settings
    }

    fn account_at(&self, gateway: Gateway) -> Option<&Account> {
        let Gateway::Account(name) = gateway else { return None };
        self.settings.accounts.get(&name)
    }
}

/// Whether `accept_routes` covers the prefix, with a longer one than any route of the operator's that leads elsewhere.
fn may_announce(
    account: Option<&Account>,
    prefix: &str,
    gateway: Gateway,
    own_route: impl Fn(&str) -> Option<Gateway>,
) -> bool {
    let is_named =
        |within: &str| account.is_some_and(|it| it.interledger.accept_routes.iter().any(|it| it == within));
    let nearest = prefixes(prefix).find_map(|within| match own_route(within) {
        Some(to) => Some(to == gateway),
        None => is_named(within).then_some(true),
    });
    nearest == Some(true) && prefixes(prefix).any(is_named)
}
