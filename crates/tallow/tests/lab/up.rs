use std::fs;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use tallow_drill::mesh::{Folder, Listing};

use crate::{Launcher, processes_in, refusal, run, turn, wait_for};

fn up(dir: &Path, net: &str, flags: &str) -> (Launcher, Listing) {
    let (launcher, path) =
        (Launcher::start(dir, &format!("up --dir {net}{flags}")), Listing::path(&dir.join(net)));
    wait_for("net.json", || path.exists());
    (launcher, serde_json::from_slice(&fs::read(path).unwrap()).unwrap())
}

#[test]
fn a_network_comes_back_with_the_same_books() {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    let dir = folder.path();
    let (launcher, listing) = up(dir, "net", " --nodes 6");
    let as_customer = |listing: &Listing, node: usize, line: &str| {
        let node = &listing.nodes[node];
        run(dir, &format!("{line} --json --api {} --token {}", node.api, node.account.token))
    };
    let (asset, to) = (listing.nodes[4].account.method.asset(), listing.nodes[5].account.address);
    let pay = format!("pay {to} 25 {asset} --key rent");
    let balances = |listing: &Listing| [4, 5].map(|node| as_customer(listing, node, "balance"));
    let before = balances(&listing);
    let receipt = as_customer(&listing, 4, &pay);
    let after = balances(&listing);
    assert!(before[0] != after[0] && before[1] != after[1]);

    assert!(refusal(dir, "up --dir net").contains("is running"));
    run(dir, "down --dir net");
    launcher.finish();
    assert_eq!(processes_in(dir), 0);
    assert!(refusal(dir, "up --dir net --nodes 7").contains("another network"));

    let (launcher, listing) = up(dir, "net", "");
    assert_eq!(as_customer(&listing, 4, &pay), receipt);
    assert_eq!(balances(&listing), after);
    launcher.signal(Signal::INT);
    launcher.finish();
    assert_eq!(processes_in(dir), 0);
}

#[test]
fn a_killed_launcher_takes_its_own_processes_with_it_and_no_others() {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    let dir = folder.path();
    let [(first, _), (_second, _)] = ["a", "b"].map(|net| up(dir, net, " --nodes 3 --hubs 1"));
    assert_eq!(processes_in(dir), 12);
    drop(first);
    wait_for("the processes to go", || processes_in(&dir.join("a")) == 0);
    assert!(run(dir, "down --dir a").contains("No network"));
    assert_eq!(processes_in(&dir.join("b")), 6);
}

#[test]
fn a_folder_that_holds_other_files_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("notes"), "mine").unwrap();
    assert!(refusal(folder.path(), "up --dir .").contains("other files"));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn down_names_a_process_that_was_started_by_hand_and_leaves_it_running() {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    let dir = folder.path();
    let (launcher, listing) = up(dir, "net", " --nodes 3 --hubs 1");
    let node = &listing.nodes[2];
    kill_process(Pid::from_raw(node.process.pid.unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    wait_for("the node to go", || Folder::running(&dir.join("net")).len() == 5);
    let by_hand = Launcher::start(dir, &format!("node --config {}", node.process.config.display()));
    wait_for("the node to start", || Folder::running(&dir.join("net")).len() == 6);

    let advice = format!("{}: stop it with `kill {}`", node.process.name, by_hand.0.as_ref().unwrap().id());
    let said = refusal(dir, "down --dir net");
    assert!(said.trim_end().ends_with(&advice) && said.matches("kill").count() == 1, "{said}");
    launcher.finish();
    assert_eq!(processes_in(dir), 1);
    assert!(refusal(dir, "down --dir net").contains(&advice));
    drop(by_hand);
    assert!(run(dir, "down --dir net").contains("No network"));
}
