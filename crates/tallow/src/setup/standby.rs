//! Gives a node or a hub a standby.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use clap::Args;
use tallow_journal::{host_of, mirrors_needed};
use tallow_server::config::{
    Config, HubConfig, NodeConfig, ProcessConfig, read_key, read_text, write_key, write_private,
};
use tallow_wire::MAX_INSTANCES;
use toml_edit::{Array, DocumentMut, value};

use super::invite::HostPort;
use super::{
    CONFIG_FILE, ConfigFile, DATA_FOLDER, KEY_FILE, MIRROR_PORT, OPERATOR_KEY_FILE, STANDBY_FOLDER,
    check_is_free, describes_hub, invite_in, listen_address, start_command, write_mirror,
};
use crate::config_edits::edit_toml;
use crate::output::{columns, print, remark, row};
use crate::voters::toml_list;

#[derive(Args)]
pub struct InitStandby {
    /// Where others will reach the standby. The next port serves a node's API, or a hub's monitor
    #[arg(long, value_name = "HOST:PORT")]
    address: HostPort,
    /// Where the mirror will run that takes over the data folder's vote. By default it is two ports after this
    /// process, or after the standby if this machine has a mirror already
    #[arg(long, value_name = "HOST:PORT")]
    mirror: Option<HostPort>,
    /// The folder to write to
    #[arg(long, default_value = STANDBY_FOLDER)]
    dir: PathBuf,
    #[command(flatten)]
    file: ConfigFile,
}

impl InitStandby {
    pub(super) fn new(address: &HostPort, dir: &Path, config: &Path) -> Self {
        Self {
            address: address.clone(),
            mirror: None,
            dir: dir.into(),
            file: ConfigFile { config: config.into() },
        }
    }

    pub fn run(self) -> anyhow::Result<()> {
        let command = if describes_hub(&self.file.config) { "hub" } else { "node" };
        let mirror = self
            .write()?
            .map(|(folder, at)| format!("{}  # on {}\n  ", start_command("mirror", &folder), at.host));
        print(format!(
            "{}\n\nMove each folder to the machine that will run it. The standby's holds the secret key. Start them, \
             then restart this {command}:\n  {}{}  # on {}\nRenew your backup of the config, and back up the standby's.",
            columns([row!["Invite", invite_in(&self.file.config)?]]),
            mirror.unwrap_or_default(),
            start_command(command, &self.dir),
            self.address.host
        ))
    }

    /// Returns the folder and the address of the new mirror, if one was needed.
    pub(super) fn write(&self) -> anyhow::Result<Option<(PathBuf, HostPort)>> {
        let (path, standby_path) = (&self.file.config, self.dir.join(CONFIG_FILE));
        let (process, node, monitor) = match describes_hub(path) {
            true => HubConfig::read(path).map(|hub| (hub.process, None, hub.monitor))?,
            false => NodeConfig::read(path).map(|node| (node.process.clone(), Some(node), None))?,
        };
        check_is_free(&self.dir)?;
        ensure!(
            !process.mirrors.is_empty(),
            "a standby follows the journal at its mirrors, and there are none"
        );
        let is_local = |address: &str| address.parse().is_ok_and(|it| listen_address(&it).ip().is_loopback());
        let new = self.address.to_string();
        ensure!(
            is_local(&new) || !process.mirrors.iter().any(|mirror| is_local(&mirror.address)),
            "a standby on another machine cannot reach mirrors on this one's loopback: move them first"
        );
        let listed = invite_in(path)?.endpoint.address;
        let addresses: Vec<_> = listed.split(',').map(str::trim).collect();
        ensure!(
            !addresses.contains(&new.as_str()),
            "{new} is already an instance's address. To replace a lost standby, start its config and key on an empty folder"
        );
        ensure!(
            addresses.len() < MAX_INSTANCES.into(),
            "a process has at most {} standbys",
            MAX_INSTANCES - 1
        );
        // Two instances with one number would each be taken for the last primary.
        ensure!(
            process.instance.is_none_or(|own| own == 1),
            "only the first instance's config is sure to list them all, so run this there. If that machine is lost, \
             restore it first"
        );

        let mut primary: DocumentMut = read_text(path)?.parse()?;
        primary["process"]["public_address"] = value(format!("{listed},{new}"));
        primary["process"]["instance"] = value(1);
        let (key, mut mirror) = (read_key(&process.key_file)?, None);
        if let Some(address) = self.place_mirror(&process, &addresses[0].parse()?)? {
            let folders =
                (process.mirrors.len() + 1..).map(|number| path.with_file_name(format!("mirror-{number}")));
            let folder = folders.into_iter().find(|folder| !folder.exists()).expect("the numbers do not end");
            let new = write_mirror(&folder, Path::new(DATA_FOLDER), &address, &[key.public()])?;
            primary["process"]["mirrors"] = value(toml_list(&[&process.mirrors[..], &[new]].concat()));
            mirror = Some((folder, address));
        }
        let mut standby = primary.clone();
        standby["process"]["instance"] = value(addresses.len() as i64 + 1);
        standby["process"]["listen"] = value(listen_address(&self.address).to_string());
        standby["process"]["key_file"] = value(KEY_FILE);
        standby["process"]["data"] = value(DATA_FOLDER);
        // The primary's gateway is lost with its machine.
        standby["process"].as_table_like_mut().and_then(|process| process.remove("gateway"));
        if let Some(node) = &node {
            self.place_api(node, &addresses[0].parse()?, [&mut primary, &mut standby])?;
        }

        if let Some(monitor) = monitor {
            let advice = "The standby's monitor is on loopback. To reach it from elsewhere, set `monitor.listen` in its config.";
            standby["monitor"]["listen"] = value(self.listen_like(monitor.listen, advice)?.to_string());
        }

        write_key(&self.dir.join(KEY_FILE), &key)?;
        if let Ok(operator) = read_key(&path.with_file_name(OPERATOR_KEY_FILE)) {
            write_key(&self.dir.join(OPERATOR_KEY_FILE), &operator)?;
        }
        write_private(&standby_path, standby.to_string())?;
        edit_toml(path, |config| *config = primary)?;
        if addresses.len() > 1 {
            remark(format!(
                "In each other standby's config, set `public_address = \"{listed},{new}\"`{}, and restart it.",
                if node.is_some() { ", add the new one's API to `api.other_urls`" } else { "" }
            ));
        }
        Ok(mirror)
    }

