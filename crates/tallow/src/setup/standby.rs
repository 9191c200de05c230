//! Gives a node or a hub a standby.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use tallow_server::config::{Config, HubConfig, NodeConfig, read_key, write_key, write_private};
use tallow_server::storage::StampFile;
use tallow_wire::MAX_INSTANCES;
use toml_edit::{Array, DocumentMut, value};

use super::invite::HostPort;
use super::{
    CONFIG_FILE, ConfigFile, DATA_FOLDER, KEY_FILE, OPERATOR_KEY_FILE, describes_hub, invite_in,
    listen_address,
};
use crate::output::{columns, print, remark, row};

#[derive(Args)]
pub struct InitStandby {
    /// Where others will reach the standby. The next port serves a node's API, or a hub's monitor
    #[arg(long, value_name = "HOST:PORT")]
    address: HostPort,
    /// The folder to write to
    #[arg(long, default_value = "standby")]
    dir: PathBuf,
    #[command(flatten)]
    file: ConfigFile,
}

impl InitStandby {
    pub fn run(self) -> anyhow::Result<()> {
        let (path, standby_path) = (&self.file.config, self.dir.join(CONFIG_FILE));
        let (command, process, node, monitor) = match describes_hub(path) {
            true => HubConfig::read(path).map(|hub| ("hub", hub.process, None, hub.monitor))?,
            false => NodeConfig::read(path).map(|node| ("node", node.process.clone(), Some(node), None))?,
        };
        ensure!(
            !standby_path.exists(),
            "{} already exists: choose another folder with --dir",
            standby_path.display()
        );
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

        let mut primary: DocumentMut = fs::read_to_string(path)?.parse()?;
        primary["process"]["public_address"] = value(format!("{listed},{new}"));
        primary["process"]["instance"] = value(1);
        let mut standby = primary.clone();
        standby["process"]["instance"] = value(addresses.len() as i64 + 1);
        standby["process"]["listen"] = value(listen_address(&self.address).to_string());
        standby["process"]["key_file"] = value(KEY_FILE);
        standby["process"]["data"] = value(DATA_FOLDER);
        // The primary's gateway is lost with its machine.
        standby["process"].as_table_like_mut().and_then(|process| process.remove("gateway"));
        if let Some(node) = &node {
            self.place_api(node, &addresses[0].parse()?, [&mut primary, &mut standby])?;
            StampFile::copy(&process.data, &self.dir.join(DATA_FOLDER))?;
        }

        if let Some(monitor) = monitor {
            let advice = "The standby's monitor is on loopback. To reach it from elsewhere, set `monitor.listen` in its config.";
            standby["monitor"]["listen"] = value(self.listen_like(monitor.listen, advice)?.to_string());
        }

        write_key(&self.dir.join(KEY_FILE), &read_key(&process.key_file)?)?;
        if let Ok(operator) = read_key(&path.with_file_name(OPERATOR_KEY_FILE)) {
            write_key(&self.dir.join(OPERATOR_KEY_FILE), &operator)?;
        }
        write_private(&standby_path, standby.to_string())?;
        write_private(path, primary.to_string())?;
        if addresses.len() > 1 {
            remark(format!(
                "In each other standby's config, set `public_address = \"{listed},{new}\"`{}, and restart it.",
                if node.is_some() { ", add the new one's API to `api.other_urls`" } else { "" }
            ));
        }
        print(format!(
            "{}\n\nMove {} to the standby's machine: it holds the secret key. Start it there, then restart this \
             {command}:\n  tallow {command} -c {}\nRenew your backup of the config, and back up the standby's.",
            columns([row!["Invite", invite_in(path)?]]),
            self.dir.display(),
            standby_path.display()
        ))
    }

    /// Where the standby serves what the primary does at `own`. The two may share a machine.
    fn listen_like(&self, own: SocketAddr, advice: &str) -> anyhow::Result<SocketAddr> {
        let port = self.address.port.checked_add(1).context("choose a port below 65535")?;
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
