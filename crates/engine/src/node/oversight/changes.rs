//! Which changes of the settings one person may make, and how the others are shown to a second.
//!
//! An entry is lower only if it equals the old one with some of the fields named here lowered. So a change to any other
//! field, such as one that is added later, takes two.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Serialize;
use serde_json::{Value, json};
use tallow_journal::Context;
use tallow_money::{Method, Name, Total};
use tallow_oversight::{Meaning, Need, Role, Roles, Who};

use crate::node::Node;
use crate::prices::MakerSettings;
use crate::settings::{Account, Change, Interledger, Limits, Peer, Settings, name_entries};
use crate::types::request::Refusal;

pub(super) const SETTERS: Who = Who::AnyOf(Roles::of(&[Role::Accounts, Role::Treasury]));

impl Change {
    pub(in crate::node) fn role(&self) -> Role {
        if matches!(self, Self::Account(..) | Self::Policy(..)) { Role::Accounts } else { Role::Treasury }
    }
}

impl Node {
    pub(super) fn changing(
        &self,
        cx: &mut Context<'_>,
        change: &Change,
        may_reopen: bool,
    ) -> Result<Need, Refusal> {
        if self.oversight.policy().is_none() || self.is_harmless(change) {
            return Ok(Need::one(change.role()));
        }
        if !may_reopen {
            self.check_not_closed(cx, &self.settings, change)?;
        }
        self.check_change(cx, &self.settings, change)?;
        Ok(Need::two(
            change.role(),
            Meaning::with(format!("Change {}", change.place().join(".")), self.describe(cx, change)),
        ))
    }

    /// For those of a file, each of which has been held to its role.
    pub(super) fn changing_all(&self, cx: &mut Context<'_>, changes: &[Change]) -> Need {
        let grave = Vec::from_iter(changes.iter().filter(|it| !self.is_harmless(it)).cloned());
        let summary = format!("Apply a file of settings that changes {}", name_entries(&grave));
        let rest = changes.iter().filter(|it| self.is_harmless(it)).flat_map(|change| {
            let removal = || vec![format!("{} is removed", change.place().join("."))];
            if change.clone().into_shown().is_null() { removal() } else { self.describe(cx, change) }
        });
        let rest = Vec::from_iter(rest);
        // With this in its words, it goes stale just when the file itself would be refused.
        let version = changes.iter().map(|change| self.last_changed(cx, change)).max();
        let version = version.map(|it| format!("these entries were last changed in version {it}"));
        let details = grave.iter().flat_map(|change| self.describe(cx, change)).chain(rest).chain(version);
        Need::two(SETTERS, Meaning::with(summary, details)).unless(grave.is_empty())
    }

    pub(in crate::node) fn is_harmless(&self, change: &Change) -> bool {
        let old = &self.settings;
        match change {
            Change::Fee(_)
            | Change::Subscribe(_)
            | Change::Dust(_)
            | Change::Hub(_, None)
            | Change::Peer(_, None)
            | Change::Lane(.., None)
            | Change::Account(_, None)
            | Change::Route(_, None)
            | Change::Maker(None) => true,
            Change::QuoteBand(band) => *band <= old.quote_band_ppm,
            // Only the holder of a key can answer at a new address.
            Change::Hub(name, Some(hub)) => old.hubs.get(name).is_some_and(|old| old.key == hub.key),
            Change::Peer(name, Some(new)) => {
                let Peer { address, weight, lanes, .. } = new.clone();
                old.peers.get(name).is_some_and(|old| *new == Peer { address, weight, lanes, ..old.clone() })
                    && new.lanes.iter().all(|(method, limits)| is_lower_lane(old, (*name, *method), *limits))
            }
            Change::Lane(name, method, Some(limits)) => is_lower_lane(old, (*name, *method), *limits),
            // Whoever opens an account may keep its token, and spend what its owner brings later.
            Change::Account(name, Some(new)) => {
                old.accounts.get(name).is_some_and(|old| is_lower_account(new, old))
            }
            Change::Maker(Some(new)) => old.maker.as_ref().is_some_and(|old| is_lower_maker(new, old)),
            Change::TrustedMakers(makers) => makers.is_subset(&old.trusted_makers),
            Change::PeerFrozen(_, frozen) => *frozen,
            Change::Policy(account, new) => {
                let old = self.accounts.policies.of(*account);
                let is_no_dearer =
                    |new| old.fee.as_deref().is_some_and(|old| super::needs::is_no_dearer(new, old));
                new.frozen >= old.frozen
                    && new.screened >= old.screened
                    && new.fee.as_deref().is_none_or(is_no_dearer)
            }
            // It only warns.
            Change::Band(..) => true,
            Change::Capital(method, new) => {
                old.capital.get(method).is_none_or(|old| new.is_some_and(|new| new <= *old))
            }
            Change::CopyLimits(new) => {
                old.copy_limits.keys().all(|asset| new.contains_key(asset))
                    && new.iter().all(|(asset, limit)| *limit <= old.copy_limit(*asset))
            }
            Change::Relays(new) => {
                let is_within = |old| new.only.as_ref().is_some_and(|only| only.is_subset(old));
                new.never.is_superset(&old.relays.never) && old.relays.only.as_ref().is_none_or(is_within)
            }
            // Without its webhook, a firm would not hear of what is done next.
            Change::Route(_, Some(_)) | Change::Webhook(..) => old.counterpart(change) == *change,
        }
    }

