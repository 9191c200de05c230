//! Data folders that each released version wrote, opened by this one. `tests/fixtures/record.py` tells their story.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tallow_money::{Signed, Total};

use crate::guides::await_output;
use crate::world::{World, eventually, four_free_ports};

const OPERATORS: [&str; 5] = ["hub", "alice", "bob", "carol", "dora"];
/// Since version 3. Erin and Hugo pay Gail through Fred, and all were killed with money in flight.
const LINE: [&str; 4] = ["erin", "fred", "gail", "hugo"];
/// Since version 5. Both were restored from a backup that lacks a payment to Gail, and only Jane has finished.
const RESTORED: [&str; 2] = ["ivan", "jane"];
/// Each process, or a process and its mirrors, was recorded on the ports from every tenth of these.
const RECORDED_PORTS: Range<u16> = 19700..19850;

/// What it shows goes by the calendar, so it has a test of its own.
const APPROVALS: &str = "/approvals";

/// The folders, moved to free ports, and what the released version showed before it was killed.
fn unpack(version: u8) -> (World, Value) {
    let world = World::empty();
    let archive = format!("{}/../../tests/fixtures/version-{version}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let unpacked = Command::new("tar").arg("-xof").arg(archive).current_dir(world.path(".")).status();
    assert!(unpacked.unwrap().success());
    let ports = Vec::from_iter(RECORDED_PORTS.step_by(10).map(|old| (old, four_free_ports())));
    let relocate = |config: String| {
        let moves = ports.iter().flat_map(|(old, new)| (0..4).map(move |next| (old + next, new + next)));
        moves.fold(config.replace("$ROOT", world.path(".").to_str().unwrap()), |config, (old, new)| {
            config.replace(&format!("127.0.0.1:{old}"), &format!("127.0.0.1:{new}"))
        })
    };
    for operator in OPERATORS.into_iter().chain(LINE).chain(RESTORED) {
        let configs = ["", "mirror-1/", "mirror-2/", "mirror-3/", "spare/", "standby/"]
            .map(|folder| format!("{operator}/{folder}tallow.toml"));
        configs.iter().filter(|file| world.path(file).exists()).for_each(|file| world.edit(file, relocate));
    }
    fs::write(world.path("ports.json"), serde_json::to_string(&ports).unwrap()).unwrap();
    let shown = serde_json::from_slice(&fs::read(world.path("shown.json")).unwrap()).unwrap();
    (world, shown)
}

/// The step that the upgrade asks of a process with a standby and two mirrors.
fn add_third_mirror(world: &World, operator: &str) {
    let (folder, config) = (world.path(operator), format!("{operator}/tallow.toml"));
    if folder.join("standby").exists() && !folder.join("mirror-3").exists() {
        let key = tallow_server::config::read_key(&folder.join("secret.key")).unwrap().public();
        let address = format!("127.0.0.1:{}", four_free_ports());
        let made = world
            .run(operator, &format!("tallow init-mirror --address {address} --client {key} --dir mirror-3"));
        let line = made.lines().last().unwrap();
        world.edit(&config, |config| config.replacen("mirrors = [", &format!("mirrors = [{line},"), 1));
    }
}

/// A node's journal has the recorded ports of others, so it is told where they are now.
fn start(world: &mut World, operator: &str) {
    if operator == "hub" {
        return launch(world, operator);
    }
    begin(world, operator);
    if names_hub(world, operator) {
        redirect(world, operator);
    }
}

fn names_hub(world: &World, node: &str) -> bool {
    fs::read_to_string(world.path(node).join("tallow.toml")).unwrap().contains("\n[node")
}

/// Does no more than the node needs to call its hub.
fn begin(world: &mut World, node: &str) {
    if names_hub(world, node) {
        return launch(world, node);
    }
    // Since version 4 the config has no settings, so the node cannot find its hub before it serves.
    start_alone(world, node);
    redirect(world, node);
}

fn redirect(world: &World, operator: &str) {
    get(world, operator, "/status");
    world.edit_settings(operator, |settings| with_new_ports(world, operator, settings));
}

fn with_new_ports(world: &World, operator: &str, settings: String) -> String {
    let names_hub = names_hub(world, operator);
    let read = |file: &str| fs::read_to_string(world.path(file)).unwrap();
    let ports: Vec<(u16, u16)> = serde_json::from_str(&read("ports.json")).unwrap();
    let config = read(&format!("{operator}/tallow.toml"));
    let moves = ports.iter().map(|(old, new)| [old, new].map(|port| format!("127.0.0.1:{port}")));
    moves
        .filter(|[_, new]| !names_hub || config.contains(new))
        .fold(settings, |settings, [old, new]| settings.replace(&old, &new))
}

/// With its mirrors, and without its standby.
fn launch(world: &mut World, operator: &str) {
    add_third_mirror(world, operator);
    for mirror in ["mirror-1", "mirror-2", "mirror-3", "spare"] {
        if world.path(operator).join(mirror).exists() {
            world.start(operator, &format!("tallow mirror -c {mirror}/tallow.toml"));
        }
    }
    world.start(operator, if operator == "hub" { "tallow hub" } else { "tallow node" });
}

/// With no hub to ask, a node whose mirrors restart with it waits for its operator's word that no disk went back.
fn start_alone(world: &mut World, operator: &str) {
    launch(world, operator);
    eventually(&format!("{operator} is ready"), || {
        let answer = readiness(world, operator);
        if answer.contains("to show that the books are not old") {
            world.run(operator, "tallow vouch");
        }
        is_ready(&answer)
    });
}

/// Empty if the node does not answer.
fn readiness(world: &World, operator: &str) -> String {
    let config = fs::read_to_string(world.path(operator).join("tallow.toml")).unwrap();
    let config: toml::Table = config.parse().unwrap();
    let mut answer = String::new();
    if let Ok(mut stream) = TcpStream::connect(config["api"]["listen"].as_str().unwrap()) {
        write!(stream, "GET /ready HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).ok();
    }
    answer
}

fn is_ready(answer: &str) -> bool {
    answer.split(' ').nth(1) == Some("204")
}

/// Asks with the admin token until the node answers.
fn get(world: &World, operator: &str, path: &str) -> Value {
    get_with(world, operator, path, None, "200")
}

fn get_with(world: &World, operator: &str, path: &str, token: Option<&str>, status: &str) -> Value {
    let config = fs::read_to_string(world.path(operator).join("tallow.toml")).unwrap();
    let config: toml::Table = config.parse().unwrap();
    let [listen, admin] = ["listen", "admin_token"].map(|key| config["api"][key].as_str().unwrap());
    let (token, mut answer) = (token.unwrap_or(admin), String::new());
    eventually(&format!("{operator} answers {path} with {status}"), || {
        let Ok(mut stream) = TcpStream::connect(listen) else { return false };
        answer.clear();
        write!(stream, "GET /v1{path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).is_ok() && answer.split(' ').nth(1) == Some(status)
    });
    serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
}

fn history(world: &World, operator: &str, account: &str) -> Vec<Value> {
    let (mut entries, mut before) = (Vec::new(), String::new());
    loop {
        let page = get(world, operator, &format!("/accounts/{account}/history?limit=1000{before}"));
        entries.extend_from_slice(page["entries"].as_array().unwrap());
        let Some(next) = page["next"].as_str() else { return entries };
        before = format!("&before={next}");
    }
}

/// This version may show further fields, and give other advice, which is never stored.
fn covers(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(_), Value::Object(old)) => {
            old.iter().all(|(key, old)| key == "advice" || covers(&new[key], old))
        }
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| covers(new, old))
        }
        _ => new == old,
    }
}

