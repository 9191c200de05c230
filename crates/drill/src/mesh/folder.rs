//! A run's folder: one subfolder for each process, with its key, config, data and log.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use data_encoding::HEXLOWER;
use tallow_engine::Settings;
use tallow_journal::GatewaySettings;
use tallow_lab::plan::{Instance, Plan, Process};
use tallow_server::Permit;
use tallow_server::config::{
    ApiConfig, Config, HubConfig, MirrorConfig, NodeConfig, ProcessConfig, SettingsFile, Token, write_key,
    write_private,
};
use tallow_wire::hmac;

use super::Layout;

/// Holds the id of the process that uses the folder, and marks the folder as Tallow's.
const LOCK: &str = "launcher.lock";

/// Only one launcher at a time has it.
pub struct Folder {
    path: PathBuf,
    /// The API's tokens derive from it, so they stay the same from run to run. Unlike keys, they do not
    /// follow from the seed.
    secret: String,
    _lock: File,
}

impl Folder {
    /// Makes the folder if need be. One that holds anything but an earlier run is refused.
    pub fn lock(path: &Path) -> anyhow::Result<Self> {
        let shown = path.display();
        fs::create_dir_all(path).with_context(|| format!("cannot make the folder {shown}"))?;
        let is_ours = path.join(LOCK).exists() || fs::read_dir(path)?.next().is_none();
        ensure!(is_ours, "{shown} holds other files: name a new or empty folder");
        let mut lock = File::options().create(true).append(true).open(path.join(LOCK))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("a network is running in {shown}: stop it with `tallow down`")
            }
            locked => locked?,
        }
        lock.set_len(0)?;
        write!(lock, "{}", std::process::id())?;

        let secret = path.join("secret");
        if !secret.exists() {
            write_private(&secret, Token::random().as_str())?;
        }
        Ok(Self { path: fs::canonicalize(path)?, secret: fs::read_to_string(secret)?, _lock: lock })
    }

    /// The id of the launcher that has the folder now. Its lock shows that the id is not a stale one.
    pub fn holder(path: &Path) -> anyhow::Result<Option<i32>> {
        let id = read_if_locked(&path.join(LOCK));
        id.map(|id| id.parse().context("the launcher is only just starting: try again")).transpose()
    }

    /// The processes that run on the folder's data now, whoever started them: each one's name, and its id if known.
    pub fn running(path: &Path) -> Vec<(String, Option<u32>)> {
        let running = fs::read_dir(path).into_iter().flatten().flatten().filter_map(|entry| {
            let id = read_if_locked(&ProcessFolder(entry.path()).data().join("lock"))?;
            Some((entry.file_name().to_string_lossy().into_owned(), id.parse().ok()))
        });
        Vec::from_iter(BTreeSet::from_iter(running))
    }

    /// For tokens that must be the same on several machines.
    pub fn share_secret(&mut self, secret: &[u8]) {
        self.secret = HEXLOWER.encode(secret);
    }

    /// Deletes what an earlier run left.
    pub fn clear(&self) -> anyhow::Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if ["mirror", "hub", "node", "drill"]
                .contains(&name.trim_end_matches(|c: char| c.is_numeric() || c == '-'))
            {
                fs::remove_dir_all(&path).with_context(|| format!("cannot delete {}", path.display()))?;
            }
        }
        Ok(())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn of(&self, instance: impl Into<Instance>) -> ProcessFolder {
        ProcessFolder(self.path.join(instance.into().to_string()))
    }

    /// The key that deposits at every hub.
    pub fn operator_key(&self) -> PathBuf {
        self.path.join("operator.key")
    }

    pub fn admin_token(&self, node: usize) -> String {
        self.token("admin", node)
    }

    pub fn customer_token(&self, node: usize) -> String {
        self.token("customer", node)
    }

    /// Opens the map, which links to every node's console.
    pub fn map_token(&self) -> String {
        self.token("map", 0)
    }

    fn token(&self, role: &str, node: usize) -> String {
        HEXLOWER.encode(&hmac(self.secret.as_bytes(), format!("{role} {node}").as_bytes())[..20])
    }

    /// Writes a process's key and config, as its operator would.
    pub fn configure(&self, plan: &Plan, layout: &Layout, instance: Instance) -> anyhow::Result<()> {
        let (folder, process) = (self.of(instance), instance.process);
        let (key_file, data, listen) = (PathBuf::from("key"), PathBuf::from("data"), layout.listen(instance));
        let is_new = !folder.config().exists();
        if !matches!(process, Process::Mirror(_)) && instance.number == 1 && is_new {
            Permit::grant(&folder.0)?;
        }
        write_key(&folder.0.join(&key_file), &plan.secret_key(process))?;
        let addresses = |process| layout.address(process);
        let common = ProcessConfig {
            spares: plan.spare_endpoints(process, &addresses),
            gateway: plan.gateway_endpoint(instance, &addresses),
            instance: plan.has_standby(process).then_some(instance.number),
            public_address: plan.has_standby(process).then(|| layout.address(process)),
            ..ProcessConfig::new(key_file, data, listen, plan.mirror_endpoints(process, &addresses))
        };
        match process {
            Process::Mirror(mirror) => {
                let ProcessConfig { key_file, data, .. } = common;
                let GatewaySettings { users: gateway_for, partners } =
                    plan.gateway_settings(mirror, &addresses);
                let clients = plan.mirror_clients(mirror);
                MirrorConfig { key_file, data, listen, clients, gateway_for, partners, monitor: None }
                    .write(&folder.config())
            }
            Process::Hub(hub) => HubConfig { process: common, hub: plan.hub_settings(hub), monitor: None }
                .write(&folder.config()),
            Process::Node(node) => {
                let admin_token = self.admin_token(node).try_into().map_err(anyhow::Error::msg)?;
                // A drill on several machines has no real money, and no certificates.
                let listen = layout.listen_for_api(instance);
                let api = ApiConfig {
                    behind_proxy: !listen.ip().is_loopback(),
                    ..ApiConfig::new(listen, admin_token)
                };
                let settings = plan.node_settings(node, &addresses, &self.customer_token(node));
                let hub_addresses =
                    settings.hubs.iter().map(|(name, hub)| (*name, hub.address.clone())).collect();
                let settings = SettingsFile::from(settings);
                settings.write(&folder.planned())?;
                if is_new {
                    settings.write(&folder.0.join(common.first_settings_file()))?;
                }
                NodeConfig { hub_addresses, ..NodeConfig::new(common, api) }.write(&folder.config())
            }
        }
    }
}

fn read_if_locked(path: &Path) -> Option<String> {
    let Err(TryLockError::WouldBlock) = File::open(path).ok()?.try_lock_shared() else { return None };
    fs::read_to_string(path).ok()
}

#[derive(Clone, Debug)]
pub struct ProcessFolder(pub PathBuf);

impl ProcessFolder {
    pub fn config(&self) -> PathBuf {
        self.0.join("tallow.toml")
    }

    fn planned(&self) -> PathBuf {
        self.0.join("planned.toml")
    }

    /// Those that the plan gives a node, whatever its journal has by now.
    pub fn planned_settings(&self) -> anyhow::Result<Settings> {
        SettingsFile::read(&self.planned()).map(Settings::from)
    }

    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    pub fn log(&self) -> PathBuf {
        self.0.join("log")
    }

    /// The end of the log, on one line. It says why a process stopped.
    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(self.log()).unwrap_or_default();
        let lines: Vec<_> =
            log.lines().filter(|line| !line.is_empty() && !line.starts_with("note:")).collect();
        lines[lines.len().saturating_sub(2)..].join(" ")
    }
}
