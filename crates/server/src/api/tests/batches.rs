use futures_util::{Stream, StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::api::{ClientError, Outcome};

const BATCHES: &str = "/v1/accounts/amina/batches";

/// A request that stays open for as long as the sender does.
async fn open(
    rig: &Rig,
    token: &str,
) -> (mpsc::UnboundedSender<NewPayment>, impl Stream<Item = Result<Outcome, ClientError>> + Unpin) {
    let (sender, mut payments) = mpsc::unbounded_channel();
    let payments = stream::poll_fn(move |cx| payments.poll_recv(cx));
    (sender, rig.client(token).pay_all(name("amina"), payments).await.unwrap())
}

async fn outcomes_of(request: reqwest::RequestBuilder) -> Vec<(u64, Option<Cause>)> {
    let text = request.send().await.unwrap().text().await.unwrap();
    let outcomes = text.lines().map(|line| serde_json::from_str::<Outcome>(line).unwrap());
    outcomes.map(|outcome| (outcome.line, outcome.error.map(|error| error.code))).collect()
}

fn line(key: &str) -> String {
    serde_json::to_string(&swap(key)).unwrap()
}

#[tokio::test]
async fn each_outcome_comes_as_its_payment_ends_while_the_request_is_still_open() {
    let rig = Rig::start().await;
    let (sender, mut outcomes) = open(&rig, AMINA).await;
    ["slow", "quick"].iter().for_each(|key| sender.send(swap(key)).unwrap());
    let mut orders = rig.orders(2).await;

    for (line, key) in [(1, "quick"), (0, "slow")] {
        end(orders.pop().unwrap(), PaymentState::Complete);
        let outcome = outcomes.next().await.unwrap().unwrap();
        assert_eq!((outcome.line, outcome.payment.unwrap().order.key.as_str()), (line, key));
    }
    drop(sender);
    assert!(outcomes.next().await.is_none());
}

#[tokio::test]
async fn a_batch_of_a_remittances_steps_allows_no_more_than_their_own_routes() {
    let rig = Rig::start().await;
    let post = |kind, token, line: &str| {
        outcomes_of(rig.request(Verb::POST, &format!("{BATCHES}/{kind}"), token).body(line.to_owned()))
    };
    let unfunded = r#"{"key": "q", "to": "USD@york", "amount": "5", "unfunded": true}"#;
    assert_eq!(post("quotes", AMINA, unfunded).await, [(0, Some(Cause::Forbidden))]);
    let both = format!(r#"{{"id": "{:032}", "take": {{"key": "k"}}, "paid_out": {{"reference": "r"}}}}"#, 1);
    assert_eq!(post("remittances", AMINA, &both).await, [(0, Some(Cause::Invalid))]);

    let check = format!(r#"{{"to": "g.tallow.{}.USD.york.shop", "payee": {{"name": "B"}}}}"#, "a".repeat(26));
    let outcomes = tokio::spawn(post("checks", ADMIN, &check));
    let mut is_judged = None;
    while is_judged.is_none() {
        rig.bell.0.notified().await;
        for (request, caller) in rig.requests.take() {
            if let Request::Remit(..) = request.inner() {
                is_judged = Some(matches!(request, Request::By(..)));
            }
            caller.unwrap().send(Ok(Reply::Check(Default::default()))).unwrap();
        }
    }
    assert_eq!((is_judged, outcomes.await.unwrap()), (Some(true), vec![(0, None)]));
}

#[tokio::test]
async fn a_bad_line_spoils_only_itself() {
    let rig = Rig::start().await;
    let body = format!("\u{feff}{}\r\n\r\nnonsense\r\n{}", line("first"), line("unterminated"));
    let outcomes = tokio::spawn(outcomes_of(rig.request(Verb::POST, BATCHES, AMINA).body(body)));
    rig.orders(2).await.into_iter().for_each(|order| end(order, PaymentState::Complete));

    let mut outcomes = outcomes.await.unwrap();
    outcomes.sort_by_key(|(line, _)| *line);
    assert_eq!(outcomes, [(0, None), (2, Some(Cause::Invalid)), (3, None)]);
}

#[tokio::test]
async fn a_line_without_an_end_is_not_buffered_for_ever() {
    let rig = Rig::start().await;
    let request = rig.request(Verb::POST, BATCHES, AMINA).body("x".repeat(20_000));
    assert_eq!(outcomes_of(request).await, [(0, Some(Cause::TooLarge))]);
}

#[tokio::test]
async fn a_large_batch_gets_one_outcome_for_each_line() {
    const LINES: usize = 20_000;
    let rig = Rig::start().await;
    let body: String = (0..LINES).map(|number| line(&number.to_string()) + "\n").collect();
    let outcomes = tokio::spawn(outcomes_of(rig.request(Verb::POST, BATCHES, AMINA).body(body)));
    rig.orders(LINES).await.into_iter().for_each(|order| end(order, PaymentState::Complete));

    let mut outcomes = outcomes.await.unwrap();
    outcomes.sort_by_key(|(line, _)| *line);
    assert!(outcomes.into_iter().eq((0..LINES as u64).map(|line| (line, None))));
}

#[tokio::test]
async fn an_open_request_stops_paying_once_its_token_is_replaced() {
    let rig = Rig::start().await;
    let record = async {
        rig.bell.0.notified().await;
        let (request, caller) = rig.requests.take().remove(0);
        assert!(matches!(
            request.inner(),
            Request::Business(tallow_engine::business::Request::Record { .. })
        ));
        caller.unwrap().send(Ok(Reply::Done)).unwrap();
    };
    let batches = [open(&rig, AMINA).await, tokio::join!(open(&rig, ADMIN), record).0];
    rig.set_tokens("a-new-admin-token");
    rig.set_account("amina", "a-new-token").await;
    for (sender, mut outcomes) in batches {
        sender.send(swap("stolen")).unwrap();
        assert_eq!(outcomes.next().await.unwrap().unwrap().error.unwrap().code, Cause::Unauthorized);
    }
    assert!(rig.requests.take().is_empty());
}

#[tokio::test]
async fn a_client_that_waits_for_100_continue_is_told_to_go_on() {
    let rig = Rig::start().await;
    let mut socket = tokio::net::TcpStream::connect(rig.url.trim_start_matches("http://")).await.unwrap();
    let headers =
        format!("Host: node\r\nAuthorization: Bearer {AMINA}\r\nExpect: 100-continue\r\nContent-Length: 9");
    socket.write_all(format!("POST {BATCHES} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).await.unwrap();

    let mut status = [0; 12];
    socket.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 100");
}

#[tokio::test]
async fn an_accounts_batches_cannot_fill_the_queue_for_others() {
    let rig = Rig::start().await;
    let body: String = (0..20_000).map(|number| line(&number.to_string()) + "\n").collect();
    let flood = async || {
        let response = rig.request(Verb::POST, BATCHES, AMINA).body(body.clone()).send().await.unwrap();
        response.bytes_stream()
    };
    // The engine takes nothing, so the first outcome is a refusal for want of room.
    let mut floods = stream::select_all(futures_util::future::join_all([(); 8].map(|()| flood())).await);
    let first = floods.next().await.unwrap().unwrap();
    let first: serde_json::Value =
        serde_json::Deserializer::from_slice(&first).into_iter().next().unwrap().unwrap();
    assert_eq!(first["error"]["code"], "unavailable", "an unread line may repeat a payment that was sent");
    assert!(first["error"]["message"].as_str().unwrap().contains("too many of your requests are waiting"));

    let rent = rig.request(Verb::POST, "/v1/accounts/bruno/payments", BRUNO).body(line("rent")).send();
    let rent = tokio::spawn(rent);
    // Each poll takes one of the flood's turns, of which there are thousands.
    let order = loop {
        assert!(!rent.is_finished(), "the other account was refused");
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        let mut taken =
            rig.requests.take_about(1).into_iter().map(|(it, caller)| (order_of(it), caller.unwrap()));
        let found = taken.find(|(order, _)| order.key == "rent");
        if let Some(order) = found {
            break order;
        }
    };
    end(order, PaymentState::Complete);
    assert_eq!(rent.await.unwrap().unwrap().status(), StatusCode::OK);
    assert!(!rig.requests.take().is_empty(), "it waited behind the whole flood");
}
