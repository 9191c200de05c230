//! Metrics, event streams and webhooks, from real nodes.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use data_encoding::BASE64;
use rustix::process::Signal;
use serde_json::Value;
use tallow_server::config::{Config, NodeConfig};
use tallow_wire::hmac;

use crate::standbys::Pair;
use crate::world::{World, become_a_maker, eventually, four_free_ports};

const SECRET: &str = "what-only-the-shop-and-the-node-know";
const PATIENCE: Duration = Duration::from_secs(60);

/// One request or response, with its head read.
struct Message {
    head: Vec<String>,
    rest: BufReader<TcpStream>,
}

impl Message {
    fn read(stream: TcpStream) -> Self {
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut rest = BufReader::new(stream);
        let head = (&mut rest).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
        Self { head, rest }
    }

    fn status(&self) -> &str {
        self.head[0].split(' ').nth(1).unwrap()
    }

    fn header(&self, name: &str) -> &str {
        self.head.iter().find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")).unwrap()
    }

    fn body(&mut self) -> String {
        let mut body = vec![0; self.header("content-length").parse().unwrap()];
        self.rest.read_exact(&mut body).unwrap();
        String::from_utf8(body).unwrap()
    }

    /// The next event of a stream, with its cursor.
    fn event(&mut self) -> Option<(String, Value)> {
        let mut cursor = String::new();
        for line in (&mut self.rest).lines().map(Result::unwrap) {
            match line.split_once(": ") {
                Some(("id", id)) => cursor = id.into(),
                Some(("data", data)) => return Some((cursor, serde_json::from_str(data).unwrap())),
                _ => {}
            }
        }
        None
    }

    fn first_of(&mut self, kind: &str) -> (String, Value) {
        std::iter::from_fn(|| self.event()).find(|(_, event)| event["type"] == kind).unwrap()
    }
}

/// With Bob's read token, unless another is given. HTTP/1.0 has no chunks to undo.
fn ask_bob(world: &World, path: &str, token: Option<&str>) -> Message {
    ask(world, "bob/tallow.toml", path, token)
}

fn ask(world: &World, config: &str, path: &str, token: Option<&str>) -> Message {
    let api = NodeConfig::read(&world.path(config)).unwrap().api;
    let (mut stream, read_token) = (TcpStream::connect(api.listen).unwrap(), api.read_token.unwrap());
    let token = token.unwrap_or(read_token.as_str());
    write!(stream, "GET {path} HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n").unwrap();
    Message::read(stream)
}

fn restart_bob(world: &mut World, signal: Signal) {
    world.stop_node("bob", signal);
    world.start("bob", "tallow node");
    world.run("bob", "tallow balance");
}

fn pay_bob(world: &World, memo: &str) {
    world.run("alice", &format!("tallow pay $BOB_ADDRESS 1 KES --memo {memo}"));
}

#[test]
fn metrics_give_the_books_and_every_name_that_the_alert_rules_use() {
    let world = World::after_the_guide();
    world.run("bob", "tallow peer freeze alice");
    let metrics = ask_bob(&world, "/metrics", None).body();
    for line in [
        r#"tallow_lane_bound{peer="alice",method="KES@nairobi"} 1500.0"#,
        r#"tallow_lane_earned_total{peer="alice",method="KES@nairobi"} 40.0"#,
        r#"tallow_payments_total{outcome="complete"} 1.0"#,
        r#"tallow_peer_frozen{peer="alice"} 1.0"#,
        r#"tallow_hub_up{method="KES@nairobi"} 1.0"#,
    ] {
        assert!(metrics.lines().any(|given| given == line), "{line} is not in\n{metrics}");
    }
    let rules = fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml")).unwrap();
    for name in
        rules.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| word.starts_with("tallow_"))
    {
        assert!(
            metrics.contains(&format!(
                "# TYPE {} ",
                name.trim_end_matches("_total").trim_end_matches("_bucket")
            )),
            "{name}"
        );
    }
}

#[test]
fn a_stream_resumes_where_it_stopped_even_after_the_index_is_lost() {
    let mut world = World::after_the_guide();
    let mut stream = ask_bob(&world, "/v1/events", None);
    pay_bob(&world, "seen");
    let (cursor, event) = stream.first_of("payment_received");
    assert_eq!([&event["data"]["memo"], &event["data"]["delivered"]], ["seen", "1.00"]);

    pay_bob(&world, "missed");
    world.stop_node("bob", Signal::KILL);
    fs::remove_dir_all(world.path("bob/data/history")).unwrap();
    world.start("bob", "tallow node");
    world.run("bob", "tallow balance");
    let mut stream = ask_bob(&world, &format!("/v1/events?after={cursor}"), None);
    assert_eq!(stream.first_of("payment_received").1["data"]["memo"], "missed");

    for cursor in ["1-1-0", "1-99999999-0", "2-0-0", "soon"] {
        assert_eq!(ask_bob(&world, &format!("/v1/events?after={cursor}"), None).status(), "400");
    }
}

