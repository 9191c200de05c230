//! The file of `tallow settings`, and the one with which a journal begins.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::anyhow;
use serde::{Deserialize, Serialize};
use tallow_engine::business::ApiTokens;
use tallow_engine::{HIDDEN, Seed, Settings, Webhook};
use tallow_money::Name;
use tallow_wire::NodeId;
use utoipa::ToSchema;

use super::{Config, Fault, Fixed, MIRRORS_KEY, NodeConfig, Token, is_http_url, read_text};
use crate::events::Cursor;

/// All of a node's settings.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SettingsFile {
    /// Any other node refuses it.
    pub id: Option<NodeId>,
    /// It is refused if it differs in an entry that has changed since this version. Without one, that is since
    /// a file with none was last applied.
    pub version: Option<u64>,
    /// It lists every account, so those that it leaves out are closed. Otherwise they stay as they are.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub all_accounts: bool,
    pub node: Settings,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub webhooks: BTreeMap<Name, Webhook>,
}

impl SettingsFile {
    pub fn has_secret(&self) -> bool {
        let tokens =
            self.node.accounts.iter().filter_map(|(_, account)| account.interledger.token.as_deref());
        self.webhooks
            .values()
            .map(|hook| &*hook.secret)
            .chain(tokens)
            .any(|secret| secret != tallow_engine::HIDDEN)
    }
}

impl From<Settings> for SettingsFile {
    fn from(mut node: Settings) -> Self {
        Self { webhooks: std::mem::take(&mut node.webhooks), node, ..Self::default() }
    }
}

impl From<SettingsFile> for Settings {
    fn from(file: SettingsFile) -> Self {
        Self { webhooks: file.webhooks, ..file.node }
    }
}

impl Config for SettingsFile {
    fn anchor(&mut self, _: &Path) {}

    fn fixed(&self) -> Fixed {
        Fixed::default()
    }

    /// Only the node can judge the rest, since it checks only what differs.
    fn fault(&self) -> Option<Fault> {
        webhook_fault(&self.webhooks, true)
    }
}

/// That which signs each request. Standard Webhooks' libraries decode a secret with this prefix.
pub(crate) fn webhook_key(webhook: &Webhook) -> Result<Vec<u8>, String> {
    let secret = Token::try_from(webhook.secret.clone())?;
    let Some(key) = secret.as_str().strip_prefix("whsec_") else { return Ok(secret.as_str().into()) };
    let key = data_encoding::BASE64_NOPAD.decode(key.trim_end_matches('=').as_bytes());
    key.map_err(|_| "a secret that starts with whsec_ must go on in base64".into())
}

pub(crate) fn webhook_start(webhook: &Webhook) -> Result<Cursor, &'static str> {
    webhook.after.as_deref().map_or(Ok(Cursor::default()), str::parse)
}

pub(crate) fn webhook_fault(webhooks: &BTreeMap<Name, Webhook>, may_hide: bool) -> Option<Fault> {
    webhooks.iter().find_map(|(name, webhook)| {
        let (key, cause) = if !is_http_url(&webhook.url) {
            ("url", "a webhook's url starts with http:// or https://".into())
        } else if let Err(cause) = webhook_start(webhook) {
            ("after", cause.into())
        } else {
            ("secret", webhook_key(webhook).err().filter(|_| !(may_hide && webhook.secret == HIDDEN))?)
        };
        Some(Fault::new(&["webhooks", name.as_str(), key], cause))
    })
}

impl NodeConfig {
    /// For a journal that is new, or of a release that left the tokens and webhooks to the config at `path`.
    pub fn seed(&self, path: &Path) -> anyhow::Result<Seed> {
        let first = self.process.first_settings_file();
        let (path, mut settings) = match first.exists() {
            true => (&*first, SettingsFile::read(&first)?.into()),
            false => {
                (path, Settings { webhooks: self.webhooks.clone(), ..self.node.clone().unwrap_or_default() })
            }
        };
        if let Some(fault) = self.seed_fault(&settings) {
            if self.process.first_start_file.exists() {
                return Err(anyhow!("in {}: {}", path.display(), fault.describe(&read_text(path)?)));
            }
            settings = Settings { webhooks: self.webhooks.clone(), ..Settings::default() };
        }
        let read_token = self.api.read_token.as_ref().map(Token::as_str);
        Ok(Seed { settings, tokens: ApiTokens::new(self.api.admin_token.as_str(), read_token) })
    }

    fn seed_fault(&self, settings: &Settings) -> Option<Fault> {
        let peers = settings.peers.iter().map(|(name, peer)| ("peers", name, peer.key));
        let mut all = peers.chain(settings.hubs.iter().map(|(name, hub)| ("hubs", name, hub.key)));
        all.find(|(.., key)| self.process.endpoints().any(|(_, mirror)| mirror.key == *key))
            .map(|(kind, name, _)| Fault::new(&["node", kind, name.as_str(), "key"], MIRRORS_KEY))
            .or_else(|| webhook_fault(&settings.webhooks, false))
            .or_else(|| settings.first_fault().map(Fault::in_settings))
    }

    /// Whether it still has tables that belong in the journal.
    pub fn has_settings(&self) -> bool {
        self.node.is_some() || !self.webhooks.is_empty()
    }

    /// What those tables ask for. Any that it lacks are as they are `in_force`.
    pub fn settings_beside(&self, in_force: &Settings) -> Settings {
        match &self.node {
            Some(node) => Settings { webhooks: self.webhooks.clone(), ..node.clone() },
            None => {
                let webhooks = in_force.webhooks.clone().into_iter().chain(self.webhooks.clone());
                Settings { webhooks: webhooks.collect(), ..in_force.clone() }
            }
        }
    }

    /// Where else to look for the hubs that a start waits for.
    pub(crate) fn hub_addresses(&self) -> BTreeMap<Name, String> {
        let hubs = self.node.iter().flat_map(|node| &node.hubs);
        hubs.map(|(name, hub)| (*name, hub.address.clone())).chain(self.hub_addresses.clone()).collect()
    }
}
