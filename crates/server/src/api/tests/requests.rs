use tallow_engine::Minimum;
use tallow_money::Ppm;

use super::*;

const PAYMENTS: &str = "/v1/accounts/amina/payments";

#[tokio::test]
async fn a_payment_takes_its_key_from_the_header_and_the_rest_from_defaults() {
    let rig = Rig::start().await;
    let request = rig.request(Verb::POST, PAYMENTS, AMINA).header("Idempotency-Key", "rent");
    let response = tokio::spawn(request.body("\u{feff}{\"to\": \"USD@york\", \"amount\": \"12.50\"}").send());

    let (order, caller) = rig.orders(1).await.remove(0);
    assert_eq!((order.key.as_str(), order.amount), ("rent", Amount(12_500_000_000).total()));
    let to = order.to.address().unwrap();
    assert_eq!((order.from.as_str(), to.method.as_str()), ("KES@nairobi", "USD@york"));
    assert_eq!((to.account, order.minimum), (name("amina"), Minimum::Slippage(Ppm(10_000))));
    end((order, caller), PaymentState::Pending);
    assert_eq!(response.await.unwrap().unwrap().status(), StatusCode::ACCEPTED);
}

#[tokio::test]
async fn bad_input_is_refused_with_its_cause_and_never_reaches_the_engine() {
    let rig = Rig::start().await;
    let body = |rest: &str| format!(r#"{{"key": "k", "to": "USD@york", {rest}}}"#);
    for (body, cause) in [
        (body(r#""amount": 12.5"#), "amount: invalid type"),
        (body(r#""amount": "-1""#), "is not an amount"),
        (body(r#""amount": "0.0000000001""#), "never rounded"),
        (body(r#""amount": "1", "minimun": "1""#), "unknown field `minimun`"),
        (body(r#""amount": "1", "minimum": "1", "slippage_ppm": 1"#), "not both"),
        (body(r#""amount": "1""#) + "}", "trailing"),
        (r#"{"to": "USD@york", "amount": "1"}"#.into(), "Idempotency-Key"),
        (r#"{"key": "k", "to": "amina", "amount": "1"}"#.into(), "to: "),
        ("[".repeat(1000), "expected"),
        (" ".repeat(70_000), "the body is over"),
    ] {
        let (status, _, message) = refusal(rig.request(Verb::POST, PAYMENTS, AMINA).body(body)).await;
        assert!(status.is_client_error() && message.contains(cause), "{cause}: {message}");
    }
    for (verb, path, code) in [
        (Verb::GET, "/v1/nothing", Cause::NotFound),
        (Verb::PUT, "/v1/status", Cause::WrongMethod),
        (Verb::GET, "/v1/accounts/a.b", Cause::Invalid),
        (Verb::GET, "/v1/accounts/amina/quote?to=USD@york", Cause::Invalid),
        (Verb::GET, "/v1/accounts/amina/history?limit=0", Cause::Invalid),
        (Verb::GET, "/v1/accounts/amina/history?before=12345", Cause::Invalid),
    ] {
        assert_eq!(refusal(rig.request(verb, path, ADMIN)).await.1, code, "{path}");
    }
    assert!(rig.requests.take().is_empty());
}

#[tokio::test]
async fn a_body_or_a_query_that_a_route_would_not_read_is_refused() {
    let rig = Rig::start().await;
    let id = "0".repeat(32);
    for (verb, path, body, cause) in [
        (Verb::POST, format!("/receipts/{id}/refund"), r#"{"amount": "5"}"#, "no body"),
        (Verb::POST, format!("/reviews/{id}/return"), r#"{"to": "g.tallow"}"#, "no body"),
        (Verb::POST, "/payments/rent/abandon".into(), "doubt=charge", "no body"),
        (Verb::POST, "/credits/cash/reversal?amount=5".into(), "", "no query"),
        (Verb::POST, "/credits?method=USD@york".into(), r#"{"key": "k", "amount": "5"}"#, "no query"),
        (Verb::DELETE, String::new(), r#"{"method": "USD@york"}"#, "no body"),
    ] {
        let request = rig.request(verb, &format!("/v1/accounts/amina{path}"), AMINA).body(body);
        let (status, _, message) = refusal(request).await;
        assert!(status == StatusCode::BAD_REQUEST && message.contains(cause), "{path}: {message}");
    }
    assert!(rig.requests.take().is_empty());
}