#[test]
fn a_customer_sees_only_its_own_events_and_only_while_its_token_lasts() {
    let mut world = World::after_the_guide();
    let opened = world.json("bob", "tallow account add amina KES");
    let [token, address] = ["token", "address"].map(|field| opened[field].as_str().unwrap());
    let own = |world: &World| ask_bob(world, "/v1/accounts/amina/events?after=start", Some(token));
    let (mut stream, mut all) = (own(&world), ask_bob(&world, "/v1/events", None));
    let others: Vec<_> = (0..8).map(|_| own(&world)).collect();
    assert_eq!(Vec::from_iter(others.iter().map(Message::status))[6..], ["200", "429"]);

    pay_bob(&world, "private");
    assert_eq!(all.first_of("payment_received").1["data"]["memo"], "private");
    world.stop_node("alice", Signal::KILL);
    all.first_of("peer_down");
    let pay_amina = format!("tallow pay {address} 2 KES");
    world.run("bob", &pay_amina);
    let (_, event) = stream.event().unwrap();
    assert_eq!([&event["type"], &event["data"]["account"]], ["payment_received", "amina"]);
    let place: u64 = event["id"].as_str().unwrap()[1..].parse().unwrap();
    assert!(place > 1 << 24, "an id shows how long the node's history is");
    assert_eq!(all.first_of("payment_received").1, event);

    world.run("bob", "tallow account token amina");
    world.run("bob", &pay_amina);
    assert_eq!(stream.event(), None);
}

#[test]
fn an_idle_customer_s_cursor_stays_still_and_resumes_at_its_next_event() {
    let world = World::after_the_guide();
    let opened = world.json("bob", "tallow account add amina KES");
    let [token, address] = ["token", "address"].map(|field| opened[field].as_str().unwrap());
    let open = |query: &str| ask_bob(&world, &format!("/v1/accounts/amina/events{query}"), Some(token));
    let cursor = |query: &str| open(query).rest.lines().next().unwrap().unwrap().replace("id: ", "");

    for memo in ["first", "second"] {
        let idle = cursor("");
        pay_bob(&world, "private");
        let resume = format!("?after={idle}");
        assert_eq!([cursor(""), cursor(&resume)], [idle.clone(), idle]);
        world.run("alice", &format!("tallow pay {address} 1 KES --memo {memo}"));
        let (next, event) = open(&resume).event().unwrap();
        assert_eq!((&event["data"]["memo"], next), (&memo.into(), cursor("")));
    }
}

/// Takes one delivery, checks its signature, and gives its events.
fn take_delivery(shop: &TcpListener, status: u16) -> Vec<Value> {
    answer_delivery(shop, |_| status)
}

fn answer_delivery(shop: &TcpListener, status_for: impl Fn(&str) -> u16) -> Vec<Value> {
    let mut caller = None;
    eventually("the node calls", || {
        caller = shop.accept().ok();
        caller.is_some()
    });
    let mut request = Message::read(caller.unwrap().0);
    let body = request.body();
    let signed = [request.header("webhook-id"), request.header("webhook-timestamp"), &body].join(".");
    let signature = BASE64.encode(&hmac(SECRET.as_bytes(), signed.as_bytes()));
    assert_eq!(request.header("webhook-signature"), format!("v1,{signature}"));
    let status = status_for(&body);
    write!(request.rest.get_mut(), "HTTP/1.1 {status} X\r\ncontent-length: 0\r\nconnection: close\r\n\r\n")
        .unwrap();
    serde_json::from_str::<Value>(&body).unwrap()["events"].as_array().unwrap().clone()
}

fn take_until(shop: &TcpListener, memo: &str) -> Vec<Value> {
    let mut events = Vec::<Value>::new();
    while events.iter().all(|event| event["data"]["memo"] != memo) {
        events.extend(take_delivery(shop, 200));
    }
    events
}

fn open_bobs_shop(world: &World) -> TcpListener {
    let shop = TcpListener::bind("127.0.0.1:0").unwrap();
    shop.set_nonblocking(true).unwrap();
    let url = format!("http://{}/hook", shop.local_addr().unwrap());
    world.edit_settings("bob", |text| {
        format!("{text}\n[webhooks.shop]\nurl = '{url}'\nsecret = '{SECRET}'\n")
    });
    shop
}

