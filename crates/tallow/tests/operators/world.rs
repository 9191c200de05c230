//! Three operators, each in a folder of their own, who follow the guide's commands as they are written.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};
use std::{env, thread};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;
use tempfile::TempDir;

use crate::guide::Guide;

pub struct World {
    folder: TempDir,
    /// What commands have printed, such as invites and addresses.
    variables: BTreeMap<String, String>,
    /// By operator and command.
    running: BTreeMap<(String, String), Child>,
    pub commands_typed: BTreeMap<String, usize>,
}

impl World {
    pub fn empty() -> Self {
        let (variables, running, commands_typed) = Default::default();
        Self { folder: TempDir::new().unwrap(), variables, running, commands_typed }
    }

    /// A hub, and Alice and Bob who have paid each other, by `running-a-node.md`.
    pub fn after_the_guide() -> Self {
        let (mut world, mut guide) = (Self::empty(), Guide::open("running-a-node"));
        guide.follow_until(&mut world, "## Peer, and pay");
        eventually("the deposits show", || {
            ["alice", "bob"].map(|node| world.balance(node)) == ["5000.00"; 2]
        });
        guide.finish(&mut world);
        world
    }

    pub fn path(&self, relative: &str) -> PathBuf {
        self.folder.path().join(relative)
    }

    pub fn edit(&self, file: &str, edit: impl FnOnce(String) -> String) {
        fs::write(self.path(file), edit(fs::read_to_string(self.path(file)).unwrap())).unwrap();
    }

    /// Exports the settings of the operator's node, edits them, and applies them.
    pub fn edit_settings(&self, operator: &str, edit: impl FnOnce(String) -> String) {
        let file = self.path(operator).join("settings.toml");
        fs::write(file, edit(self.run(operator, "tallow settings export"))).unwrap();
        self.run(operator, "tallow settings apply settings.toml");
    }

    /// Kills the process that `line` started.
    pub fn kill(&mut self, operator: &str, line: &str) {
        let mut child = self.running.remove(&(operator.into(), line.into())).unwrap();
        child.kill().and_then(|()| child.wait()).unwrap();
    }

    /// Kills all that the operator runs, and returns the lines that started it.
    pub fn kill_all(&mut self, operator: &str) -> Vec<String> {
        let own = self.running.keys().filter(|(owner, _)| owner == operator);
        let lines: Vec<_> = own.map(|(_, line)| line.clone()).collect();
        lines.iter().for_each(|line| self.kill(operator, line));
        lines
    }

    pub fn variable(&self, name: &str) -> &str {
        &self.variables[name]
    }

    pub fn set_variable(&mut self, name: &str, value: &str) {
        self.variables.insert(name.into(), value.into());
    }

    fn shell(&self, operator: &str, line: &str) -> Command {
        fs::create_dir_all(self.path(operator)).unwrap();
        let binaries = Path::new(env!("CARGO_BIN_EXE_tallow")).parent().unwrap();
        let mut shell = Command::new("/bin/sh");
        shell.arg("-c").arg(format!("exec {line}")).current_dir(self.path(operator));
        shell
            .env_clear()
            .env("PATH", format!("{}:/usr/bin:/bin", binaries.display()))
            .env("XDG_STATE_HOME", self.path("state"))
            .envs(&self.variables);
        shell
    }

    pub fn start(&mut self, operator: &str, line: &str) {
        let mut shell = self.shell(operator, line);
        let log = File::options().create(true).append(true).open(self.path(operator).join("log")).unwrap();
        self.running
            .insert((operator.into(), line.into()), shell.stdout(Stdio::null()).stderr(log).spawn().unwrap());
    }

    /// As someone does who has just asked the same command to stop.
    pub fn start_after_exit(&mut self, operator: &str, line: &str) {
        if let Some(old) = self.running.get_mut(&(operator.into(), line.into())) {
            eventually(&format!("{operator}'s `{line}` exits"), || old.try_wait().unwrap().is_some());
        }
        self.start(operator, line);
    }

    pub fn signal(&self, operator: &str, line: &str, signal: Signal) {
        let process = Pid::from_child(&self.running[&(operator.into(), line.into())]);
        kill_process(process, signal).unwrap();
        // On a busy machine its other threads run on until the one that takes the signal gets a core.
        if signal == Signal::STOP {
            waitid(WaitId::Pid(process), WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT).unwrap();
        }
    }