    fn describe(&self, cx: &mut Context<'_>, change: &Change) -> Vec<String> {
        let (place, old) = (change.place().join("."), self.in_force(change));
        let ((mut before, old_secrets), (after, secrets)) =
            (without_secrets(old.clone()), without_secrets(change.clone()));
        let remark = match (change, &old) {
            (Change::Peer(name, Some(new)), Change::Peer(_, Some(_))) => {
                let known = self.settings.peers[name]
                    .lanes
                    .iter()
                    .filter(|(method, _)| new.lanes.contains_key(method));
                before["lanes"] = known.map(|(method, limits)| (method.to_string(), json!(limits))).collect();
                Some(format!("the peer's key: {}", new.key))
            }
            (Change::Lane(name, ..), _) => {
                self.settings.peers.get(name).map(|it| format!("the peer's key: {}", it.key))
            }
            (Change::Account(name, Some(_)), Change::Account(_, None)) if self.was_closed(cx, *name) => Some(
                format!("{name} is opened again, and whoever has the new token can spend all its balances"),
            ),
            (Change::Account(name, Some(new)), Change::Account(_, old))
                if old.as_ref().is_none_or(|old| new.token_sha256 != old.token_sha256) =>
            {
                Some(format!(
                    "the new token can spend all that {name} ever holds: ask its owner whether the hash is theirs"
                ))
            }
            _ => None,
        };
        // The version stands for the old secret, which cannot be shown.
        let hidden = (old_secrets != secrets).then(|| {
            format!(
                "{place}: a URL or a secret changes from that of version {}",
                self.last_changed(cx, change)
            )
        });
        differences(&place, &before, &after).into_iter().chain(hidden).chain(remark).collect()
    }
}

fn is_lower_lane(settings: &Settings, (peer, method): (Name, Method), new: Limits) -> bool {
    let Some(old) = settings.peers.get(&peer).and_then(|peer| peer.lanes.get(&method)) else { return false };
    let Limits { hold, cap, cap_in: _, count, largest_packet } = new;
    hold <= old.hold
        && cap <= old.cap
        && new.cap_in() <= old.cap_in()
        && count <= old.count
        && largest_packet <= old.largest_packet
}

fn is_lower_account(new: &Account, old: &Account) -> bool {
    *new == Account {
        overdraft: new.overdraft.min(old.overdraft),
        retry_allowance: new.retry_allowance.min(old.retry_allowance),
        ceiling: new.ceiling.into_iter().chain(old.ceiling).min(),
        largest_packet: new.largest_packet.min(old.largest_packet),
        count: new.count.min(old.count),
        interledger: Arc::new(Interledger {
            spsp: new.interledger.spsp,
            ..Interledger::clone(&old.interledger)
        }),
        ..old.clone()
    }
}

fn is_lower_maker(new: &MakerSettings, old: &MakerSettings) -> bool {
    let limit = |(asset, limit): (&Name, &Total)| Some((*asset, *old.position_limits.get(asset)?.min(limit)));
    *new == MakerSettings {
        methods: &new.methods & &old.methods,
        depth: new.depth.min(old.depth),
        loss_budget: new.loss_budget.min(old.loss_budget),
        position_limits: new.position_limits.iter().filter_map(limit).collect(),
        spread_ppm: new.spread_ppm.max(old.spread_ppm),
        ..old.clone()
    }
}

/// The read token sees approvals too, and all of a URL but its host may be a secret.
fn without_secrets(mut change: Change) -> (Value, [Option<String>; 2]) {
    let (url, secret) = match &mut change {
        Change::Account(_, Some(account)) => {
            let Interledger { url, token, .. } = Arc::make_mut(&mut account.interledger);
            (url.as_mut(), token.clone())
        }
        Change::Webhook(_, Some(webhook)) => (Some(&mut webhook.url), Some(webhook.secret.clone())),
        _ => (None, None),
    };
    let url = url.map(|url| {
        let origin = url::Url::parse(url).map(|url| url.origin().ascii_serialization());
        std::mem::replace(url, origin.unwrap_or_default() + "/…")
    });
    (change.into_shown(), [url, secret])
}

/// A line for each field that differs.
pub(super) fn differences(place: &str, old: &impl Serialize, new: &impl Serialize) -> Vec<String> {
    let (old, new) = (json!(old), json!(new));
    let fields =
        BTreeSet::from_iter([&old, &new].into_iter().filter_map(Value::as_object).flat_map(|it| it.keys()));
    if !fields.is_empty() {
        return fields
            .into_iter()
            .flat_map(|it| differences(&format!("{place}.{it}"), &old[it], &new[it]))
            .collect();
    }
    let [old, new] = [old, new].map(|value| match value {
        Value::String(text) => text.escape_debug().to_string(),
        empty if [json!(null), json!([]), json!({})].contains(&empty) => "none".into(),
        other => other.to_string(),
    });
    Vec::from_iter((old != new).then(|| format!("{place}: {old} → {new}")))
}
