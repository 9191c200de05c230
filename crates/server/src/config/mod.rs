//! The TOML files that describe a node, a hub and a mirror, and the key files beside them.
//!
//! A relative path in a config counts from the folder that holds the config.

mod backup;
mod fault;
mod fixed;
mod key_file;
mod settings_file;
mod text;
mod token;

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallow_engine::{Settings, Webhook};
use tallow_journal::{Eager, GatewaySettings};
use tallow_money::Name;
use tallow_wire::{Endpoint, MAX_INSTANCES, PublicKey, TokenHash};

use crate::feed::MIN_PERIOD_MS;
pub use backup::BackupConfig;
pub use fault::Fault;
pub use fixed::Fixed;
pub use key_file::{check_owner, random_bytes, read_key, write_key, write_private};
pub use settings_file::SettingsFile;
pub(crate) use settings_file::{webhook_fault, webhook_key, webhook_start};
pub use text::{decode_text, read_text};
pub use token::Token;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub process: ProcessConfig,
    pub api: ApiConfig,
    pub feed: Option<FeedConfig>,
    /// Where a start that waits for a hub looks for it, besides the address in the journal.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub hub_addresses: BTreeMap<Name, String>,
    /// Earlier releases kept these two here. They count only when a journal begins, or is upgraded.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub webhooks: BTreeMap<Name, Webhook>,
    pub node: Option<Settings>,
}