    pub fn signal_node(&self, operator: &str, signal: Signal) {
        self.signal(operator, "tallow node", signal);
    }

    pub fn stop_node(&mut self, operator: &str, signal: Signal) -> ExitStatus {
        self.signal_node(operator, signal);
        self.wait_for(operator, "tallow node")
    }

    pub fn wait_for(&mut self, operator: &str, line: &str) -> ExitStatus {
        self.running.remove(&(operator.into(), line.into())).unwrap().wait().unwrap()
    }

    /// What the command printed, if it succeeded.
    pub fn attempt(&self, operator: &str, line: &str) -> Option<String> {
        let output = self.shell(operator, line).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    pub fn output_of(&self, operator: &str, line: &str) -> Output {
        self.shell(operator, line).output().unwrap()
    }

    pub fn output(&self, operator: &str, line: &str, code: i32) -> Output {
        let output = self.output_of(operator, line);
        assert_eq!(
            output.status.code(),
            Some(code),
            "{operator}: {line}\n{output:?}\n{}",
            self.log(operator)
        );
        output
    }

    pub fn run(&self, operator: &str, line: &str) -> String {
        String::from_utf8(self.output(operator, line, 0).stdout).unwrap()
    }

    /// Returns the error message.
    pub fn fail(&self, operator: &str, line: &str, code: i32) -> String {
        String::from_utf8(self.output(operator, line, code).stderr).unwrap()
    }

    pub fn json(&self, operator: &str, line: &str) -> Value {
        serde_json::from_str(&self.run(operator, &format!("{line} --json"))).unwrap()
    }

    pub fn balance(&self, operator: &str) -> Value {
        self.json(operator, "tallow balance")["balances"][0]["balance"].clone()
    }

    pub fn log(&self, operator: &str) -> String {
        fs::read_to_string(self.path(operator).join("log")).unwrap_or_default()
    }

    pub fn run_and_note(&mut self, operator: &str, line: &str) {
        let printed = self.run(operator, line);
        self.note(operator, &printed);
    }

    /// `Invite X` sets `$INVITE`, and `$ALICE_INVITE` if it is Alice's first. A mirror's entry sets `$MIRROR`.
    pub fn note(&mut self, operator: &str, printed: &str) {
        for line in printed.lines() {
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                [label, value] if label.chars().all(char::is_alphabetic) => {
                    self.set_variable(&label.to_uppercase(), value);
                    self.variables
                        .entry(format!("{operator}_{label}").to_uppercase())
                        .or_insert(value.into());
                }
                _ => {}
            }
        }
    }

    /// The longest names go first, since one name may begin another.
    pub fn expand(&self, text: &str) -> String {
        let variables = self.variables.iter().rev();
        variables.fold(text.into(), |text, (name, value)| text.replace(&format!("${name}"), value))
    }
}

impl Drop for World {
    fn drop(&mut self) {
        for child in self.running.values_mut() {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let give_up = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < give_up, "never happened: {what}");
        thread::sleep(Duration::from_millis(100));
    }
}

/// Below the range from which the system picks, so that no outgoing connection takes one in the meantime. A fifth
/// stays open until this process ends, so that the processes of other tests keep off.
pub fn four_free_ports() -> u16 {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    loop {
        let block = (std::process::id() % 100 * 30 + TRIED.fetch_add(1, Ordering::Relaxed)) % 2400;
        let first = 20_000 + 5 * block as u16;
        let Ok(claim) = TcpListener::bind(("127.0.0.1", first + 4)) else { continue };
        if (first..first + 4).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok()) {
            std::mem::forget(claim);
            return first;
        }
    }
}

/// The maker trades dollars at `york` for shillings, by `prices.json`. Its feed counts from the next reload.
pub fn become_a_maker(world: &World, operator: &str, valid_ms: u32) {
    let maker = format!(
        r#"
        [node.maker]
        unit = "USD"
        methods = ["USD@york", "KES@nairobi"]
        depth = "100"
        loss_budget = "10"
        position_limits = {{ USD = "100", KES = "10000" }}
        valid_ms = {valid_ms}
    "#
    );
    world.edit_settings(operator, |settings| settings + &maker);
    let feed = "[feed]\nsource = 'prices.json'\nevery_ms = 100\n";
    world.edit(&format!("{operator}/tallow.toml"), |config| config + feed);
}
