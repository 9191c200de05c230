use serde_json::Value;
use tallow_engine::business::Request::Record;

use super::*;

const PUBLIC: [&str; 5] = ["/health", "/ready", "/v1/openapi.json", "/pay/{account}", "/.well-known/pay"];
/// The routes under an account that its own token does not open.
const OPERATOR_ONLY: &[&str] = &[
    "/holder",
    "/paying-out",
    "/token",
    "/screening",
    "/release",
    "/return",
    "put /v1/accounts/amina",
    "delete /v1/accounts/amina",
    "post /v1/accounts/amina/credits",
    "/withdrawals",
    "/abandon",
    "/freeze",
    "/fee",
    "/reversal",
];

async fn document(rig: &Rig) -> Value {
    rig.client("").get("/v1/openapi.json").await.unwrap()
}

/// Every route that is not public, with its path filled in for Amina.
async fn guarded_routes(rig: &Rig) -> Vec<(Verb, String)> {
    let mut routes = Vec::new();
    for (template, item) in document(rig).await["paths"].as_object().unwrap() {
        for (verb, operation) in item.as_object().unwrap() {
            assert_eq!(operation["security"].is_array(), PUBLIC.contains(&template.as_str()), "{template}");
            let path = template.replace("{account}", "amina").replace("{method}", "KES@nairobi");
            if !operation["security"].is_array() {
                routes.push((verb.to_uppercase().parse().unwrap(), path.replace(['{', '}'], "")));
            }
        }
    }
    assert!(routes.len() > 30);
    routes
}

#[tokio::test]
async fn no_route_works_without_the_right_token() {
    let rig = Rig::start().await;
    for (verb, path) in guarded_routes(&rig).await {
        let route = format!("{} {path}", verb.as_str().to_lowercase());
        let is_aminas = path.contains("/amina") && !OPERATOR_ONLY.iter().any(|end| route.ends_with(end));
        let mut wrong = vec![("", 401), ("token-of-a-stranger", 401), (&ADMIN[1..], 401), (BRUNO, 401)];
        wrong.extend((!is_aminas).then_some((AMINA, 401)));
        wrong.extend((verb != Verb::GET).then_some((READER, 403)));
        for (token, status) in wrong {
            let asked = refusal(rig.request(verb.clone(), &path, token).body("{}"));
            let is_recorded = token == READER
                && !["/feed", "/ilp", "/spsp", "/pointers", "/checks", "/checks/id"]
                    .iter()
                    .any(|end| path.ends_with(end));
            let engine = async {
                if is_recorded {
                    rig.bell.0.notified().await;
                    let (request, caller) = rig.requests.take().remove(0);
                    assert!(
                        matches!(request.inner(), Request::Business(Record { error: Some(403), .. })),
                        "{route}"
                    );
                    caller.unwrap().send(Ok(Reply::Done)).unwrap();
                }
            };
            let ((got, ..), ()) = tokio::join!(asked, engine);
            assert_eq!(got.as_u16(), status, "{route} with {token:?}");
        }
    }
    assert!(rig.requests.take().is_empty(), "a refused request reached the engine");
}

#[tokio::test]
async fn a_stranger_cannot_tell_which_accounts_exist() {
    let rig = Rig::start().await;
    let ask =
        |account: &str, token| refusal(rig.request(Verb::GET, &format!("/v1/accounts/{account}"), token));
    assert_eq!(ask("nobody", BRUNO).await, ask("amina", BRUNO).await);
    assert!(rig.requests.take().is_empty());

    // For the operator it might be a closed account, which only the engine knows.
    let engine = async {
        rig.bell.0.notified().await;
        let (_, caller) = rig.requests.take().remove(0);
        caller.unwrap().send(Err(Refusal::NotFound("no such account".into()))).unwrap();
    };
    assert_eq!(tokio::join!(ask("nobody", READER), engine).0.1, Cause::NotFound);
}

#[tokio::test]
async fn a_good_token_is_told_to_wait_while_the_node_starts() {
    let rig = Rig::starting(None);
    rig.client("").get::<()>("/health").await.unwrap();
    for path in ["/ready", "/v1/accounts/amina"] {
        assert_eq!(refusal(rig.request(Verb::GET, path, AMINA)).await.0, StatusCode::SERVICE_UNAVAILABLE);
    }
}

#[tokio::test]
async fn every_schema_that_the_document_names_is_in_it() {
    let document = document(&Rig::start().await).await;
    let text = document.to_string();
    let names: Vec<_> =
        text.split("\"#/components/schemas/").skip(1).filter_map(|rest| rest.split('"').next()).collect();
    assert!(names.contains(&"Payment"));
    for name in names {
        assert!(document["components"]["schemas"][name].is_object(), "{name}");
    }
}

#[tokio::test]
async fn with_a_certificate_the_api_speaks_only_tls() {
    let folder = tempfile::tempdir().unwrap();
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let tls = TlsConfig { certificate: folder.path().join("cert.pem"), key: folder.path().join("key.pem") };
    std::fs::write(&tls.certificate, made.cert.pem()).unwrap();
    std::fs::write(&tls.key, made.signing_key.serialize_pem()).unwrap();
    let rig = Rig::starting(Some(tls));
    let url = rig.url.replace("http", "https");

    let trusting = Client::trusting(&url, "", made.cert.pem().as_bytes()).unwrap();
    trusting.get::<()>("/health").await.unwrap();
    assert!(rig.client("").get::<()>("/health").await.is_err());

    let renewed = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    std::fs::write(folder.path().join("cert.pem"), renewed.cert.pem()).unwrap();
    std::fs::write(folder.path().join("key.pem"), renewed.signing_key.serialize_pem()).unwrap();
    rig.settings.send_modify(|settings| settings.reload(settings.config.clone()).unwrap());
    let trusting = Client::trusting(&url, "", renewed.cert.pem().as_bytes()).unwrap();
    trusting.get::<()>("/health").await.unwrap();
}
