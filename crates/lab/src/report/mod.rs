//! The report of a drill or a simulation. What was not measured is `None`, and `null` in JSON: never zero.

mod bad;
mod histogram;
mod takeovers;
mod tally;
mod tenths;

use std::collections::BTreeMap;
use std::fmt;

pub use bad::{Bad, Minute, Share, WorstMinute, cause_of};
pub use histogram::Histogram;
use serde::{Deserialize, Serialize};
use serde_json::Value;
pub use takeovers::{Failover, LostMachine, Start, judge_takeovers, list_takeovers};
pub use tally::{Answer, Tally};
pub use tenths::{Gauges, Tenth, Tenths};

use crate::scenario::{Act, Bounds};
use crate::timing::{Stolen, Timing};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub offered: u64,
    pub fulfilled: u64,
    pub fulfilled_per_s: f64,
    /// Only those with conditions of their own. The other counts are of parts, as the scenario offers them.
    #[serde(default)]
    pub packets_per_s: f64,
    pub fulfilled_share: Option<f64>,
    pub rejected: BTreeMap<String, u64>,
    pub unanswered: u64,
    pub excluded: u64,
    pub hubs_up: HubsUp,
    pub mean_hops: Option<f64>,
    pub latency_ms: Latency,
    /// Without the packets that were refused, which are quick.
    pub fulfilled_latency_ms: Latency,
    /// From the client's last try, for payments that arrived, and for those of which nothing did.
    #[serde(default)]
    pub accepted_latency_ms: Latency,
    #[serde(default)]
    pub refused_latency_ms: Latency,
    /// From a machine's loss until each of its nodes and hubs that has a standby commits again.
    #[serde(default)]
    pub failover_ms: Failover,
    #[serde(default)]
    pub needless_takeovers: u64,
    /// By process, when another instance began to serve.
    #[serde(default)]
    pub takeovers_s: BTreeMap<String, Vec<f64>>,
    #[serde(default)]
    pub lost_machines: Vec<LostMachine>,
    pub payments: Payments,
    #[serde(default)]
    pub payouts: Payouts,
    #[serde(default)]
    pub load: Load,
    #[serde(default)]
    pub bad: Bad,
    pub senders_served_share: Option<f64>,
    pub capital: Capital,
    pub funding: Funding,
    pub processes: Option<usize>,
    pub cores: Option<usize>,
    pub start_up_s: Option<f64>,
    pub cpu_us_per_hop: Option<f64>,
    pub cpu_us_per_payment: Cpu,
    pub node_rss_mib: Memory,
    /// Without the program's code, which all processes share.
    pub node_own_mib: Memory,
    #[serde(default)]
    pub tenths: Tenths,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stolen_share: Option<Stolen>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<Timing>,
    pub timeline: Vec<Second>,
    pub audit: Audit,
    pub hostile: Vec<Hostile>,
    pub missed: Vec<String>,
}

/// The packets of payments that neither began nor ended in a method whose hub was down.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HubsUp {
    pub offered: u64,
    pub fulfilled_share: Option<f64>,
    pub p99_ms: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Payments {
    pub offered: u64,
    pub complete: u64,
    pub partial: u64,
    pub complete_per_s: f64,
    pub complete_share: Option<f64>,
    pub cost_ppm_p50: Option<i64>,
    /// Each payment counts once, however many parts it has, and whatever the state of its ends.
    #[serde(default)]
    pub latency_ms: Latency,
    #[serde(default)]
    pub complete_latency_ms: Latency,
}

/// Of the remittances that arrived. Only a drill follows them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Payouts {
    /// From when each was due until its sender had the event of its payout.
    pub known_ms: Latency,
    /// Those whose senders had no such event when the drill stopped waiting.
    pub unknown: Option<u64>,
}

