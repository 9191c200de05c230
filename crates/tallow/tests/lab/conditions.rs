//! Regions, the globe, one takeover and stolen cores, on real processes.

use std::fs;
use std::path::Path;

use tallow_lab::timing::Step;

use crate::drills::{folder_with, report};
use crate::{Launcher, refusal, run, turn, wait_for};

fn scenario(network: &str, events: &str) -> String {
    format!(
        "event = [{events}]
        traffic = {{ seconds = 8, packets_per_s = 100, retry_s = 30 }}
        [network]
        nodes = 6
        hubs = 1
        methods = 2
        countries = 2
        peers = [3, 5]
        maker_share = 0.5
        standbys = 'all'
        {network}"
    )
}

#[test]
fn commits_cross_regions_and_nothing_confirmed_is_lost_with_one() {
    let event = "{ kind = 'region-loss', at_s = 4, pick = 'busiest-hub' }";
    let (_turn, folder) = (turn(), folder_with(&scenario("regions = 3\nglobe = true", event)));
    run(folder.path(), "drill scenario.toml --timing --report report.json");
    let report = report(folder.path());
    assert!(report.takeovers_s.contains_key("hub0") && report.fulfilled_share > Some(0.9), "{report}");
    assert_eq!((report.excluded, report.unanswered, report.audit.acknowledged_but_lost), (0, 0, Some(0)));
    let timing = report.timing.unwrap();
    // New York and Nairobi are 11,800 km apart.
    assert!(timing.phase(Step::Distance).by_machine_ms.last > 90.0, "{timing}");
    assert!(timing.phase(Step::ReceiverCommit).typical_ms >= 20.0, "{timing}");
    // The delay counts from a round's first write, so a bundle that is read late in its round sees less of it.
    assert!(timing.limit.unwrap().commit_ms >= 10.0, "{timing}");
}

#[test]
fn regions_that_the_hosts_cannot_make_are_refused() {
    let folder = folder_with(&scenario("regions = 3", ""));
    let refusal = |hosts| {
        refusal(folder.path(), &format!("drill scenario.toml --dir run --record r --index 0 {hosts}"))
    };
    assert!(refusal("--hosts localhost:1,localhost:2").contains("cannot make 3 regions"));
    assert!(refusal("--hosts localhost:1,localhost:2,localhost:3 --regions 3").contains("use one of them"));
}

/// How many cores the processes of this run may use, from the fewest to the most.
fn cores_in(dir: &Path) -> Vec<u32> {
    let dir = format!("{}/", dir.canonicalize().unwrap().display());
    let of = |entry: fs::DirEntry| {
        fs::read_to_string(entry.path().join("cmdline")).ok().filter(|line| line.contains(&dir))?;
        let id = rustix::process::Pid::from_raw(entry.file_name().to_str()?.parse().ok()?);
        Some(rustix::thread::sched_getaffinity(id).ok()?.count())
    };
    let mut counts = Vec::from_iter(fs::read_dir("/proc").unwrap().flatten().filter_map(of));
    counts.sort_unstable();
    counts
}

#[test]
fn a_machine_loses_its_cores_for_a_while_and_a_takeover_moves_the_hub() {
    let events = "{ kind = 'machine-steal', at_s = 0, for_s = 5, share = 0.99 },
        { kind = 'takeover', at_s = 2, pick = 'busiest-hub' }";
    let (_turn, folder) = (turn(), folder_with(&scenario("", events)));
    let (dir, all) = (folder.path(), rustix::thread::sched_getaffinity(None).unwrap().count());
    let launcher = Launcher::start(dir, "drill scenario.toml --dir run --report report.json");
    wait_for("one machine to have one core", || matches!(cores_in(dir)[..], [1, .., most] if most == all));
    wait_for("it to have them all again", || cores_in(dir).first() == Some(&all));
    launcher.finish();
    let report = report(dir);
    assert!(report.takeovers_s.contains_key("hub0") && report.unanswered == 0, "{report}");
}
