//! Times a node with many accounts, a large file of payments and a long history. It needs Linux.
//!
//! A payment is always under way from the node to its peer, and each line says how long the slowest took.
//! Answers are read as plain JSON, so that earlier releases can be measured too.

#[path = "../one_node/process.rs"]
#[expect(dead_code, reason = "nothing is pinned to a CPU here")]
mod process;
mod site;

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Parser, Subcommand};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use rustix::param::clock_ticks_per_second;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tallow_money::Total;
use tallow_server::api::{Destination, NewPayment};
use tallow_server::config::{Config, NodeConfig, Token};
use tallow_wire::TokenHash;
use tokio::time::sleep;

use process::Usage;
use site::Site;

const REQUESTS_AT_ONCE: usize = 256;
const LINES_PER_BATCH: usize = 512;
/// The allocator takes this long to return what was freed.
const SETTLING: Duration = Duration::from_secs(12);
const CAPPED: &str = "ulimit -v 1048576;";

#[derive(Parser)]
struct Options {
    /// The program to measure [default: the one built beside this]
    #[arg(long)]
    tallow: Option<PathBuf>,
    /// Keep the nodes here, for a later run to carry on with
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The first of 30 free ports
    #[arg(long, default_value_t = 17700)]
    port: u16,
    #[command(subcommand)]
    trial: Trial,
}

#[derive(Subcommand)]
enum Trial {
    /// Open and fund so many accounts, time the operator's commands, and restart
    Accounts { count: u64 },
    /// Open, fund, empty and close so many accounts, and restart
    Closed { count: u64 },
    /// Pay a file of so many rows, with 1 GiB of address space
    File { rows: u64 },
    /// Make so many payments, and then list and export the history
    History { payments: u64 },
    /// Put so many accounts in a file of settings, and apply it twice
    Config { accounts: u64 },
    /// Make so many payments and accounts with a standby, and then freeze each primary in turn
    Takeover { payments: u64, accounts: u64 },
}

struct Bench {
    site: Site,
    /// Of the payments since it was last taken.
    slowest: Arc<Mutex<Duration>>,
}

impl Bench {
    async fn start(site: Site) -> anyhow::Result<Self> {
        let (api, bob, slowest) = (site.api.clone(), site.bob, Arc::<Mutex<Duration>>::default());
        let pay = async move || {
            let payment =
                NewPayment::new(Token::random().as_str(), Destination::Address(bob), Total::whole(1));
            anyhow::Ok(
                api.post::<Value>("/v1/accounts/main/payments", &payment).await?["state"] == "complete",
            )
        };
        let since = Instant::now();
        while !pay().await.unwrap_or(false) {
            ensure!(since.elapsed() < Duration::from_secs(60), "the nodes cannot pay each other");
            sleep(Duration::from_millis(100)).await;
        }
        let noted = slowest.clone();
        tokio::spawn(async move {
            loop {
                let since = Instant::now();
                while !pay().await.unwrap_or(false) {
                    sleep(Duration::from_millis(1)).await;
                }
                let mut slowest = noted.lock().expect("no holder panics");
                *slowest = since.elapsed().max(*slowest);
            }
        });
        Ok(Self { site, slowest })
    }

    /// `work` gives whatever else there is to say.
    async fn time(
        &self,
        what: &str,
        work: impl Future<Output = anyhow::Result<String>>,
    ) -> anyhow::Result<()> {
        let take_slowest = || std::mem::take(&mut *self.slowest.lock().expect("no holder panics"));
        let (since, before, _) = (Instant::now(), Usage::of(self.site.pid())?, take_slowest());
        let remark = work.await.with_context(|| what.to_owned())?;
        let (seconds, after) = (since.elapsed().as_secs_f64(), Usage::of(self.site.pid())?);
        sleep(Duration::from_millis(300)).await;
        println!(
            "{what}: {seconds:.3} s; node: {:.2} s of CPU, {:.0} MiB, peak {} MiB; slowest payment {} ms{remark}",
            after.cpu_s - before.cpu_s,
            after.resident_mib,
            peak_mib(self.site.pid()).unwrap_or(0),
            take_slowest().as_millis()
        );
        Ok(())
    }

    async fn wait(&self, what: &str, span: Duration) -> anyhow::Result<()> {
        self.time(what, sleep(span).map(|()| Ok(String::new()))).await
    }

