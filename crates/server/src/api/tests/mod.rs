//! The API over real sockets, in front of a stand-in for the engine that each test answers by hand.

mod access;
mod batches;
mod inline;
mod requests;

use std::sync::Arc;
use std::task::{Wake, Waker};

use reqwest::{Method as Verb, StatusCode};
use tallow_engine::{Account, Order, Output, Payment, PaymentState, Refusal, Reply, Request};
use tallow_money::{Amount, Name};
use tallow_net::Sockets;
use tallow_wire::{SecretKey, WallTime};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use super::{ApiError, ApiSettings, Cause, Client, NewPayment, serve};
use crate::config::{ApiConfig, TlsConfig};
use crate::events::Events;
use crate::handle::Inbox;
use crate::inline::Inline;
use crate::storage::HistoryIndex;
use crate::{NodeAccess, Round};

const ADMIN: &str = "token-of-the-admin";
const READER: &str = "token-of-the-reader";
const AMINA: &str = "token-of-amina";
const BRUNO: &str = "token-of-bruno";

type Answer = Result<Reply, Refusal>;

#[derive(Default)]
struct Bell(Notify);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

struct Rig {
    url: String,
    http: reqwest::Client,
    bell: Arc<Bell>,
    requests: Inbox<Request, Answer>,
    rounds: mpsc::UnboundedSender<Round>,
    settings: watch::Sender<ApiSettings>,
    /// While there are none, nothing is served inline.
    logic: Option<(Sockets, Inline)>,
    _folder: tempfile::TempDir,
}

impl Rig {
    async fn start() -> Self {
        Self::starting(None).open().await
    }

    fn set_tokens(&self, admin: &str) {
        let tokens = tallow_engine::business::ApiTokens::new(admin, Some(READER));
        self.rounds
            .send(Round { outputs: vec![Output::Tokens(Some(tokens).into())], replies: Vec::new() })
            .unwrap();
    }

    async fn open(self) -> Self {
        self.set_tokens(ADMIN);
        self.set_account("amina", AMINA).await;
        self.set_account("bruno", BRUNO).await;
        self.requests.handle().open();
        self
    }

    fn starting(tls: Option<TlsConfig>) -> Self {
        Self { logic: None, ..Self::with_logic(tls) }
    }

    fn with_logic(tls: Option<TlsConfig>) -> Self {
        let (listener, folder) =
            (super::listen(([127, 0, 0, 1], 0).into()).unwrap(), tempfile::tempdir().unwrap());
        let listen = listener.local_addr().unwrap();
        let token = |text: &str| text.to_string().try_into().unwrap();
        let config =
            ApiConfig { read_token: Some(token(READER)), tls, ..ApiConfig::new(listen, token(ADMIN)) };
        let (bell, (rounds, received)) = (Arc::new(Bell::default()), mpsc::unbounded_channel());
        let requests = Inbox::new(bell.clone().into());
        let history = HistoryIndex::open(folder.path()).unwrap().reader();
        let key = SecretKey::from_seed([1; 32]);
        let mut sockets = Sockets::new(&key, None).unwrap();
        let inline = Inline::new(&mut sockets).unwrap();
        let access = NodeAccess {
            handover: Inbox::new(Waker::noop().clone()).handle(),
            node: requests.handle(),
            signs: Arc::new(crate::Signs { knows_log: true.into(), ..Default::default() }),
            journal: Inbox::new(Waker::noop().clone()).handle(),
            status: Inbox::new(Waker::noop().clone()).handle(),
            events: Events::new(history.clone(), &key),
            history,
            rounds: received,
            inline: inline.host(),
        };
        let settings = watch::Sender::new(ApiSettings::load(config).unwrap());
        let local = super::Local {
            config: folder.path().join("tallow.toml"),
            fixed: Default::default(),
            checks: mpsc::unbounded_channel().1,
            orders: mpsc::unbounded_channel().1,
            webhooks: crate::events::Webhooks::open(
                folder.path().into(),
                access.events.clone(),
                requests.handle(),
            ),
        };
        tokio::spawn(serve(listener, settings.subscribe(), key, access, local));
        let http = crate::fetch::client_builder().tls_certs_only([]).build().unwrap();
        let logic = Some((sockets, inline));
        Self {
            url: format!("http://{listen}"),
            http,
            bell,
            requests,
            rounds,
            settings,
            logic,
            _folder: folder,
        }
    }

    async fn set_account(&self, account: &str, token: &str) {
        let terms = Account::new("KES@nairobi".parse().unwrap(), token);
        let outputs = vec![Output::Account(name(account), Some(terms.into()))];
        self.rounds.send(Round { outputs, replies: Vec::new() }).unwrap();
        tokio::task::yield_now().await;
    }

    fn client(&self, token: &str) -> Client {
        Client::new(&self.url, token).unwrap()
    }

    fn request(&self, verb: Verb, path: &str, token: &str) -> reqwest::RequestBuilder {
        self.http.request(verb, format!("{}{path}", self.url)).bearer_auth(token)
    }

    /// Waits until the engine has been given `count` payments.
    async fn orders(&self, count: usize) -> Vec<(Order, oneshot::Sender<Answer>)> {
        let mut orders = Vec::new();
        while orders.len() < count {
            self.bell.0.notified().await;
            orders.extend(
                self.requests
                    .take()
                    .into_iter()
                    .map(|(request, caller)| (order_of(request), caller.unwrap())),
            );
        }
        orders
    }
}

fn order_of(request: Request) -> Order {
    match request {
        Request::Pay { order, .. } => order,
        Request::PayPrepared { order, .. } => order.order().clone(),
        Request::Defaulted(request) | Request::By(_, request) | Request::Provided(_, request) => {
            order_of(*request)
        }
        other => panic!("expected a payment, got {other:?}"),
    }
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn swap(key: &str) -> NewPayment {
    NewPayment::new(key, "USD@york".parse().unwrap(), Amount::whole(5))
}

fn end((order, caller): (Order, oneshot::Sender<Answer>), state: PaymentState) {
    let (sent, delivered) = (order.amount, order.amount);
    let payment = Payment {
        reported: None,
        order,
        at: WallTime(0),
        state,
        minimum: None,
        in_doubt: Default::default(),
        written_off: Default::default(),
        sent,
        delivered,
        packets: 1,
        attempts: 1,
        hops: 1,
        failure: None,
        outside_asset: None,
        is_for_due: false,
        id: None,
        fee: Default::default(),
        attempt_log: Vec::new(),
        ended_at: None,
        status: None,
        cancelled: false,
        news: Default::default(),
        covered: false,
        taken_twice: None,
        arrival_seal: None,
        cost: None,
        unconfirmed: None,
        outcome: Default::default(),
        returned: None,
    };
    caller.send(Ok(Reply::Payment(Box::new(payment)))).unwrap();
}

/// Sends a request that must be refused, in the one error shape.
async fn refusal(request: reqwest::RequestBuilder) -> (StatusCode, Cause, String) {
    let response = request.send().await.unwrap();
    let status = response.status();
    let ApiError { error } = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    (status, error.code, error.message)
}