fn dollars(balances: &Value) -> Total {
    let usd = balances.as_array().unwrap().iter().find(|balance| balance["method"] == "USD@york");
    usd.unwrap()["balance"].as_str().unwrap().parse().unwrap()
}

/// The old rows carry no balances, so their amounts alone must lead from zero to the account's.
fn assert_statement_adds_up(world: &World, operator: &str, account: &str, balance: &Value) {
    let path =
        format!("/accounts/{account}/statement?limit=10000&method={}", balance["method"].as_str().unwrap());
    let statement = get(world, operator, &path);
    let signed = |amount: &Value| amount.as_str().unwrap().parse::<Signed>().unwrap();
    let mut sum = Signed::ZERO;
    for line in statement["lines"].as_array().unwrap().iter().rev() {
        sum += signed(&line["amount"]);
        assert!(
            signed(&line["balance"]) == sum && line["kind"] != "packets",
            "{operator}'s {account}: {line}"
        );
    }
    assert_eq!(
        [sum, signed(&statement["closing"])],
        [signed(&balance["balance"]); 2],
        "{operator}'s {account}"
    );
}

/// What each balance sheet shows while its hub is down.
fn without_hub(books: &Value) -> Vec<[Total; 5]> {
    let figures = |sheet: &Value| {
        let of = |field: &str| sheet[field].as_str().unwrap().parse::<Total>().unwrap();
        let prepaid = of("in_holds") + of("stranded");
        [of("owed_to_customers"), of("owed_in_payouts"), of("owed_to_peers"), of("uncaptured"), prepaid]
    };
    books.as_array().unwrap().iter().map(figures).collect()
}