impl NodeConfig {
    pub fn new(process: ProcessConfig, api: ApiConfig) -> Self {
        Self {
            process,
            api,
            feed: None,
            hub_addresses: BTreeMap::new(),
            webhooks: BTreeMap::new(),
            node: None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubConfig {
    pub process: ProcessConfig,
    pub hub: tallow_ledger::Settings,
    pub monitor: Option<MonitorConfig>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MirrorConfig {
    pub key_file: PathBuf,
    pub data: PathBuf,
    pub listen: SocketAddr,
    /// The processes whose journals this mirror stores. Any other key is turned away.
    pub clients: Vec<PublicKey>,
    /// The processes on this machine whose `gateway` this mirror is.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateway_for: Vec<PublicKey>,
    /// The mirrors that it carries their commits to, and the gateways that bring it commits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub partners: Vec<Endpoint>,
    pub monitor: Option<MonitorConfig>,
}

/// Where a hub or a mirror serves its health and its metrics.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MonitorConfig {
    pub listen: SocketAddr,
    /// For the metrics.
    pub token: Token,
    /// Says that only a proxy or a tunnel reaches `listen`, so that it may leave loopback in plain HTTP.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub behind_proxy: bool,
}

impl MonitorConfig {
    /// A hub's port also takes the staff's tokens, which move money.
    pub fn check_for_hub(&self) -> anyhow::Result<()> {
        check_privacy("monitor", self.listen, self.behind_proxy, "keep it on loopback")
    }

    fn fixed(&self) -> (SocketAddr, TokenHash) {
        (self.listen, TokenHash::of(self.token.as_str()))
    }
}

/// What a node and a hub both need.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProcessConfig {
    /// What invites call it.
    pub name: Option<Name>,
    pub key_file: PathBuf,
    /// The folder of the journal and the history.
    pub data: PathBuf,
    pub listen: SocketAddr,
    /// The `host:port` that invites name, where others cannot reach `listen` as it is written. With standbys it is
    /// that of every instance, with commas between them.
    pub public_address: Option<String>,
    /// Tells a primary and its standbys apart. Each has its own number, and any of them may be the primary.
    pub instance: Option<u8>,
    /// Has no default, so that nobody runs on one disk without having said so.
    pub mirrors: Vec<Endpoint>,
    /// Mirrors that take the place of a lost one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<Endpoint>,
    /// A mirror on this machine that carries commits to the others. Where a hundred processes share a machine, it
    /// halves the packets between machines. It is off by default, since a lone process has nobody to share a write with:
    /// see `journal/gateways.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway: Option<Endpoint>,
    #[serde(default)]
    pub eager: Eager,
    pub backup: Option<BackupConfig>,
    /// Release 0873548 had it in place of `tallow restore`. A config may still say `false`.
    #[serde(default, skip_serializing)]
    pub accept_loss: bool,
    /// A new journal is begun only while this file exists, and the first start deletes it.
    #[serde(default = "ProcessConfig::default_first_start_file")]
    pub first_start_file: PathBuf,
    /// How far a round may be stretched under load. Zero never holds one back.
    #[serde(default = "ProcessConfig::default_longest_round_ms")]
    pub longest_round_ms: u8,
}

impl ProcessConfig {
    pub fn new(key_file: PathBuf, data: PathBuf, listen: SocketAddr, mirrors: Vec<Endpoint>) -> Self {
        let (eager, longest_round_ms) = (Eager::default(), Self::default_longest_round_ms());
        Self {
            name: None,
            key_file,
            data,
            listen,
            public_address: None,
            instance: None,
            mirrors,
            spares: Vec::new(),
            gateway: None,
            eager,
            backup: None,
            accept_loss: false,
            first_start_file: Self::default_first_start_file(),
            longest_round_ms,
        }
    }

    fn fixed(&self) -> Fixed {
        (Fixed::default().and("process.key_file", &self.key_file))
            .and("process.data", &self.data)
            .and("process.listen", self.listen)
            .and("process.instance", self.instance.map(|number| (number, &self.public_address)))
            .and("process.gateway", &self.gateway)
            .and("process.eager", self.eager)
            .and("process.longest_round_ms", self.longest_round_ms)
    }

    /// Those that the journal dials, each with its key in the table.
    fn endpoints(&self) -> impl Iterator<Item = (&'static str, &Endpoint)> {
        let lists =
            [("mirrors", &self.mirrors[..]), ("spares", &self.spares), ("gateway", self.gateway.as_slice())];
        lists.into_iter().flat_map(|(name, list)| list.iter().map(move |endpoint| (name, endpoint)))
    }

    fn fault(&self) -> Option<Fault> {
        let addresses = self.endpoints().map(|(name, endpoint)| (name, &endpoint.address));
        for (name, address) in addresses.chain(self.public_address.iter().map(|it| ("public_address", it))) {
            if let Err(cause) = Endpoint::check_address(address) {
                return Some(Fault::new(&["process", name], cause));
            }
        }
        if let Some((key, cause)) = self.backup.as_ref().and_then(BackupConfig::fault) {
            return Some(Fault::new(
                &["process", "backup", key],
                format!("the backup's {key} is wrong: {cause}"),
            ));
        }
        if self.accept_loss {
            let cause = "delete `accept_loss`, and run `tallow restore` before the start instead";
            return Some(Fault::new(&["process", "accept_loss"], cause));
        }
        let cause = match self.instance? {
            number if !(1..=MAX_INSTANCES).contains(&number) => {
                format!("instances are numbered from 1 to {MAX_INSTANCES}")
            }
            _ if self.mirrors.is_empty() => {
                "a standby follows the journal at its mirrors, and there are none".into()
            }
            _ if self.public_address.is_none() => {
                "with standbys, `public_address` must list every instance".into()
            }
            _ => return None,
        };
        Some(Fault::new(&["process", "instance"], cause))
    }

    fn anchor(&mut self, folder: &Path) {
        anchor(folder, [&mut self.key_file, &mut self.data, &mut self.first_start_file]);
        self.backup.iter_mut().for_each(|backup| backup.anchor(folder));
    }

    /// Where a client on the same machine finds whichever instance serves.
    pub fn local_endpoint(&self, key: PublicKey) -> Endpoint {
        let others = self.instance.and(self.public_address.as_ref()).map(|all| format!(",{all}"));
        Endpoint { key, address: format!("{}{}", local_address(self.listen), others.unwrap_or_default()) }
    }

    pub fn longest_round(&self) -> Duration {
        Duration::from_millis(self.longest_round_ms.into())
    }

    pub fn default_first_start_file() -> PathBuf {
        "first-start".into()
    }

    /// What a node's new journal begins with. The first start deletes it.
    pub fn first_settings_file(&self) -> PathBuf {
        self.first_start_file.with_file_name("first-settings.toml")
    }

    const fn default_longest_round_ms() -> u8 {
        tallow_scheduler::LONGEST_ROUND_MS
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    pub listen: SocketAddr,
    /// A copy for commands. Only a new journal takes it from here, or `tallow token reset --from-config`.
    pub admin_token: Token,
    /// Sees all that the admin token sees, and changes nothing.
    pub read_token: Option<Token>,
    pub tls: Option<TlsConfig>,
    /// Says that only a proxy or a tunnel reaches `listen`, so that it may leave loopback in plain HTTP.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub behind_proxy: bool,
    /// The account that the bare payment pointer `$host` names.
    pub pointer_account: Option<Name>,
    /// Where strangers reach the API, if a proxy changes the `Host` header. Open Payments' URLs start with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_url: Option<String>,
    /// Lets payment pointers and Open Payments clients use plain HTTP, and name hosts on private networks and on this machine.
    #[serde(default)]
    pub private_pointers: bool,
    /// The APIs of the node's other instances, which commands try when this one does not serve.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_urls: Vec<String>,
}

impl ApiConfig {
    pub fn new(listen: SocketAddr, admin_token: Token) -> Self {
        Self {
            listen,
            admin_token,
            read_token: None,
            tls: None,
            behind_proxy: false,
            pointer_account: None,
            public_url: None,
            private_pointers: false,
            other_urls: Vec::new(),
        }
    }

    pub fn check_privacy(&self) -> anyhow::Result<()> {
        check_privacy("api", self.listen, self.tls.is_some() || self.behind_proxy, "set `api.tls`")
    }
}

fn check_privacy(table: &str, listen: SocketAddr, is_shielded: bool, remedy: &str) -> anyhow::Result<()> {
    ensure!(
        is_shielded || listen.ip().to_canonical().is_loopback(),
        "tokens would reach `{table}.listen`, {listen}, in the clear: {remedy}, or set `{table}.behind_proxy = true` \
         if only a TLS proxy or a tunnel can reach it"
    );
    Ok(())
}

/// PEM files.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// Where a maker reads prices, unless they are posted to the API.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FeedConfig {
    /// A file's path, or an `http://` or `https://` URL.
    pub source: String,
    pub every_ms: u64,
}

/// A node keeps one address for each key, so it would look for the mirror at the other's.
pub(crate) const MIRRORS_KEY: &str = "that is the key of one of this node's mirrors";

/// Where a client on the same machine reaches a listener.
pub fn local_address(listen: SocketAddr) -> SocketAddr {
    if listen.ip().is_unspecified() { (Ipv4Addr::LOCALHOST, listen.port()).into() } else { listen }
}

fn is_http_url(text: &str) -> bool {
    reqwest::Url::parse(text).is_ok_and(|url| matches!(url.scheme(), "http" | "https"))
}

pub trait Config: Serialize + DeserializeOwned {
    /// Makes relative paths count from `folder`.
    fn anchor(&mut self, folder: &Path);

    /// The values that only a restart changes.
    fn fixed(&self) -> Fixed;

    /// What is wrong beyond the form of single values.
    fn fault(&self) -> Option<Fault> {
        None
    }

    /// An error gives the number of the line at fault, but never its text, which may be a token.
    fn read(path: &Path) -> anyhow::Result<Self> {
        let text = read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config: Self = toml::from_str(&text).map_err(|error| {
            anyhow!("in {}: {}", path.display(), fault::describe_unreadable(&error, &text))
        })?;
        if let Some(fault) = config.fault() {
            bail!("in {}: {}", path.display(), fault.describe(&text));
        }
        config.anchor(path.parent().unwrap_or(path));
        Ok(config)
    }

    /// Only the owner may read the file, since it can hold tokens.
    fn write(&self, path: &Path) -> anyhow::Result<()> {
        write_private(path, &toml::to_string(self)?)
    }
}

impl Config for NodeConfig {
    fn fixed(&self) -> Fixed {
        let Self { process, api, feed: _, hub_addresses: _, webhooks: _, node: _ } = self;
        let ApiConfig {
            listen,
            tls,
            private_pointers,
            behind_proxy: _,
            admin_token: _,
            read_token: _,
            pointer_account: _,
            public_url: _,
            other_urls: _,
        } = api;
        (process.fixed())
            .and("api.listen", listen)
            .and("whether api.tls is set", tls.is_some())
            .and("api.private_pointers", private_pointers)
    }

    fn fault(&self) -> Option<Fault> {
        for (name, address) in &self.hub_addresses {
            if let Err(cause) = Endpoint::check_address(address) {
                return Some(Fault::new(&["hub_addresses", name.as_str()], cause));
            }
        }
        if let Some(FeedConfig { source, every_ms }) = &self.feed {
            if *every_ms < MIN_PERIOD_MS {
                return Some(Fault::new(&["feed", "every_ms"], format!("it is at least {MIN_PERIOD_MS}")));
            }
            if source.contains("://") && !is_http_url(source) {
                return Some(Fault::new(&["feed", "source"], "it is a path, or an http(s) URL"));
            }
        }
        let is_plain = |text: &String| {
            let is_as_given =
                |url: reqwest::Url| url.as_str().trim_end_matches('/') == text.trim_end_matches('/');
            text.starts_with("http") && !text.contains(['?', '#', '@']) && text.parse().is_ok_and(is_as_given)
        };
        if !self.api.public_url.iter().all(is_plain) {
            return Some(Fault::new(
                &["api", "public_url"],
                "write it as https://host, in lower case and with no query",
            ));
        }
        self.process.fault().or_else(|| webhook_fault(&self.webhooks, false))
    }

    fn anchor(&mut self, folder: &Path) {
        self.process.anchor(folder);
        if let Some(tls) = &mut self.api.tls {
            anchor(folder, [&mut tls.certificate, &mut tls.key]);
        }
        if let Some(feed) = self.feed.as_mut().filter(|feed| !feed.source.contains("://")) {
            feed.source = folder.join(&feed.source).display().to_string();
        }
    }
}

impl Config for HubConfig {
    fn fixed(&self) -> Fixed {
        self.process
            .fixed()
            .and("process.name", self.process.name)
            .and("hub.assets", &self.hub.assets)
            .and("monitor", self.monitor.as_ref().map(MonitorConfig::fixed))
    }

    fn fault(&self) -> Option<Fault> {
        self.process
            .fault()
            .or_else(|| self.hub.check().err().map(|error| Fault::new(&["hub", "assets"], error)))
    }

    fn anchor(&mut self, folder: &Path) {
        self.process.anchor(folder);
    }
}

impl MirrorConfig {
    pub fn gateway(&self) -> GatewaySettings {
        GatewaySettings { users: self.gateway_for.clone(), partners: self.partners.clone() }
    }
}

impl Config for MirrorConfig {
    fn fault(&self) -> Option<Fault> {
        let partners = BTreeSet::from_iter(self.partners.iter().map(|partner| &partner.key));
        let lists = [BTreeSet::from_iter(&self.clients), BTreeSet::from_iter(&self.gateway_for), partners];
        let mut seen = BTreeSet::new();
        let twice = lists.into_iter().flatten().find(|key| !seen.insert(*key))?;
        let cause = format!("{twice} can be in only one of `clients`, `gateway_for` and `partners`");
        Some(Fault::new(&[if self.gateway_for.contains(twice) { "gateway_for" } else { "partners" }], cause))
    }

    fn fixed(&self) -> Fixed {
        Fixed::default()
            .and("key_file", &self.key_file)
            .and("data", &self.data)
            .and("listen", self.listen)
            .and("monitor", self.monitor.as_ref().map(MonitorConfig::fixed))
    }

    fn anchor(&mut self, folder: &Path) {
        anchor(folder, [&mut self.key_file, &mut self.data]);
    }
}

/// It differs once the file has been written. Unlike the time of the contents, no copy sets it back.
pub(crate) fn modified(path: &Path) -> Option<(i64, i64)> {
    path.metadata().ok().map(|file| (file.ctime(), file.ctime_nsec()))
}

fn anchor<'a>(folder: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    for path in paths {
        *path = folder.join(&*path);
    }
}
