//! A hub and two nodes, each with two mirrors, set up as the guide says.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tallow_engine::Address;
use tallow_server::api::Client;
use tallow_server::config::{Config, NodeConfig};
use tokio::time::sleep;

use crate::process::Started;

const MAX_START_TIME: Duration = Duration::from_secs(120);

const INSTANCES: [&str; 2] = ["alice node", "alice standby"];

pub struct Site {
    tallow: PathBuf,
    pub dir: PathBuf,
    running: BTreeMap<String, Started>,
    /// Of Alice's node, which is the one that grows.
    pub api: Client,
    pub bob: Address,
}

impl Site {
    /// Carries on with what an earlier run left in `dir`.
    pub async fn open(tallow: PathBuf, dir: PathBuf, port: u16) -> anyhow::Result<Self> {
        let run = |operator: &str, line: &str| {
            fs::create_dir_all(dir.join(operator))?;
            let mut command = Command::new(&tallow);
            // Or the mirrors' copies would stay behind in the user's home.
            command.env("XDG_STATE_HOME", std::path::absolute(dir.join("state"))?);
            let output = command.args(line.split(' ')).current_dir(dir.join(operator)).output()?;
            ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
            Ok(String::from_utf8(output.stdout)?.trim().to_owned())
        };
        let is_new = !dir.join("hub").exists();
        if is_new {
            run("hub", &format!("init-hub nairobi --address 127.0.0.1:{port} --asset KES:2"))?;
            for (node, port) in [("alice", port + 10), ("bob", port + 20)] {
                run(
                    node,
                    &format!("init {node} --address 127.0.0.1:{port} --hub {}", run("hub", "invite")?),
                )?;
            }
        }
        let mut running = BTreeMap::new();
        for (operator, role) in [("hub", "hub"), ("alice", "node"), ("bob", "node")] {
            for line in ["mirror -c mirror-1/tallow.toml", "mirror -c mirror-2/tallow.toml", role] {
                running.insert(format!("{operator} {line}"), start(&tallow, dir.join(operator), line)?);
            }
        }
        let [api, bob] = ["alice", "bob"].map(|node| {
            let api = NodeConfig::read(&dir.join(node).join("tallow.toml"))?.api;
            anyhow::Ok(Client::new(&format!("http://{}", api.listen), api.admin_token.as_str())?)
        });
        let (api, bob) = (api?, serde_json::from_value(main_account(&bob?).await?["address"].take())?);
        main_account(&api).await?;
        if is_new {
            for (node, other) in [("alice", "bob"), ("bob", "alice")] {
                run(
                    "hub",
                    &format!("ledger deposit {} 1000000000 KES --customer main", run(node, "invite")?),
                )?;
                run(node, &format!("peer add {} --hold 100000\tKES", run(other, "invite")?))?;
            }
        }
        Ok(Self { tallow, dir, running, api, bob })
    }

    /// A line of Alice's that ends with a `tallow` command.
    pub fn shell(&self, line: &str) -> Command {
        let mut shell = Command::new("/bin/sh");
        let line = line.replace("tallow ", &format!("exec {} ", self.tallow.display()));
        shell.args(["-c", &line]).current_dir(self.dir.join("alice")).stdout(Stdio::null());
        shell
    }

    pub fn pid(&self) -> u32 {
        self.running["alice node"].0.id()
    }

    /// Gives Alice's node a standby, unless an earlier run did, and leaves the first instance as the primary.
    pub async fn add_standby(&mut self, port: u16) -> anyhow::Result<()> {
        let folder = self.dir.join("alice");
        if !folder.join("standby").exists() {
            let init = self.shell(&format!("tallow init-standby --address 127.0.0.1:{port}")).status()?;
            ensure!(init.success(), "cannot set up a standby");
            self.restart().await?;
        }
        self.running.insert(INSTANCES[1].into(), start(&self.tallow, folder.join("standby"), "node")?);
        let api = NodeConfig::read(&folder.join("tallow.toml"))?.api;
        self.api =
            Client::new(&format!("http://{},{}", api.listen, api.other_urls[0]), api.admin_token.as_str())?;
        Ok(())
    }

    /// The ids of the primary and the standby, once a takeover is possible.
    pub async fn pair(&self) -> anyhow::Result<[u32; 2]> {
        let since = Instant::now();
        loop {
            let standby = self.api.get::<Value>("/v1/status").await?["journal"]["standby"].take();
            if standby["can_take_over"] == true {
                let primary = usize::from(standby["instance"] != 1);
                return Ok([primary, 1 - primary].map(|place| self.running[INSTANCES[place]].0.id()));
            }
            ensure!(since.elapsed() < MAX_START_TIME, "the standby is not ready");
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Freezes the primary, and says how long it is until the standby answers. That takes a commit.
    pub async fn take_over(&self, primary: u32) -> anyhow::Result<Duration> {
        let primary = Pid::from_raw(primary.try_into()?).context("no process")?;
        kill_process(primary, Signal::STOP)?;
        let since = Instant::now();
        let took = main_account(&self.api).await.map(|_| since.elapsed());
        kill_process(primary, Signal::CONT)?;
        took
    }

    /// Kills Alice's node, and says how long the next one takes to answer.
    pub async fn restart(&mut self) -> anyhow::Result<Duration> {
        let mut old = self.running.remove("alice node").context("no node")?;
        old.0.kill().and_then(|()| old.0.wait())?;
        let since = Instant::now();
        self.running.insert("alice node".into(), start(&self.tallow, self.dir.join("alice"), "node")?);
        main_account(&self.api).await?;
        Ok(since.elapsed())
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.running.values_mut().for_each(|process| _ = process.0.kill());
    }
}

fn start(tallow: &Path, folder: PathBuf, line: &str) -> anyhow::Result<Started> {
    let log = File::options().create(true).append(true).open(folder.join("log"))?;
    Ok(Started(Command::new(tallow).args(line.split(' ')).current_dir(folder).stderr(log).spawn()?))
}

async fn main_account(api: &Client) -> anyhow::Result<Value> {
    let since = Instant::now();
    loop {
        match api.get("/v1/accounts/main").await {
            Err(_) if since.elapsed() < MAX_START_TIME => sleep(Duration::from_millis(5)).await,
            answer => return answer.context("the node has not started"),
        }
    }
}