/// The calendar goes on, and the recording does not.
fn undo_expiry(invoice: &mut Value) {
    if invoice.get("state").is_some_and(|state| state == "expired") {
        invoice["state"] = "open".into();
    }
}

fn is_a_day_old(at_ms: &Value) -> bool {
    UNIX_EPOCH + Duration::from_millis(at_ms.as_u64().unwrap()) + Duration::from_hours(24)
        <= SystemTime::now()
}

/// With no peer or hub up, nothing can have moved.
fn assert_shows_the_same(world: &World, operator: &str, shown: &Value) {
    let shown = &shown["nodes"][operator];
    for (account, old) in shown["accounts"].as_object().unwrap() {
        let balances = &get(world, operator, &format!("/accounts/{account}"))["balances"];
        let amounts =
            |all: &Value| Vec::from_iter(all.as_array().unwrap().iter().map(|one| one["balance"].clone()));
        assert_eq!(amounts(balances), amounts(&old["balances"]), "{operator}'s {account}");
        for balance in balances.as_array().unwrap() {
            assert_statement_adds_up(world, operator, account, balance);
        }
        // The payment to an outside receiver may have timed out since.
        let mut entries = history(world, operator, account);
        entries.retain(|entry| entry["sent"]["order"]["key"] != "outside");
        entries.iter_mut().filter_map(|entry| entry.get_mut("invoice")).for_each(undo_expiry);
        let old = old["history"].as_array().unwrap();
        assert_eq!(entries.len(), old.len(), "{operator}'s {account}");
        entries.iter().zip(old).for_each(|(new, old)| assert!(covers(new, old), "{new} was {old}"));
    }
    for (path, old) in shown["paths"].as_object().into_iter().flatten().filter(|(path, _)| *path != APPROVALS)
    {
        let mut new = get(world, operator, path);
        undo_expiry(&mut new);
        // A remittance's cover lapses after a day. Its row in the history still shows that it had one.
        if old["covered"] == true && is_a_day_old(&old["at"]) {
            new["covered"] = true.into();
        }
        // A payment that has not ended goes on at once, and says why its receiver cannot be reached.
        let pending = new.get_mut("payments").and_then(Value::as_array_mut).into_iter().flatten();
        for (new, old) in pending.zip(old["payments"].as_array().into_iter().flatten()) {
            let goes_on =
                old["state"] == "pending" || (old["state"] == "abandoned" && old["in_doubt"] != "0.00");
            if goes_on && old["failure"].is_null() && new["failure"]["code"] == "T01" {
                new["failure"] = Value::Null;
            }
        }
        assert!(covers(&new, old), "{operator}'s {path}: {new} was {old}");
    }
    if let Some(old) = shown.get("books") {
        assert_eq!(without_hub(&get(world, operator, "/books")), without_hub(old), "{operator}'s books");
    }
    let settings = get(world, operator, "/settings");
    for key in ["fee_ppm", "quote_band_ppm", "routes", "maker", "subscribe", "trusted_makers", "dust"] {
        assert!(covers(&settings[key], &shown["settings"][key]), "{operator}'s {key} is {}", settings[key]);
    }
    for (name, old) in shown["settings"]["peers"].as_object().unwrap() {
        assert!(covers(&settings["peers"][name]["lanes"], &old["lanes"]), "{operator}'s lanes with {name}");
    }
}

#[test]
fn what_version_1_stored_opens_with_the_same_balances_history_and_settings() {
    opens_the_same(1);
}

#[test]
fn what_version_2_stored_opens_with_the_same_balances_history_and_settings() {
    opens_the_same(2);
}