    async fn command(&self, line: &str) -> anyhow::Result<()> {
        let run = async {
            let (before, mut child, mut peak) = (children_cpu_s()?, self.site.shell(line).spawn()?, 0);
            let status = loop {
                peak = peak_mib(child.id()).unwrap_or(peak);
                match child.try_wait()? {
                    Some(status) => break status,
                    None => sleep(Duration::from_millis(2)).await,
                }
            };
            Ok(format!("; command: {:.2} s of CPU, peak {peak} MiB, {status}", children_cpu_s()? - before))
        };
        self.time(line, run).await
    }

    async fn get(&self, path: &str) -> anyhow::Result<()> {
        let api = &self.site.api;
        // The metrics are no JSON, and only the time matters.
        self.time(&format!("GET {path}"), async {
            Ok(api.get::<IgnoredAny>(path).await).map(|_| String::new())
        })
        .await
    }

    async fn restart(&mut self) -> anyhow::Result<()> {
        for _ in 0..3 {
            let seconds = self.site.restart().await?.as_secs_f64();
            let (cpu_s, peak) = (Usage::of(self.site.pid())?.cpu_s, peak_mib(self.site.pid()).unwrap_or(0));
            println!("restart: {seconds:.2} s; node: {cpu_s:.2} s of CPU, peak {peak} MiB");
            sleep(Duration::from_secs(3)).await;
        }
        self.wait("at rest", SETTLING).await
    }

    async fn take_over(&self) -> anyhow::Result<()> {
        for (role, pid) in ["primary", "standby"].into_iter().zip(self.site.pair().await?) {
            let Usage { cpu_s, resident_mib, .. } = Usage::of(pid)?;
            println!("{role}: {cpu_s:.2} s of CPU, {resident_mib:.0} MiB");
        }
        for _ in 0..4 {
            let [primary, _] = self.site.pair().await?;
            sleep(Duration::from_secs(3)).await;
            let seconds = self.site.take_over(primary).await?.as_secs_f64();
            sleep(Duration::from_secs(5)).await;
            let slowest = std::mem::take(&mut *self.slowest.lock().expect("no holder panics"));
            println!("takeover: {seconds:.2} s; slowest payment {} ms", slowest.as_millis());
        }
        Ok(())
    }

    /// Names come in no order, as customers' do.
    async fn open_accounts(&self, count: u64, closes: bool) -> anyhow::Result<()> {
        let (api, money) = (&self.site.api, json!({"key": "opening", "amount": "25.50"}));
        let emptying = NewPayment::new("all", Destination::Address(self.site.bob), "25.50".parse::<Total>()?);
        let open = async |number: u64| {
            let path = format!("/v1/accounts/customer-{:08x}", (number as u32).wrapping_mul(0x9e37_79b1));
            api.put::<IgnoredAny>(&path, &json!({"method": "KES@nairobi"})).await?;
            api.post::<IgnoredAny>(&format!("{path}/credits"), &money).await?;
            if closes {
                while api.post::<IgnoredAny>(&format!("{path}/payments"), &emptying).await.is_err() {}
                api.delete(&path).await?;
            }
            anyhow::Ok(())
        };
        let all = stream::iter(0..count).map(open).buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>();
        self.time(&format!("{count} accounts"), async { all.await.map(|()| String::new()) }).await?;
        self.wait("at rest", SETTLING).await
    }

    fn write_file(&self, rows: u64) -> anyhow::Result<()> {
        let mut file = BufWriter::new(File::create(self.site.dir.join("alice/rows.csv"))?);
        writeln!(file, "to,amount,asset,memo")?;
        for row in 0..rows {
            writeln!(file, "{},{}.{:02},KES,invoice {row}", self.site.bob, 1 + row % 7, row % 100)?;
        }
        Ok(file.flush()?)
    }

