use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use tallow_lab::plan::Plan;
use tallow_lab::report::Report;
use tempfile::TempDir;

use crate::{Launcher, processes_in, refusal, run, turn, wait_for};

const NETWORK: &str = "
[network]
nodes = 12
hubs = 2
methods = 3
countries = 3
peers = [3, 11]
maker_share = 0.25
wan_ms = [4, 10]

[traffic]
seconds = 8
packets_per_s = 300
";

const REMITTANCES: &str = "remittances = true\npayout_step_s = 0.5\npacket_usd = [5.0, 20.0]";

const FAULTS: &str = "event = [
  { at_s = 0, for_s = 1, kind = 'mirror-pause' },
  { at_s = 0, for_s = 2, kind = 'disk-slow', ms = 5, count = 2 },
  { at_s = 0, kind = 'clock-skew', ms = -300 },
  { at_s = 1, for_s = 1, kind = 'kill', pick = 'busiest', disk = 'unsynced-lost' },
  { at_s = 1, for_s = 1, kind = 'hub-kill', pick = 'busiest', disk = 'empty' },
  { at_s = 2, for_s = 1, kind = 'surge', times = 2 },
  { at_s = 3, for_s = 1, kind = 'cut' },
  { at_s = 3, for_s = 1, kind = 'pause' },
  { at_s = 5, for_s = 1, kind = 'kill', disk = 'old' },
  { at_s = 5, for_s = 1, kind = 'disk-full' },
  { at_s = 7, for_s = 1, kind = 'kill', disk = 'corrupt' },
]";

pub fn folder_with(scenario: &str) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("scenario.toml"), scenario).unwrap();
    folder
}

pub fn report(dir: &Path) -> Report {
    serde_json::from_slice(&fs::read(dir.join("report.json")).unwrap()).unwrap()
}

#[test]
fn the_demo_needs_nothing_and_ends_with_a_clean_audit() {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    let story = run(folder.path(), "demo");
    for line in ["Checked", "Delivered", "Paid out", "Refused with F04", "is killed", "audit     clean"] {
        assert!(story.contains(line), "{line:?} is not in: {story}");
    }
}

#[test]
fn every_payment_can_be_a_remittance_that_is_checked_firm_and_paid_out() {
    let scenario = format!("{NETWORK}remittances = true\npacket_usd = [5.0, 20.0]");
    let (_turn, folder) = (turn(), folder_with(&scenario));
    run(folder.path(), "drill scenario.toml --dir run --report report.json");
    let report = report(folder.path());
    assert!(report.fulfilled > report.offered * 9 / 10, "{report}");
    assert_eq!(report.payouts.unknown, Some(0), "{report}");
}

#[test]
fn a_firm_with_little_capital_has_its_budget_and_waits_before_each_step_of_a_payout() {
    let traffic =
        "remittances = true\npayout_step_s = 1\npacket_usd = [5.0, 50.0]\npackets_per_payment = [1, 100]";
    let scenario = format!("limits = {{ hold_s = 1, hold_floor_usd = 300 }}{NETWORK}{traffic}");
    let (_turn, folder) = (turn(), folder_with(&scenario));
    run(folder.path(), "drill scenario.toml --seconds 3 --report report.json");
    let report = report(folder.path());
    assert!(report.payouts.known_ms.p50 > Some(2_000.0) && report.payouts.unknown == Some(0), "{report}");
}

#[test]
fn operators_change_their_fees_and_close_lanes_with_a_clean_audit() {
    let (_turn, folder) = (turn(), folder_with(NETWORK));
    run(folder.path(), "drill scenario.toml --seconds 4 --set network.changes_per_s=20 --report report.json");
    assert_eq!(report(folder.path()).audit.checked.witnesses, 1.0);
}

