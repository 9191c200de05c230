//! Webhooks over a real history and real sockets, in front of a shop that each test makes choosy.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use data_encoding::BASE64;
use futures_util::FutureExt;
use serde_json::Value;
use tallow_engine::{Event as Notice, Refusal, Reply, Request};
use tallow_wire::{SecretKey, hmac};
use tokio::time::{sleep, timeout};

use super::Webhooks;
use crate::events::{Cursor, Events};
use crate::handle::Inbox;
use crate::storage::HistoryIndex;
use tallow_engine::Webhook;

const KEY: [u8; 24] = [0xfb; 24];

#[derive(Default)]
struct Shop {
    /// How it answers a request that holds this event. Without a status it hangs.
    refuses: Option<(&'static str, Option<StatusCode>)>,
    taken: Vec<String>,
}

struct Rig {
    shop: Arc<Mutex<Shop>>,
    config: Webhook,
    events: Events,
    webhooks: Webhooks,
    marks: Arc<Mutex<BTreeMap<String, String>>>,
    folder: tempfile::TempDir,
}

/// Stands for a node, which only keeps bookmarks.
async fn keep_marks(
    requests: Inbox<Request, Result<Reply, Refusal>>,
    kept: Arc<Mutex<BTreeMap<String, String>>>,
) {
    loop {
        for (request, caller) in requests.take() {
            let mut kept = kept.lock().unwrap();
            if let Request::Mark(marks) = request {
                for (name, value) in marks {
                    kept.remove(&name);
                    kept.extend(value.map(|value| (name, value)));
                }
            }
            caller.unwrap().send(Ok(Reply::Bookmarks(kept.clone()))).ok();
        }
        sleep(Duration::from_millis(1)).await;
    }
}

/// Such as `hub_up york`.
fn label(event: &Value) -> String {
    [&event["type"], &event["data"]["hub"]].map(|text| text.as_str().unwrap()).join(" ")
}

async fn receive(shop: Arc<Mutex<Shop>>, headers: HeaderMap, body: String) -> StatusCode {
    let header = |name: &str| headers[name].to_str().unwrap();
    let signed = [header("webhook-id"), header("webhook-timestamp"), &body].join(".");
    if header("webhook-signature") != format!("v1,{}", BASE64.encode(&hmac(&KEY, signed.as_bytes()))) {
        return StatusCode::UNAUTHORIZED;
    }
    let body: Value = serde_json::from_str(&body).unwrap();
    let labels: Vec<_> = body["events"].as_array().unwrap().iter().map(label).collect();
    let refusal =
        shop.lock().unwrap().refuses.filter(|(refused, _)| labels.iter().any(|label| label == refused));
    match refusal {
        Some((_, Some(status))) => return status,
        Some((_, None)) => std::future::pending().await,
        None => shop.lock().unwrap().taken.extend(labels),
    }
    StatusCode::OK
}

impl Rig {
    async fn start(refuses: Option<(&'static str, Option<StatusCode>)>) -> Self {
        let shop = Arc::new(Mutex::new(Shop { refuses, taken: Vec::new() }));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = Webhook {
            url: format!("http://{}", listener.local_addr().unwrap()),
            secret: format!("whsec_{}", BASE64.encode(&KEY)),
            account: None,
            after: Default::default(),
        };
        let served = shop.clone();
        let router = Router::new().fallback(move |headers, body| receive(served.clone(), headers, body));
        tokio::spawn(axum::serve(listener, router).into_future());
        let folder = tempfile::tempdir().unwrap();
        let history = HistoryIndex::open(&folder.path().join("history")).unwrap().reader();
        let events = Events::new(history, &SecretKey::from_seed([1; 32]));
        let (requests, marks) = (Inbox::new(std::task::Waker::noop().clone()), Arc::default());
        let node = requests.handle();
        node.open();
        tokio::spawn(keep_marks(requests, Arc::clone(&marks)));
        let webhooks = Webhooks::open(folder.path().into(), events.clone(), node);
        webhooks.start();
        let rig = Self { shop, config, events, webhooks, marks, folder };
        rig.reload();
        rig
    }

    fn reload(&self) {
        self.webhooks.set([("shop".parse().unwrap(), self.config.clone())].into()).unwrap();
    }

    fn give(&self, labels: &[&str]) {
        for (kind, hub) in labels.iter().filter_map(|label| label.split_once(' ')) {
            let hub = hub.parse().unwrap();
            self.events.notices.add(if kind == "hub_up" {
                Notice::HubUp { hub }
            } else {
                Notice::HubDown { hub }
            });
        }
    }

    fn hook(&self) -> Arc<super::Hook> {
        self.events.webhooks.all().values().next().unwrap().clone()
    }

    fn refused(&self) -> Vec<Value> {
        let views = self.events.webhook_views(tallow_engine::business::Sight::Full).now_or_never();
        let views = serde_json::to_value(views.expect("notices need no reading")).unwrap();
        views["shop"]["events"].as_array().unwrap().clone()
    }

    async fn until(&self, holds: impl Fn(&Self) -> bool) {
        let wait = async {
            while !holds(self) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        let in_time = timeout(Duration::from_secs(30), wait).await.is_ok();
        assert!(in_time, "taken: {:?}, refused: {:?}", self.shop.lock().unwrap().taken, self.refused());
    }

    async fn until_taken(&self, labels: &[&str]) {
        self.until(|rig| rig.shop.lock().unwrap().taken == labels).await;
    }
}

/// The shop will not take the second event, so the fourth must wait and the others must not.
async fn refuse_one(status: Option<StatusCode>) -> Rig {
    let rig = Rig::start(Some(("hub_down york", status))).await;
    rig.give(&["hub_up lima", "hub_down york", "hub_up oslo", "hub_up york"]);
    rig.until_taken(&["hub_up lima", "hub_up oslo"]).await;
    rig.give(&["hub_down lima"]);
    rig.until_taken(&["hub_up lima", "hub_up oslo", "hub_down lima"]).await;
    rig.until(|rig| rig.refused().len() == 2).await;
    assert_eq!(
        Vec::from_iter(rig.refused().iter().map(|shown| label(&shown["event"]))),
        ["hub_down york", "hub_up york"]
    );
    rig
}

#[tokio::test]
async fn a_refused_event_holds_up_only_its_subject_and_is_tried_again_after_a_restart() {
    let rig = refuse_one(Some(StatusCode::NOT_FOUND)).await;
    rig.until(|rig| rig.refused()[0]["tries"].as_u64() > Some(1)).await;
    assert_eq!(rig.refused()[0]["error"], "the server answered 404 Not Found");
    let last = format!("-{}", rig.events.notices.last());
    rig.until(|rig| {
        let marks = rig.marks.lock().unwrap();
        marks["webhook shop cursor"].ends_with(&last) && marks.values().all(|mark| !mark.contains("oslo"))
    })
    .await;

    rig.webhooks.set(BTreeMap::new()).unwrap();
    *rig.shop.lock().unwrap() = Shop::default();
    rig.reload();
    rig.until_taken(&["hub_down york", "hub_up york"]).await;
    rig.until(|rig| rig.refused().is_empty()).await;
}

#[tokio::test]
async fn an_event_that_crashes_or_hangs_the_shop_holds_up_no_other() {
    tokio::join!(refuse_one(Some(StatusCode::INTERNAL_SERVER_ERROR)), refuse_one(None));
}

#[tokio::test]
async fn discarding_an_event_lets_the_next_of_its_subject_go() {
    let rig = refuse_one(Some(StatusCode::GONE)).await;
    rig.shop.lock().unwrap().taken.clear();
    assert!(rig.hook().discard(rig.refused()[0]["event"]["id"].as_str().unwrap()).await);
    rig.until_taken(&["hub_up york"]).await;
}

#[tokio::test]
async fn a_standard_secret_signs_with_its_decoded_key_and_can_be_replaced() {
    let mut rig = Rig::start(None).await;
    let right = std::mem::replace(&mut rig.config.secret, "another-long-secret".into());
    rig.reload();
    rig.give(&["hub_up york"]);
    rig.until(|rig| rig.refused().len() == 1).await;

    rig.config.secret = "whsec_not*base64*at*all".into();
    let refusal = rig.webhooks.set([("shop".parse().unwrap(), rig.config.clone())].into()).unwrap_err();
    assert!(format!("{refusal:#}").contains("base64"));
    rig.config.secret = right;
    rig.reload();
    rig.until_taken(&["hub_up york"]).await;
}

#[tokio::test]
async fn a_webhook_that_is_given_another_account_keeps_nothing_of_the_last() {
    let mut rig = refuse_one(Some(StatusCode::GONE)).await;
    rig.until(|rig| rig.marks.lock().unwrap().values().any(|mark| mark.contains("york"))).await;
    rig.config.account = "bruno".parse().ok();
    rig.reload();
    rig.until(|rig| rig.marks.lock().unwrap()["webhook shop account"] == "bruno").await;
    assert!(rig.refused().is_empty());
    let marks = rig.marks.lock().unwrap().clone();
    let kinds = marks.keys().filter_map(|name| name.splitn(3, ' ').last());
    assert_eq!(Vec::from_iter(kinds), ["account", "cursor", "start"]);
}

#[tokio::test]
async fn the_files_of_format_2_are_read_once_and_a_damaged_one_is_missing() {
    for (is_damaged, expected) in [(false, &["hub_up oslo"][..]), (true, &["hub_up york", "hub_up oslo"])] {
        let rig = Rig::start(None).await;
        rig.give(&["hub_up york"]);
        let Cursor { place, .. } = Cursor::default();
        let place = if is_damaged { place ^ 1 << 40 } else { place };
        let cursor = Cursor { place, notice: rig.events.notices.last() };
        std::fs::write(rig.folder.path().join("shop.cursor"), format!(r#"{{"1":"{cursor}"}}"#)).unwrap();
        rig.give(&["hub_up oslo"]);
        rig.until_taken(expected).await;
    }
}