#[test]
fn what_version_3_stored_opens_with_the_same_balances_history_and_settings() {
    opens_the_same(3);
}

#[test]
fn what_version_4_stored_opens_with_the_same_balances_history_and_settings() {
    opens_the_same(4);
}

#[test]
fn what_version_5_stored_opens_with_the_same_balances_history_and_settings() {
    opens_the_same(5);
}

#[test]
fn the_backups_approvals_and_overdue_flights_of_version_4_are_all_there() {
    keeps_backups_approvals_and_overdue_flights(4);
}

#[test]
fn the_backups_approvals_and_overdue_flights_of_version_5_are_all_there() {
    keeps_backups_approvals_and_overdue_flights(5);
}

fn keeps_backups_approvals_and_overdue_flights(version: u8) {
    let (mut world, shown) = unpack(version);
    for operator in ["hub", "gail", "hugo"] {
        // The calendar goes on. Only a backup that was read whole, and whose books add up, is refused for its age.
        let verified = world.output_of(operator, "tallow backup verify");
        let is_old = String::from_utf8_lossy(&verified.stderr).contains("the backup is whole, but ends at");
        assert_eq!(verified.status.code(), Some(if is_old { 3 } else { 0 }), "{operator}: {verified:?}");
    }
    start_alone(&mut world, "erin");
    let overdue = |peers: &Value| peers[0]["lanes"][0]["overdue"].clone();
    let before = overdue(&shown["nodes"]["erin"]["peers"]);
    eventually("the flight is overdue", || overdue(&get(&world, "erin", "/peers")) == before);

    start_alone(&mut world, "hugo");
    let new = get_with(&world, "hugo", "/approvals", shown["tokens"]["ann"][0].as_str(), "200");
    // They wait for a week from the day of the recording, and are then listed as expired.
    let ended = new["recent"].as_array().unwrap().iter().map(|entry| &entry["approval"]);
    let all = Vec::from_iter(new["waiting"].as_array().unwrap().iter().chain(ended));
    let old = shown["nodes"]["hugo"]["paths"][APPROVALS]["waiting"].as_array().unwrap();
    assert_eq!(old.len(), 4);
    for old in old {
        let mut old = old.clone();
        old.as_object_mut().unwrap().retain(|field, _| field != "state" && field != "ended_at");
        let is_kept = |new: &Value| new["state"] == "waiting" || new["state"] == "expired";
        // A payroll expires row by row.
        let has_expired =
            |row: &Value| all.iter().any(|new| new["summary"] == *row && new["state"] == "expired");
        let is_payroll = old["id"].as_str().unwrap().starts_with("file-");
        assert!(
            all.iter().any(|new| covers(new, &old) && is_kept(new))
                || (is_payroll && old["details"].as_array().unwrap().iter().all(has_expired)),
            "{old} is not in {new}"
        );
    }
}

#[test]
fn one_command_takes_the_settings_out_of_each_releases_config_and_changes_none() {
    for (version, operator) in [(1, "alice"), (2, "alice"), (2, "dora"), (3, "alice"), (3, "dora")] {
        let (mut world, _) = unpack(version);
        start_alone(&mut world, operator);
        let config = || fs::read_to_string(world.path(operator).join("tallow.toml")).unwrap();
        let (before, old_config) = (get(&world, operator, "/settings/file"), config());
        let hooks = old_config.parse::<toml::Table>().unwrap().remove("webhooks");
        assert_eq!(
            before["webhooks"].as_object().map(|it| it.len()),
            hooks.map(|it| it.as_table().unwrap().len())
        );
        // Its hub is on another port than the journal has.
        let refusal = world.fail(operator, "tallow reload", 3);
        assert!(
            refusal.contains("hubs.york") && refusal.contains("`tallow upgrade-config`, which keeps"),
            "{refusal}"
        );
        fs::write(world.path(operator).join("old.toml"), &old_config[old_config.find("\n[node").unwrap()..])
            .unwrap();
        assert!(world.fail(operator, "tallow settings apply old.toml", 3).contains("would undo"));

        let moved = world.run(operator, "tallow upgrade-config");
        assert!(moved.contains("~ hubs.york.address") && moved.contains("changed by command"), "{moved}");
        assert!(world.run(operator, "tallow upgrade-config").contains("nothing to do"));
        assert!(!config().contains("\n[node") && !config().contains("\n[webhooks"));
        assert_eq!(fs::read_to_string(world.path(operator).join("tallow.toml.old")).unwrap(), old_config);
        world.run(operator, "tallow reload");
        assert!(world.run(operator, "tallow settings apply settings.toml").contains("No difference"));
        assert_eq!(get(&world, operator, "/settings/file"), before);
    }
}