#[test]
fn nothing_confirmed_is_lost_through_faults_of_processes_disks_clocks_and_the_network() {
    let (_turn, folder) = (turn(), folder_with(&[FAULTS, NETWORK].concat()));
    let dir = folder.path();
    run(dir, "drill scenario.toml --dir run --report report.json");
    let report = report(dir);
    assert!(report.excluded > 0 && report.fulfilled > report.offered / 2, "{report}");
    assert_eq!((report.unanswered, report.audit.acknowledged_but_lost), (0, Some(0)));
    assert!(report.latency_ms.p50 > Some(4.0), "distance was not added: {report}");
    let starts = |node| {
        fs::read_to_string(dir.join(format!("run/node{node}/log"))).unwrap().matches("starting key").count()
    };
    assert!((0..12).map(starts).sum::<usize>() >= 12 + 3);
    assert_eq!(processes_in(dir), 0);
}

#[test]
fn a_scenario_with_an_unknown_key_is_refused_before_anything_starts() {
    let folder = folder_with(&format!("{NETWORK}packet_per_s = 1"));
    assert!(refusal(folder.path(), "drill scenario.toml --dir run").contains("packet_per_s"));
    assert!(!folder.path().join("run").exists());
}

/// Machines on loopback. Each one's ports lie in a block that is claimed as a launcher claims its own.
pub fn hosts(count: usize) -> (String, Vec<TcpListener>) {
    let claims =
        (12_000..32_000).step_by(64).rev().filter_map(|port| TcpListener::bind(("127.0.0.1", port)).ok());
    let claims: Vec<_> = claims.take(count).collect();
    (Vec::from_iter(claims.iter().map(|claim| claim.local_addr().unwrap().to_string())).join(","), claims)
}

pub fn start_machine(dir: &Path, hosts: &str, index: usize, options: &str) -> Launcher {
    let own = format!("--index {index} --dir run{index} --record {index}.record");
    Launcher::start(dir, &format!("drill scenario.toml --hosts {hosts} {own}{options}"))
}

#[test]
fn a_machine_that_dies_rejoins_its_run_and_the_records_merge() {
    rejoin_after(NETWORK, |_| {});
}

#[test]
fn a_machine_that_rejoins_pays_no_remittance_under_a_second_quote() {
    rejoin_after(&format!("{NETWORK}{REMITTANCES}"), |_| {});
}

#[test]
fn a_machine_that_loses_its_disk_rejoins_with_nothing_lost() {
    rejoin_after(NETWORK, |folder| fs::remove_dir_all(folder).unwrap());
}

