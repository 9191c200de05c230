//! Whole networks of real processes, started as a user starts them.

mod conditions;
mod drills;
mod timing;
mod up;

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Mutex, MutexGuard};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Networks take turns, so that a small machine is not starved by several at once.
fn turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(|failed| failed.into_inner())
}

/// `line` is split at spaces.
fn tallow(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tallow"));
    command.current_dir(dir).args(line.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
fn succeeded(output: Output) -> String {
    let [stdout, stderr] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{stdout}{stderr}");
    stdout
}

#[track_caller]
fn run(dir: &Path, line: &str) -> String {
    succeeded(tallow(dir, line).output().unwrap())
}

#[track_caller]
fn refusal(dir: &Path, line: &str) -> String {
    let output = tallow(dir, line).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stderr).unwrap()
}

/// Killed when dropped, which takes its network with it.
struct Launcher(Option<Child>);

impl Launcher {
    fn start(dir: &Path, line: &str) -> Self {
        Self(Some(tallow(dir, line).spawn().unwrap()))
    }

    fn signal(&self, signal: rustix::process::Signal) {
        rustix::process::kill_process(rustix::process::Pid::from_child(self.0.as_ref().unwrap()), signal)
            .unwrap();
    }

    /// Fails with what it printed, if it has stopped.
    #[track_caller]
    fn assert_running(&mut self) {
        if let Some(child) = self.0.take_if(|child| child.try_wait().unwrap().is_some()) {
            panic!(
                "the launcher stopped: {}",
                String::from_utf8_lossy(&child.wait_with_output().unwrap().stderr)
            );
        }
    }

    #[track_caller]
    fn finish(mut self) -> String {
        succeeded(self.0.take().unwrap().wait_with_output().unwrap())
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        if let Some(mut child) = self.0.take() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }
}

#[track_caller]
fn wait_for(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        sleep(Duration::from_millis(20));
    }
}

/// How many living processes have a file of this folder on their command line.
fn processes_in(dir: &Path) -> usize {
    let dir = format!("{}/", dir.canonicalize().unwrap().display());
    let lines =
        fs::read_dir("/proc").unwrap().filter_map(|entry| fs::read(entry.ok()?.path().join("cmdline")).ok());
    lines.filter(|line| String::from_utf8_lossy(line).contains(&dir)).count()
}