#[test]
fn tokens_that_version_3_stored_or_revoked_stay_so() {
    let (mut world, shown) = unpack(3);
    start_alone(&mut world, "dora");
    for (kind, status) in [("working", "200"), ("revoked", "401")] {
        for token in shown["tokens"][kind].as_array().unwrap() {
            get_with(&world, "dora", "/status", token.as_str(), status);
        }
    }
}

#[test]
fn losses_and_unpaid_packets_that_version_3_stored_stay_and_what_was_in_flight_arrives_once() {
    let (mut world, shown) = unpack(3);
    let before = |operator: &str| dollars(&shown["nodes"][operator]["accounts"]["main"]["balances"]);
    for operator in ["hub", "fred", "gail", "hugo"] {
        start(&mut world, operator);
    }
    let loss = |peers: &Value, peer: usize| peers[peer]["lanes"][0]["loss"].as_str().unwrap().to_owned();
    let (new, old) = (get(&world, "fred", "/peers"), &shown["nodes"]["fred"]["peers"]);
    assert_eq!([loss(&new, 0), loss(&new, 1)], [loss(old, 0), loss(old, 1)]);
    let unpaid = &shown["nodes"]["gail"]["unpaid"]["packets"][0];
    assert!(covers(&get(&world, "gail", "/unpaid-packets")["packets"][0], unpaid));

    // Their journals have the ports on which Fred was recorded.
    let fred = world.run("fred", "tallow invite");
    for operator in ["gail", "hugo"] {
        world.run(operator, &format!("tallow peer add {} --hold '1000 USD'", fred.trim()));
    }
    let payment = || get(&world, "hugo", "/accounts/main/payments/open");
    eventually("the payment that was in flight has ended", || payment()["state"] != "pending");
    let [sent, delivered]: [Total; 2] =
        ["sent", "delivered"].map(|it| payment()[it].as_str().unwrap().parse().unwrap());
    let balance = |operator| dollars(&get(&world, operator, "/accounts/main")["balances"]);
    assert_eq!([balance("hugo"), balance("gail")], [before("hugo") - sent, before("gail") + delivered]);
}

/// Starts the hub, Fred, Gail and those who pay her through him.
fn start_line(world: &mut World, payers: &[&str]) {
    start(world, "hub");
    for operator in ["fred", "gail"].iter().chain(payers) {
        start(world, operator);
    }
    // The hub's other members stay away.
    await_output(world, "hub", "tallow status", "tallow vouch");
    world.run("hub", "tallow vouch");
}

#[test]
fn remittances_that_waited_in_version_5_are_paid_out_and_its_failed_payments_stay_failed() {
    let (mut world, shown) = unpack(5);
    start_line(&mut world, &[]);
    start_alone(&mut world, "hugo");
    // His settings change only with Ann's approval.
    let settings = with_new_ports(&world, "hugo", world.run("hugo", "tallow settings export"));
    fs::write(world.path("hugo/settings.toml"), settings).unwrap();
    let asked = world.fail("hugo", "tallow settings apply settings.toml", 7);
    let (approval, ann) = (asked.split_whitespace().last().unwrap(), &shown["tokens"]["ann"][0]);
    world.run("hugo", &format!("tallow approve {approval} --token={ann}"));

    let old = shown["nodes"]["hugo"]["paths"].as_object().unwrap();
    let before = dollars(&shown["nodes"]["hugo"]["accounts"]["main"]["balances"]);

    let failed = Vec::from_iter(old.iter().filter(|(_, payment)| payment["state"] == "failed"));
    assert_eq!(failed.len(), 8);
    for (path, payment) in failed {
        assert_eq!(get(&world, "hugo", path)["failure"]["code"], payment["failure"]["code"], "{path}");
        let key = payment["order"]["key"].as_str().unwrap();
        world.output("hugo", &format!("tallow payment {key}"), 3);
    }
    for (key, cause) in [
        ("no-account", "no_such_account"),
        ("under-minimum", "under_minimum"),
        ("called-off", "cancelled"),
        // Its connector answered in the node's own words for a try that has been paid.
        ("refused-outside", "other"),
    ] {
        assert_eq!(get(&world, "hugo", &format!("/accounts/main/payments/{key}"))["failure"]["cause"], cause);
    }
    world.output("hugo", "tallow pay --file bonus.csv --key bonus", 5);

    let id = |key: &str| old[&format!("/accounts/main/payments/{key}")]["id"].as_str().unwrap();
    world.run("gail", &format!("tallow remittance take {} -a bureau --key till", id("waiting")));
    for key in ["waiting", "taken"] {
        world.run("gail", &format!("tallow remittance paid-out {} -a bureau --reference slip", id(key)));
        eventually(&format!("Hugo hears that `{key}` is paid out"), || {
            get(&world, "hugo", &format!("/accounts/main/payments/{key}"))["status"]["state"] == "paid_out"
        });
    }
    assert_eq!(dollars(&get(&world, "hugo", "/accounts/main")["balances"]), before);
}