fn rejoin_after(scenario: &str, harm: fn(&Path)) {
    let (_turn, folder, (hosts, _claims)) = (turn(), folder_with(scenario), hosts(3));
    let dir = folder.path();
    let machine = |index| start_machine(dir, &hosts, index, "");
    let mut launchers = [0, 1, 2].map(machine);
    wait_for("the start", || {
        launchers.iter_mut().for_each(Launcher::assert_running);
        dir.join("run1/drill/start").exists()
    });
    let [first, second, third] = launchers;
    sleep(Duration::from_secs(4));
    drop(second);
    wait_for("the machine to die", || processes_in(&dir.join("run1")) == 0);
    harm(&dir.join("run1"));
    for launcher in [machine(1), first, third] {
        launcher.finish();
    }

    run(dir, "merge 0.record 1.record 2.record --report report.json --html report.html");
    assert!(fs::read_to_string(dir.join("report.html")).unwrap().contains(r#""fulfilled_per_s":"#));
    let whole = report(dir);
    assert!(whole.excluded > 0 && whole.fulfilled > whole.offered / 2 && whole.missed.is_empty(), "{whole}");
    assert_eq!(whole.unanswered, 0);

    run(dir, "merge 0.record 2.record --report report.json");
    let part = report(dir);
    assert!(part.offered < whole.offered && part.missed[0].contains("[1] left no record"), "{part}");
    assert!(refusal(dir, "merge 0.record 0.record").contains("from machine 0"));
    assert!(refusal(dir, "merge scenario.toml").contains("not a drill record"));
}

#[test]
fn standbys_take_over_from_a_lost_machine_and_from_a_frozen_one() {
    let _turn = turn();
    let events = "event = [
      { at_s = 1, for_s = 3, kind = 'machine-pause', pick = 'busiest' },
      { at_s = 7, kind = 'machine-loss', pick = 'busiest-hub' },
    ]";
    let folder =
        folder_with(&format!("{events}{}", NETWORK.replace("[network]", "[network]\nstandbys = 'all'")));
    run(folder.path(), "drill scenario.toml --report report.json");
    let report = report(folder.path());
    assert_eq!((report.excluded, report.unanswered), (0, 0));
    assert!(report.failover_ms.max.is_some() && report.fulfilled_share > Some(0.99), "{report}");
}

#[test]
fn remittances_carry_on_through_a_lost_host_and_restarts_and_every_witness_is_heard() {
    let events = "event = [
      { at_s = 0, kind = 'machine-limp', share = 0.3 },
      { at_s = 2, for_s = 7, kind = 'machine-loss', pick = 'busiest' },
      { at_s = 6, for_s = 20, kind = 'rolling-restart' },
    ]";
    let network = NETWORK.replace("[network]", "[network]\nstandbys = 'all'\nchanges_per_s = 2");
    let (_turn, folder, (hosts, _claims)) =
        (turn(), folder_with(&format!("{events}{network}{REMITTANCES}")), hosts(5));
    let dir = folder.path();
    let launchers = Vec::from_iter((0..5).map(|index| start_machine(dir, &hosts, index, "")));
    launchers.into_iter().for_each(|launcher| drop(launcher.finish()));

    run(dir, "merge 0.record 1.record 2.record 3.record 4.record --report report.json");
    let report = report(dir);
    assert!(report.takeovers_s.keys().any(|process| process.starts_with("node")), "{report}");
    assert_eq!((report.excluded, report.unanswered, report.audit.checked.witnesses), (0, 0, 1.0), "{report}");
    assert!(report.fulfilled > report.offered / 2 && report.payouts.known_ms.p50.is_some(), "{report}");
}

#[test]
fn customers_carry_on_at_the_standbys_when_a_host_is_destroyed_from_outside() {
    let network =
        NETWORK.replace("[network]", "[network]\nstandbys = 'all'").replace("seconds = 8", "seconds = 12");
    let scenario = format!("event = [{{ at_s = 4, kind = 'machine-loss', pick = 'busiest-hub' }}]{network}");
    let (_turn, folder, (hosts, _claims)) = (turn(), folder_with(&scenario), hosts(5));
    let (dir, plan) = (folder.path(), Plan::new(scenario.parse().unwrap(), 5));
    let (&lost, &at) = plan.schedule.losses().first_key_value().unwrap();
    let mut launchers =
        Vec::from_iter((0..5).map(|index| start_machine(dir, &hosts, index, " --real-losses")));
    wait_for("the start", || {
        launchers.iter_mut().for_each(Launcher::assert_running);
        dir.join(format!("run{lost}/drill/start")).exists()
    });
    sleep(at);
    drop(launchers.remove(lost));
    launchers.into_iter().for_each(|launcher| drop(launcher.finish()));

    let records =
        Vec::from_iter((0..5).filter(|&index| index != lost).map(|index| format!("{index}.record")));
    run(dir, &format!("merge {} --report report.json", records.join(" ")));
    let report = report(dir);
    assert_eq!((report.excluded, report.unanswered, report.missed.len()), (0, 0, 0), "{report}");
    assert!(report.failover_ms.max.is_some() && report.fulfilled_share > Some(0.99), "{report}");
    assert_eq!(report.lost_machines[0].machine, lost);
    let audit = &report.audit;
    assert_eq!(
        (audit.paid_twice, audit.acknowledged_but_lost, audit.money_created),
        (Some(0), Some(0), Some(0))
    );
    assert!(audit.drift_usd.is_some() && audit.checked.witnesses < 1.0);
}