/// How well a drill's own threads kept up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// From when each payment was due until it was offered. That is part of its latency.
    pub delay_ms: Latency,
    /// Payments for which that took over 100 ms.
    pub late: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Capital {
    pub hold_limits_usd: Option<f64>,
    /// The mean of all that lay in holds, by the hubs' ledgers.
    pub locked_usd: Option<f64>,
    /// The same in seconds of the offered value.
    pub locked_s: Option<f64>,
    /// The mean of all that nodes had at the hubs, in holds and accounts, with their customers' balances.
    pub all_funds_usd: Option<f64>,
    pub all_funds_s: Option<f64>,
    pub settled_usd: Option<f64>,
    pub settlement_lag_ms_p99: Option<f64>,
    /// From a customer's request to the line in its statement at the hub, or to the end if there is none.
    pub longest_payout_wait_ms: Option<f64>,
}

/// For each complete payment. `mesh` is what is left of `all` without the lab's two shares.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cpu {
    pub all: Option<f64>,
    pub mesh: Option<f64>,
    /// The launcher: customers, treasury and price feeds.
    pub load: Option<f64>,
    pub witness: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Funding {
    pub jain_index: Option<f64>,
    /// The longest that a lane had too little credit for the scenario's largest packet.
    pub longest_starved_ms: Option<f64>,
    /// The longest that a lane stayed starved after its fair share would have ended that.
    pub longest_overdue_ms: Option<f64>,
    /// The longest of the waits that the lane's fair share would have ended a second or more sooner.
    pub longest_unfair_ms: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memory {
    pub p50: Option<f64>,
    pub max: Option<f64>,
}

/// What one hostile peer tried, and what it took unearned or made others lose, over all lanes and clients.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hostile {
    pub node: usize,
    /// Frames that each act dropped, changed or made up.
    pub tried: BTreeMap<Act, u64>,
    pub gained_usd: f64,
    /// The most that those peers were prepared to lose to it.
    pub bound_usd: f64,
}

/// The packets that were due in one second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Second {
    pub s: u32,
    pub offered: u64,
    pub fulfilled: u64,
    pub p99_ms: Option<f64>,
    pub rejected: BTreeMap<String, u64>,
    /// The payments that were ordered in it.
    #[serde(default)]
    pub payments: Share,
    /// The payments that arrived in full in it, whenever they were ordered.
    #[serde(default)]
    pub arrived: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    pub violations: Vec<String>,
    pub worst_loss_over_bound: Option<f64>,
    /// To all peers together, in one method. `None` if nodes set no capital.
    pub worst_loss_over_capital: Option<f64>,
    pub lanes_with_drift: Option<u64>,
    pub drift_usd: Option<f64>,
    /// Of the value that customers sent.
    pub drift_ppm: Option<f64>,
    pub lanes_dead: Option<u64>,
    pub acknowledged_but_lost: Option<u64>,
    pub paid_twice: Option<u64>,
    pub swaps_below_minimum: Option<u64>,
    pub bad_snapshots_accepted: Option<u64>,
    pub stale_swaps: Option<u64>,
    pub worst_price_loss_over_budget: Option<f64>,
    pub settlements_lost: Option<u64>,
    pub money_created: Option<u64>,
    pub checked: Checked,
}

/// The shares of a run that the audit had evidence for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checked {
    /// Nodes whose customers' answers were all heard.
    pub senders: f64,
    /// Honest nodes whose customers' closing balances and wallets were read.
    pub customers: f64,
    /// Honest nodes whose witnesses were heard.
    pub witnesses: f64,
    /// Lanes with their hub's ledger, and a witness at one end at least.
    pub lanes: f64,
    /// Methods whose ledgers were read, and those of which the operator's own record is whole too.
    pub ledgers: f64,
    pub deposits: f64,
}

impl Report {
    /// Fills `missed`. A field that was not measured misses.
    pub fn judge(&mut self, expect: &BTreeMap<String, Bounds>) {
        let json = self.to_json();
        self.missed = (expect.iter())
            .filter_map(|(field, bounds)| match (number(&json, field), bounds.min, bounds.max) {
                (None, ..) => Some(format!("{field} was not measured")),
                (Some(value), Some(min), _) if value < min => {
                    Some(format!("{field} is {value}, under {min}"))
                }
                (Some(value), _, Some(max)) if value > max => Some(format!("{field} is {value}, over {max}")),
                _ => None,
            })
            .collect();
    }