#[test]
fn restores_that_version_5_began_go_on_and_pay_nothing_twice() {
    let (mut world, shown) = unpack(5);
    start_line(&mut world, &RESTORED);
    let gail = shown["names"]["gail"]["address"].as_str().unwrap();
    let balance = |operator| dollars(&get(&world, operator, "/accounts/main")["balances"]);
    let before = |operator: &str| dollars(&shown["nodes"][operator]["accounts"]["main"]["balances"]);

    for operator in RESTORED {
        world.run(operator, &format!("tallow pay {gail} 13 USD --key lost"));
    }
    world.run("ivan", "tallow restore --finish");
    assert_eq!(
        ["ivan", "jane", "gail"].map(balance),
        [before("ivan") - Total::whole(13), before("jane"), before("gail")]
    );
    for operator in RESTORED {
        await_output(&world, operator, "tallow restore --undecided", "unsure");
    }
}

#[test]
fn backups_that_version_5_wrote_are_restored_with_the_same_balances_and_history() {
    let (mut world, shown) = unpack(5);
    for operator in ["gail", "hugo"] {
        fs::remove_dir_all(world.path(operator).join("data")).unwrap();
        world.run(operator, "tallow restore");
        start_alone(&mut world, operator);
        let old = &shown["nodes"][operator]["accounts"]["main"];
        let balances = &get(&world, operator, "/accounts/main")["balances"];
        assert_eq!(dollars(balances), dollars(&old["balances"]), "{operator}");
        let entries = Value::from(history(&world, operator, "main"));
        assert!(covers(&entries, &old["history"]), "{operator} has {entries}, and had {}", old["history"]);
    }
}

fn opens_the_same(version: u8) {
    let (mut world, shown) = unpack(version);
    for operator in shown["nodes"].as_object().unwrap().keys() {
        // The second start reads what the first one added to the old records.
        for _ in 0..2 {
            if version < 3 {
                start(&mut world, operator)
            } else {
                start_alone(&mut world, operator)
            }
            assert_shows_the_same(&world, operator, &shown);
            if operator == "bob" {
                let risk = &get(&world, operator, "/prices")["risk"];
                assert!(covers(&risk["positions"], &shown["prices"]["risk"]["positions"]), "{risk}");
            }
            world.kill_all(operator);
        }
    }
}

#[test]
fn a_lost_folder_comes_back_from_mirrors_that_a_released_version_wrote() {
    let later = (2..=5).flat_map(|version| [(version, "alice"), (version, "dora")]);
    for (version, operator) in [(1, "alice")].into_iter().chain(later) {
        let (mut world, shown) = unpack(version);
        fs::remove_dir_all(world.path(operator).join("data")).unwrap();
        if version < 3 {
            start(&mut world, operator)
        } else {
            start_alone(&mut world, operator)
        }
        assert_shows_the_same(&world, operator, &shown);
    }
}

#[test]
fn after_an_upgrade_from_version_1_old_keys_pay_nothing_twice_and_what_was_pending_ends_once() {
    goes_on(1, [18_010, 50]);
}

#[test]
fn after_an_upgrade_from_version_2_old_keys_pay_nothing_twice_and_what_was_pending_ends_once() {
    goes_on(2, [22_921, 159]);
}