#[test]
fn a_webhook_and_a_stream_go_on_at_the_standby_from_where_they_were() {
    let mut world = World::after_the_guide();
    let pair = Pair::set_up(&mut world, "bob", "node");
    let shop = open_bobs_shop(&world);
    let mut stream = ask_bob(&world, "/v1/events", None);
    // The second payment is offered only once the place after the first is saved, and so on.
    for memo in ["taken", "refused", "last", "open"] {
        pay_bob(&world, memo);
        let choose = |body: &str| if body.contains(r#""memo":"refused""#) { 400 } else { 200 };
        while answer_delivery(&shop, choose).iter().all(|event| event["data"]["memo"] != memo) {}
    }
    let (cursor, _) = stream.first_of("payment_received");
    world.kill("bob", &pair.lines[0]);
    while shop.accept().is_ok() {}
    pay_bob(&world, "later");

    let mut memos = BTreeSet::new();
    while !memos.is_superset(&["later", "refused"].map(String::from).into()) {
        let of_money = take_delivery(&shop, 200).into_iter().filter(|event| event["subject"].is_string());
        memos.extend(
            of_money
                .map(|event| event["data"]["memo"].as_str().map_or_else(|| event.to_string(), String::from)),
        );
    }
    memos.remove("open");
    assert_eq!(Vec::from_iter(memos), ["later", "refused"]);
    let mut stream = ask(&world, "bob/standby/tallow.toml", &format!("/v1/events?after={cursor}"), None);
    assert_eq!(stream.first_of("payment_received").1["data"]["memo"], "refused");
}

#[test]
fn a_webhook_is_signed_and_retried_across_restarts_until_it_is_taken() {
    let mut world = World::after_the_guide();
    let shop = open_bobs_shop(&world);

    let refused = take_delivery(&shop, 500);
    assert_eq!(take_delivery(&shop, 302), refused);
    pay_bob(&world, "waiting");
    world.stop_node("alice", Signal::KILL);
    let notices = world.path("bob/data/webhooks/notices.json");
    eventually("the notice is kept", || {
        fs::read_to_string(&notices).is_ok_and(|text| text.contains("peer_down"))
    });
    world.stop_node("bob", Signal::KILL);
    while shop.accept().is_ok() {}
    world.start("bob", "tallow node");

    let taken = take_until(&shop, "waiting");
    assert!(refused.iter().all(|event| taken.contains(event)));
    assert!(taken.iter().any(|event| event["type"] == "peer_down"));
    let of_money = |events: &[Value]| events.iter().filter(|event| event["subject"].is_string()).count();
    assert_eq!(of_money(&taken), 4, "a deposit, the guide's two payments, and this one");

    // A batch leaves only once the cursor after the one before is durable.
    world.start("alice", "tallow node");
    while take_delivery(&shop, 200).iter().all(|event| event["type"] != "peer_up") {}
    world.stop_node("bob", Signal::KILL);
    while shop.accept().is_ok() {}
    world.start("bob", "tallow node");
    pay_bob(&world, "later");
    assert_eq!(of_money(&take_until(&shop, "later")), 1);
}

#[test]
fn a_paid_invoice_raises_an_event_and_an_unbacked_credit_a_notice_and_a_metric() {
    let world = World::after_the_guide();
    let mut stream = ask_bob(&world, "/v1/events", None);
    let id = world.json("bob", "tallow invoice add 5 KES --reference order-7")["id"].take();
    world.run("alice", &format!("tallow pay $BOB_ADDRESS 9 KES --deliver 5 --invoice {id}"));
    let paid = stream.first_of("invoice_paid").1["data"].take();
    assert_eq!((&paid["id"], &paid["reference"]), (&id, &"order-7".into()));

    world.run("bob", "tallow deposit 700 KES");
    assert_eq!(stream.first_of("unbacked").1["data"]["amount"], "700.00");
    let metrics = ask_bob(&world, "/metrics", None).body();
    assert!(metrics.contains(r#"tallow_books_unbacked{method="KES@nairobi"} 700.0"#), "{metrics}");
}

#[test]
fn the_metrics_say_that_the_feed_has_stopped_naming_an_asset() {
    let mut world = World::after_the_guide();
    let init =
        format!("tallow init-hub york --asset USD:2 --no-mirrors --address 127.0.0.1:{}", four_free_ports());
    world.run_and_note("york", &init);
    world.run("bob", "tallow join $YORK_INVITE");
    become_a_maker(&world, "bob", 3_000);
    let feed = |world: &World, asset| {
        fs::write(world.path("bob/prices.json"), format!(r#"{{"prices": {{"{asset}": "0.01"}}}}"#)).unwrap();
    };
    feed(&world, "KES");
    restart_bob(&mut world, Signal::TERM);
    for (asset, live) in [("KES", "1"), ("TZS", "0"), ("KES", "1")] {
        eventually(&format!("price_live is {live}"), || {
            feed(&world, asset);
            ask_bob(&world, "/metrics", None).body().contains(&format!("\ntallow_price_live {live}"))
        });
    }
}
