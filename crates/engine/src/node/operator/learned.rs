//! Routes that connectors have announced. They are ordinary routes, but end when the connector may no longer announce them.

use std::collections::BTreeMap;

use tallow_ilp::address::has_prefix;
use tallow_journal::{Context, Urgency};

use crate::node::Node;
use crate::request::Refusal;
use crate::settings::{Account, Change, Gateway};
use crate::store::Record;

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
            self.change(cx, Change::Route(prefix.clone(), Some(gateway)))?;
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

    /// The routes that a connector has announced, and could no longer withdraw. The file's own stay.
    pub(super) fn routes_revoked_by(&self, change: &Change) -> Vec<String> {
        let Change::Account(name, after) = change else { return Vec::new() };
        if self.settings.accounts.get(name).is_none_or(|it| it.interledger.accept_routes.is_empty()) {
            return Vec::new();
        }
        let accepts = |account: &Account, prefix: &str| {
            account.interledger.accept_routes.iter().any(|within| has_prefix(prefix, within))
        };
        (self.settings.routes.iter().filter(|(_, to)| **to == Gateway::Account(*name)))
            .filter(|(prefix, _)| self.route_origins.get(*prefix) == Some(&true))
            .filter(|(prefix, to)| self.filed.routes.get(*prefix) != Some(to))
            .filter(|(prefix, _)| !after.iter().any(|it| accepts(it, prefix)))
            .map(|(prefix, _)| prefix.clone())
            .collect()
    }
}