#[test]
fn after_an_upgrade_from_version_3_old_keys_pay_nothing_twice_and_what_was_pending_ends_once() {
    goes_on(3, [38_921, 159]);
}

#[test]
fn after_an_upgrade_from_version_4_old_keys_pay_nothing_twice_and_what_was_pending_ends_once() {
    goes_on(4, [38_921, 159]);
}

#[test]
fn after_an_upgrade_from_version_5_old_keys_pay_nothing_twice_and_what_was_pending_ends_once() {
    goes_on(5, [46_921, 159]);
}

/// `at_hub` is all the dollars that are deposited there and withdrawn, in the end.
fn goes_on(version: u8, at_hub: [u64; 2]) {
    let (mut world, shown) = unpack(version);
    // Dora's payment in doubt would reach Carol, whose balance is to show only Alice's.
    start(&mut world, "hub");
    // So the hub, whose voters have all restarted on one machine, waits for her, and the nodes for it. Version 1 has no Dora.
    let nodes = ["alice", "bob", "carol"];
    for node in nodes {
        begin(&mut world, node);
    }
    std::thread::scope(|scope| {
        let world = &world;
        // A node may need this to find its hub, or answer only once the hub has ended its wait.
        for node in nodes.into_iter().filter(|node| names_hub(world, node)) {
            scope.spawn(move || redirect(world, node));
        }
        if version > 1 {
            let dora = tallow_server::config::read_key(&world.path("dora/secret.key")).unwrap().public();
            let absent = match version {
                2 => format!("; 1 of them have yet to call, such as {dora}."),
                3 | 4 => format!("; {} of them have yet to call", 1 + LINE.len()),
                _ => format!("; {} of them have yet to call", 1 + LINE.len() + RESTORED.len()),
            };
            await_output(world, "hub", "tallow status", &absent);
            await_output(world, "hub", "tallow status", "tallow vouch");
            world.run("hub", "tallow vouch");
        }
    });
    for node in nodes {
        eventually(&format!("{node} gets ready by itself"), || is_ready(&readiness(&world, node)));
    }
    let name = |operator: &str, label: &str| shown["names"][operator][label].as_str().unwrap().to_owned();
    let before = |operator: &str| dollars(&shown["nodes"][operator]["accounts"]["main"]["balances"]);
    let balance = |operator| dollars(&get(&world, operator, "/accounts/main")["balances"]);

    eventually("the payment that Carol took is complete", || {
        get(&world, "alice", "/accounts/main/payments/unheard")["state"] == "complete"
    });
    eventually("the withdrawal is paid", || {
        let is_paid =
            |entry: &Value| entry["payout"]["key"] == "waiting" && entry["payout"]["state"] == "paid";
        history(&world, "alice", "main").iter().any(is_paid)
    });
    let (carol, alice) = (name("carol", "address"), name("alice", "invite"));
    fs::write(
        world.path("alice/rows.csv"),
        format!("to,amount\n{}", format!("{carol},0.06 USD\n").repeat(1000)),
    )
    .unwrap();
    world.run("alice", "tallow pay --file rows.csv --key march");
    world.run("alice", &format!("tallow pay {carol} 12.50 USD --key rent --memo 'März, \"rent\"'"));
    world.run("alice", &format!("tallow payout {} 30 USD --key wages", name("carol", "key")));
    world.run("bob", "tallow deposit 2000 USD --key float");
    world.run("hub", &format!("tallow ledger deposit {alice} 5000 USD --key capital-alice"));
    world.run("hub", &format!("tallow ledger deposit {alice} 3000 USD --customer main --key float"));
    // A new deposit is read after any that the old keys made.
    world.run("hub", &format!("tallow ledger deposit {alice} 1 USD --customer main --key new"));
    eventually("the new deposit is credited", || balance("alice") == before("alice") - Total::whole(32));
    assert_eq!([balance("bob"), balance("carol")], [before("bob"), before("carol")]);

    let books = world.json("hub", "tallow ledger balances");
    let total = |field| -> Total {
        let usd = books.as_array().unwrap().iter().filter(|row| row[0][1] == "USD");
        usd.map(|row| row[1][field].as_str().unwrap().parse::<Total>().unwrap()).sum()
    };
    assert_eq!([total("deposited"), total("withdrawn")], at_hub.map(Total::whole), "{books}");
}