    fn to_json(&self) -> Value {
        serde_json::to_value(self).expect("a report is plain data")
    }
}

/// Whether an `[expect]` key could name a number in some report.
pub(crate) fn has_number(field: &str) -> bool {
    let report = Report { timeline: vec![Second::default()], ..Report::default() };
    let steps = field.split('.').map(|step| if step.parse::<u32>().is_ok() { "0" } else { step });
    let field = steps.collect::<Vec<_>>().join(".");
    find(&report.to_json(), &field).is_some_and(|value| !value.is_object())
}

/// A list counts as its length.
fn number(report: &Value, field: &str) -> Option<f64> {
    match find(report, field)? {
        Value::Array(items) => Some(items.len() as f64),
        value => value.as_f64(),
    }
}

/// A reject code that never came up counts as zero.
fn find(report: &Value, field: &str) -> Option<Value> {
    let is_code = field.rsplit('.').nth(1) == Some("rejected");
    report.pointer(&format!("/{}", field.replace('.', "/"))).cloned().or_else(|| is_code.then(|| 0.into()))
}

fn ratio(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| part as f64 / whole as f64)
}

/// A figure with this many decimals, or a dash.
fn figure(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}"))
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max].map(|ms| figure(ms, 1));
        write!(f, "p50 {p50} ms, p99 {p99} ms, p99.9 {p999} ms, max {max} ms")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = |share: Option<f64>| figure(share.map(|share| share * 100.0), 3);
        let Self { offered, fulfilled, fulfilled_per_s, rejected, unanswered, excluded, payments, .. } = self;
        let (share, hops) = (percent(self.fulfilled_share), figure(self.mean_hops, 2));
        writeln!(
            f,
            "parts     {fulfilled} of {offered} ({share}%), {fulfilled_per_s:.0}/s over {hops} hops, in {:.0} packets/s",
            self.packets_per_s
        )?;
        writeln!(f, "          rejected {rejected:?}, unanswered {unanswered}, excluded {excluded}")?;
        let Payments { offered, complete, partial, complete_per_s, .. } = payments;
        let (share, served) = (percent(payments.complete_share), percent(self.senders_served_share));
        writeln!(
            f,
            "payments  {complete} of {offered} ({share}%), {complete_per_s:.0}/s, {partial} partial; {served}% of senders served"
        )?;
        let Bad { ordered, count, per_million, senders_served_share, answered_share, .. } = self.bad;
        let (rate, served, answered) =
            (figure(per_million, 0), percent(senders_served_share), percent(answered_share));
        writeln!(f, "bad       {rate} in a million: {count} of {ordered} had not arrived in full after 5 s")?;
        writeln!(f, "          {served}% of senders at 99.9%; {answered}% answered within 10 s")?;
        if self.bad.by_minute.len() > 1 {
            let WorstMinute { from_s, per_million } = self.bad.worst_minute;
            writeln!(
                f,
                "          {} in a million in the worst minute, from {from_s} s",
                figure(per_million, 0)
            )?;
        }
        let mut causes = Vec::from_iter(&self.bad.by_cause);
        causes.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        causes.iter().take(5).try_for_each(|(cause, count)| writeln!(f, "          {count}: {cause:?}"))?;
        writeln!(f, "latency   {}", self.latency_ms)?;
        let [p50, p99] =
            [self.fulfilled_latency_ms.p50, self.fulfilled_latency_ms.p99].map(|ms| figure(ms, 1));
        writeln!(f, "          of fulfilled packets: p50 {p50} ms, p99 {p99} ms")?;
        writeln!(f, "          of payments: {}", payments.latency_ms)?;
        if let Some(unknown) = self.payouts.unknown {
            writeln!(f, "payouts   known to their senders: {}; {unknown} never", self.payouts.known_ms)?;
        }
        if let Some(late @ 1..) = self.load.late {
            writeln!(f, "load      fell behind: {late} payments were offered late; {}", self.load.delay_ms)?;
        }
        writeln!(f, "{}", self.tenths)?;
        let Capital { locked_usd, locked_s, longest_payout_wait_ms, .. } = self.capital;
        let (usd, seconds) = (figure(locked_usd, 0), figure(locked_s, 1));
        let wait = figure(longest_payout_wait_ms.map(|ms| ms / 1e3), 1);
        writeln!(f, "capital   {usd} USD locked, {seconds} s of the offered value; longest payout {wait} s")?;
        let (usd, seconds) = (figure(self.capital.all_funds_usd, 0), figure(self.capital.all_funds_s, 1));
        writeln!(f, "          {usd} USD at the hubs in all, {seconds} s")?;
        if self.failover_ms.max.is_some() || self.needless_takeovers > 0 {
            let [p50, max] = [self.failover_ms.p50, self.failover_ms.max].map(|ms| figure(ms, 0));
            writeln!(
                f,
                "failover  p50 {p50} ms, max {max} ms; {} needless takeovers",
                self.needless_takeovers
            )?;
        }
        for LostMachine { machine, planned_s, last_heard_s } in &self.lost_machines {
            writeln!(f, "lost      machine {machine} at {last_heard_s:.2} s, planned for {planned_s:.2} s")?;
        }
        if self.hubs_up.offered < self.offered {
            let HubsUp { offered, fulfilled_share, p99_ms } = self.hubs_up;
            let (share, p99) = (percent(fulfilled_share), figure(p99_ms, 1));
            writeln!(
                f,
                "hubs up   {share}% of {offered} packets with no end at a hub that was down, p99 {p99} ms"
            )?;
        }
        if let (Some(processes), Some(cores)) = (self.processes, self.cores) {
            let [start, cpu, rss, own] =
                [self.start_up_s, self.cpu_us_per_hop, self.node_rss_mib.p50, self.node_own_mib.p50]
                    .map(|value| figure(value, 1));
            write!(f, "cost      {processes} processes on {cores} cores, ready in {start} s; ")?;
            writeln!(f, "{cpu} µs of CPU a hop; median node {rss} MiB, {own} of them its own")?;
            let Cpu { all, mesh, load, witness } = self.cpu_us_per_payment;
            let [all, mesh, load, witness] = [all, mesh, load, witness].map(|us| figure(us, 0));
            writeln!(f, "          {all} µs a payment: mesh {mesh}, load {load}, witness {witness}")?;
        }
        self.stolen_share.iter().try_for_each(|stolen| writeln!(f, "stolen    {stolen}"))?;
        if !self.hostile.is_empty() {
            let tries: u64 = self.hostile.iter().flat_map(|peer| peer.tried.values()).sum();
            let gained: f64 = self.hostile.iter().map(|peer| peer.gained_usd).sum();
            let bound: f64 = self.hostile.iter().map(|peer| peer.bound_usd).sum();
            writeln!(f, "hostile   {tries} tries gained {gained:.2} USD, of bounds of {bound:.2}")?;
        }
        self.missed.iter().try_for_each(|miss| writeln!(f, "MISSED    {miss}"))?;
        write!(f, "{}", self.audit)
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.violations.iter().try_for_each(|violation| writeln!(f, "VIOLATION {violation}"))?;
        let verdict = if self.violations.is_empty() { "clean" } else { "FAILED" };
        let (loss, drift) = (figure(self.worst_loss_over_bound, 3), figure(self.drift_usd, 2));
        write!(f, "audit     {verdict}: worst loss {loss} of its bound, drift {drift} USD")?;
        self.drift_ppm
            .filter(|ppm| *ppm > 0.0)
            .into_iter()
            .try_for_each(|ppm| write!(f, " ({ppm:.2} ppm)"))?;
        let Checked { senders, customers, witnesses, lanes, ledgers, deposits } = self.checked;
        let names = ["senders", "customers", "witnesses", "lanes", "ledgers", "deposits"];
        let shares = [senders, customers, witnesses, lanes, ledgers, deposits].into_iter().zip(names);
        let gaps = shares.filter(|(share, _)| *share < 1.0);
        let gaps =
            Vec::from_iter(gaps.map(|(share, name)| format!("{}% of {name}", (share * 100.0).floor())));
        if gaps.is_empty() { Ok(()) } else { write!(f, "\n          it saw only {}", gaps.join(", ")) }
    }
}