    async fn make_history(&self, count: u64) -> anyhow::Result<String> {
        let (to, run) = (Destination::Address(self.site.bob), Token::random());
        let payment =
            |number| NewPayment::new(format!("{:.8}/{number}", run.as_str()), to.clone(), Total::whole(1));
        let api = NodeConfig::read(&self.site.dir.join("alice/tallow.toml"))?.api;
        let (http, url) = (reqwest::Client::new(), format!("http://{}/v1/accounts/main/batches", api.listen));
        let send = async |first| {
            let lines =
                (first..count).take(LINES_PER_BATCH).map(|number| json!(payment(number)).to_string() + "\n");
            let request =
                http.post(&url).bearer_auth(api.admin_token.as_str()).body(lines.collect::<String>());
            while request.try_clone().context("no body")?.send().await?.text().await?.contains("\"error\"") {}
            anyhow::Ok(())
        };
        stream::iter((0..count).step_by(LINES_PER_BATCH))
            .map(send)
            .buffer_unordered(8)
            .try_collect::<()>()
            .await?;
        Ok(String::new())
    }

    async fn apply(&self, accounts: std::ops::Range<u64>) -> anyhow::Result<()> {
        let run = async |line: &str| {
            let mut command = self.site.shell(line);
            ensure!(tokio::task::spawn_blocking(move || command.status()).await??.success(), "{line} failed");
            Ok(String::new())
        };
        self.time("an export", run("tallow settings export > settings.toml")).await?;
        let mut file =
            BufWriter::new(File::options().append(true).open(self.site.dir.join("alice/settings.toml"))?);
        for number in accounts.clone() {
            let hash = TokenHash::of(&number.to_string());
            writeln!(
                file,
                "[node.accounts.filed-{number}]\nmethod = \"KES@nairobi\"\ntoken_sha256 = \"{hash}\""
            )?;
        }
        file.flush()?;
        let what = format!("a file that adds {}", accounts.end - accounts.start);
        self.time(&what, run("tallow settings apply settings.toml")).await?;
        self.wait("after it", Duration::from_secs(5)).await
    }

    async fn run(mut self, trial: Trial) -> anyhow::Result<()> {
        self.wait("at first", Duration::from_secs(3)).await?;
        match trial {
            Trial::Accounts { count } => {
                self.open_accounts(count, false).await?;
                for line in [
                    "books",
                    "account add newcomer KES",
                    "account remove newcomer",
                    "accounts",
                    "export accounts",
                ] {
                    self.command(&format!("tallow {line}")).await?;
                }
                for path in ["/metrics", "/v1/accounts", "/v1/settings", "/v1/books", "/v1/income"] {
                    self.get(path).await?;
                }
                self.restart().await
            }
            Trial::Closed { count } => {
                self.open_accounts(count, true).await?;
                self.restart().await
            }
            Trial::File { rows } => {
                self.write_file(rows)?;
                self.command(&format!(
                    "{CAPPED} tallow pay --file rows.csv --key {:.8}",
                    Token::random().as_str()
                ))
                .await
            }
            Trial::History { payments } => {
                self.time(&format!("{payments} payments"), self.make_history(payments)).await?;
                self.command("tallow payments --limit 1000000").await?;
                self.get("/v1/accounts/main/statement?limit=10000").await?;
                self.command("tallow export transactions").await?;
                self.command("tallow export history").await
            }
            Trial::Takeover { payments, accounts } => {
                self.time(&format!("{payments} payments"), self.make_history(payments)).await?;
                self.open_accounts(accounts, false).await?;
                self.take_over().await
            }
            Trial::Config { accounts } => {
                self.apply(0..accounts).await?;
                self.apply(accounts..accounts + 1).await?;
                self.command(&format!("{CAPPED} tallow status")).await
            }
        }
    }
}

fn peak_mib(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib: u64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib >> 10)
}

/// Of those that have ended: `cutime` and `cstime` in proc_pid_stat(5).
fn children_cpu_s() -> anyhow::Result<f64> {
    let line = fs::read_to_string("/proc/self/stat")?;
    let fields = line.rsplit_once(')').context("no name")?.1.split_whitespace().skip(13).take(2);
    Ok(fields.map(str::parse::<f64>).sum::<Result<f64, _>>()? / clock_ticks_per_second() as f64)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let Options { tallow, dir, port, trial } = Options::parse();
    let scratch = tempfile::tempdir_in(std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()))?;
    let tallow = tallow.unwrap_or(std::env::current_exe()?.with_file_name("../tallow")).canonicalize()?;
    let mut site = Site::open(tallow, dir.unwrap_or(scratch.path().into()), port).await?;
    if let Trial::Takeover { .. } = trial {
        site.add_standby(port + 15).await?;
    }
    Bench::start(site).await?.run(trial).await
}