    /// With a first standby the data folder stops voting, and nobody may end up with fewer copies.
    fn place_mirror(&self, process: &ProcessConfig, own: &HostPort) -> anyhow::Result<Option<HostPort>> {
        let is_here = |address: &str| host_of(address) == host_of(&own.to_string());
        let has_one_here = process.mirrors.iter().any(|mirror| is_here(&mirror.address));
        let is_needed = process.mirrors.len() < mirrors_needed(process.mirrors.len(), has_one_here);
        if process.instance.is_some() || !is_needed {
            ensure!(
                self.mirror.is_none(),
                "the journal has enough mirrors for a standby: leave --mirror out"
            );
            return Ok(None);
        }
        let beside = if has_one_here { &self.address } else { own };
        let address = self.mirror.clone().map_or_else(|| beside.further(MIRROR_PORT), Ok)?;
        let mut taken = process.mirrors.iter().chain(&process.spares).map(|mirror| mirror.address.clone());
        ensure!(
            !taken.any(|it| it == address.to_string()) && address.to_string() != self.address.to_string(),
            "a mirror is needed, and {address} is taken: name another place with --mirror"
        );
        Ok(Some(address))
    }

    /// Where the standby serves what the primary does at `own`. The two may share a machine.
    fn listen_like(&self, own: SocketAddr, advice: &str) -> anyhow::Result<SocketAddr> {
        let port = self.address.further(1)?.port;
        if own.ip().is_unspecified() {
            let wide = listen_address(&HostPort { port, ..self.address.clone() });
            let is_name = self.address.to_string().parse::<SocketAddr>().is_err();
            return Ok(if is_name && wide.ip().is_unspecified() { (own.ip(), port).into() } else { wide });
        }
        // Which interface of the other machine is as private as this one's, only the operator knows.
        if !own.ip().is_loopback() {
            remark(advice);
        }
        Ok((Ipv4Addr::LOCALHOST, port).into())
    }

    /// Each config names the other's API, if that can be reached from its machine.
    fn place_api(
        &self,
        node: &NodeConfig,
        own: &HostPort,
        [primary, standby]: [&mut DocumentMut; 2],
    ) -> anyhow::Result<()> {
        let api = &node.api;
        let advice = "The standby's API is on loopback. To reach it from elsewhere, set `api.listen` in its config, \
                      and `api.other_urls` in both.";
        let listen = self.listen_like(api.listen, advice)?;
        let (is_private, port) = (!api.listen.ip().is_unspecified(), listen.port());
        standby["api"]["listen"] = value(listen.to_string());
        let (own, new) = match (is_private, listen_address(&self.address).ip().is_loopback()) {
            (true, false) => return Ok(()),
            (true, true) => (api.listen.to_string(), listen.to_string()),
            (false, _) => {
                (format!("{}:{}", own.host, api.listen.port()), format!("{}:{port}", self.address.host))
            }
        };
        let scheme = if api.tls.is_some() { "https" } else { "http" };
        for (config, other) in [(primary, new), (standby, own)] {
            let urls = api.other_urls.iter().cloned().chain([format!("{scheme}://{other}")]);
            config["api"]["other_urls"] = value(urls.collect::<Array>());
        }
        Ok(())
    }
}
