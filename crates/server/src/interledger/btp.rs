//! BTP: ILP packets both ways over one WebSocket. Whatever is ready is read, handed over or written at once.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, bail};
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use futures_util::stream::{FuturesUnordered, SplitSink, SplitStream};
use futures_util::{FutureExt, SinkExt, StreamExt};
use tallow_engine::frame::BundleId;
use tallow_engine::{Refusal, Reply, Request};
use tallow_ilp::btp::{Call, Packet};
use tallow_ilp::{Answer, Code, Prepare, decode_answer, encode_answer, timestamp};
use tallow_money::Name;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, interval_at, timeout};
use utoipa_axum::routes;

use super::links::{Unsent, conclude};
use super::{Intake, answer_of, broadcast, reject, take_in, wall_ms};
use crate::api::{Api, ApiError, Cause, Customer, Path, Routes, Shared, most_connections};
use crate::{Labelled, Unavailable};

const LARGEST_MESSAGE: usize = 64 * 1024;
const READ_BUFFER: usize = 16 * 1024;
/// Beyond this the client's packets wait to be read, and packets for it get T02.
const MOST_UNWRITTEN: usize = 16_384;
const MESSAGES_AT_ONCE: usize = 1024;
const SLOWEST_AUTH: Duration = Duration::from_secs(5);
const SLOWEST_WRITE: Duration = Duration::from_secs(10);
/// A client that says nothing between one ping and the next is gone.
const PING_EVERY: Duration = Duration::from_secs(20);

pub fn routes() -> Routes {
    Routes::new().routes(routes!(btp))
}

pub struct Places(Arc<Semaphore>);

impl Default for Places {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(most_connections())))
    }
}

/// Open a BTP connection, whose first message carries the account's token
#[utoipa::path(get, path = "/v1/accounts/{account}/btp", responses((status = SWITCHING_PROTOCOLS)))]
async fn btp(
    State(api): Shared,
    Path(name): Path<Name>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, ApiError> {
    api.node.ready()?;
    let upgrade =
        upgrade.map_err(|_| ApiError::new(Cause::Unauthorized, "this route takes a BTP WebSocket"))?;
    let full = |_| ApiError::new(Cause::Busy, "the node has too many BTP connections");
    let place = api.links.btp.0.clone().try_acquire_owned().map_err(full)?;
    let upgrade = upgrade.read_buffer_size(READ_BUFFER).max_message_size(LARGEST_MESSAGE);
    Ok(upgrade.max_frame_size(LARGEST_MESSAGE).on_upgrade(async move |socket| {
        let Err(cause) = run(&api, name, socket).await;
        tracing::debug!(account = %name, "a BTP connection ended: {cause:#}");
        drop(place);
    }))
}

async fn run(api: &Arc<Api>, name: Name, mut socket: WebSocket) -> anyhow::Result<Infallible> {
    let client =
        timeout(SLOWEST_AUTH, authenticate(api, name, &mut socket)).await.context("no token came")??;
    let (outbox, unwritten) = mpsc::channel(MOST_UNWRITTEN);
    let session = Arc::new(Session { outbox, asked: Mutex::default() });
    api.links.with(name, |link| link.sessions.push(session.clone()));
    broadcast::greet(api, name);

    let (sink, source) = socket.split();
    let reader = Reader { api, client, session: &session, open: FuturesUnordered::new() };
    let ended = tokio::select! {
        ended = reader.run(source) => ended,
        ended = write(sink, unwritten) => ended,
    };

    api.links.with(name, |link| link.sessions.retain(|other| !Arc::ptr_eq(other, &session)));
    let gone = || Err(reject(api, Code::T01_PEER_UNREACHABLE, "the account's ILP client disconnected"));
    conclude(api, session.asked().bundles.drain().map(|(_, (id, _))| (id, gone())));
    ended
}

/// A refusal closes the socket too: after an Error alone, deployed clients wait for ever.
async fn authenticate(api: &Api, name: Name, socket: &mut WebSocket) -> anyhow::Result<Customer> {
    let first = loop {
        if let Message::Binary(bytes) = socket.next().await.context("the client left")?? {
            break bytes;
        }
    };
    let packet = Packet::decode(&first)?;
    let token = packet.auth_token().and_then(|token| str::from_utf8(token).ok());
    let Ok(client) = Customer::admit(api, name, token.unwrap_or("")) else {
        socket.send(error(packet.request, "the first message must carry this account's token")).await?;
        socket.close().await?;
        bail!("the token is wrong");
    };
    socket
        .send(message(&Packet { request: packet.request, call: Call::Response, entries: Vec::new() }))
        .await?;
    Ok(client)
}

async fn write(
    mut sink: SplitSink<WebSocket, Message>,
    mut unwritten: mpsc::Receiver<Message>,
) -> anyhow::Result<Infallible> {
    let mut burst = Vec::new();
    while unwritten.recv_many(&mut burst, MESSAGES_AT_ONCE).await > 0 {
        let mut burst = futures_util::stream::iter(burst.drain(..).map(Ok));
        timeout(SLOWEST_WRITE, sink.send_all(&mut burst)).await.context("the client is not reading")??;
    }
    bail!("the session is over")
}

fn message(packet: &Packet<'_>) -> Message {
    Message::binary(packet.encode())
}

fn error(request: u32, why: &str) -> Message {
    let now = timestamp::encode_variable(wall_ms());
    let call = Call::Error {
        code: *b"F00",
        name: b"NotAcceptedError",
        triggered_at: now.as_bytes(),
        data: why.as_bytes(),
    };
    message(&Packet { request, call, entries: Vec::new() })
}

/// One authenticated connection, as those who send on it see it.
pub struct Session {
    outbox: mpsc::Sender<Message>,
    asked: Mutex<Asked>,
}

#[derive(Default)]
struct Asked {
    last_request: u32,
    /// By request, with the packet's expiry.
    bundles: HashMap<u32, (BundleId, u64)>,
}

impl Session {
    pub fn send(&self, prepare: &Prepare, bundle: Option<BundleId>) -> Result<(), Unsent> {
        let room = self.outbox.try_reserve();
        let room = room.map_err(|_| (Code::T02_PEER_BUSY, "the account's ILP client is not keeping up"))?;
        let mut asked = self.asked();
        let request = asked.last_request.wrapping_add(1);
        asked.last_request = request;
        asked.bundles.extend(bundle.map(|id| (request, (id, prepare.expires_at_ms))));
        room.send(message(&Packet::ilp(request, Call::Message, &prepare.encode())));
        Ok(())
    }

    fn asked(&self) -> MutexGuard<'_, Asked> {
        self.asked.lock().expect("nothing panics while it holds a session")
    }
}

struct Reader<'a> {
    api: &'a Arc<Api>,
    client: Customer,
    session: &'a Session,
    /// The client's packets that the engine has, by request. The account's count bounds them.
    open: FuturesUnordered<Labelled<u32, Result<Reply, Refusal>>>,
}

impl Reader<'_> {
    async fn run(mut self, source: SplitStream<WebSocket>) -> anyhow::Result<Infallible> {
        let mut source = source.ready_chunks(MESSAGES_AT_ONCE);
        let mut pings = interval_at(Instant::now() + PING_EVERY, PING_EVERY);
        pings.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut heard = true;
        loop {
            tokio::select! {
                burst = source.next() => {
                    heard = true;
                    self.read(burst.context("the client left")?).await?;
                }
                Some(first) = self.open.next() => self.pass_replies(first).await?,
                _ = pings.tick() => {
                    anyhow::ensure!(std::mem::take(&mut heard), "the client fell silent");
                    let now = wall_ms();
                    self.session.asked().bundles.retain(|_, (_, expiry)| *expiry > now);
                    self.session.outbox.send(Message::Ping(Default::default())).await?;
                }
            }
        }
    }

    async fn read(&mut self, burst: Vec<Result<Message, axum::Error>>) -> anyhow::Result<()> {
        self.client.renew(self.api).map_err(|_| anyhow::anyhow!("the token was replaced"))?;
        // BTP never answers what it cannot read.
        let packets = burst.iter().filter_map(|message| match message {
            Ok(Message::Binary(bytes)) => Packet::decode(bytes).ok(),
            _ => None,
        });
        let (responses, requests): (Vec<_>, Vec<_>) =
            packets.partition(|packet| matches!(packet.call, Call::Response | Call::Error { .. }));
        // Answers go first: a Fulfill that is late upstream has already been paid for here.
        conclude(self.api, responses.iter().filter_map(|response| self.answer_in(response)));
        self.take_requests(requests).await?;
        burst.into_iter().try_for_each(|message| message.map(drop)).context("the WebSocket failed")
    }

    fn answer_in(&self, response: &Packet<'_>) -> Option<(BundleId, Answer)> {
        let (id, _) = self.session.asked().bundles.remove(&response.request)?;
        let packet = response.entry("ilp").filter(|_| response.call == Call::Response);
        let answer = packet.and_then(|packet| decode_answer(packet).ok());
        let refused =
            || Err(reject(self.api, Code::F00_BAD_REQUEST, "the account's ILP client took no packet"));
        Some((id, answer.unwrap_or_else(refused)))
    }

    async fn take_requests(&mut self, packets: Vec<Packet<'_>>) -> anyhow::Result<()> {
        let (mut numbers, mut forwards): (Vec<u32>, Vec<Request>) = Default::default();
        for packet in packets {
            let prepare = packet.entry("ilp").filter(|_| packet.call == Call::Message);
            match prepare.map(|prepare| take_in(self.api, &self.client, prepare)) {
                Some(Intake::Forward(prepare)) => {
                    numbers.push(packet.request);
                    forwards.push(Request::Send { account: self.client.name, prepare });
                }
                Some(Intake::Answered(answer)) => self.respond(packet.request, &answer).await?,
                None => self.session.outbox.send(error(packet.request, "only ILP packets are taken")).await?,
            }
        }
        match self.api.node.submit(forwards) {
            Ok(replies) => {
                self.open.extend(replies.into_iter().zip(numbers).map(|(reply, n)| reply.labelled(n)))
            }
            Err(why) => {
                for request in numbers {
                    self.respond(request, &answer_of(self.api, Err(why))).await?;
                }
            }
        }
        Ok(())
    }

    async fn pass_replies(
        &mut self,
        first: (u32, Result<Result<Reply, Refusal>, Unavailable>),
    ) -> anyhow::Result<()> {
        let mut ready = Some(first);
        while let Some((request, reply)) = ready {
            self.respond(request, &answer_of(self.api, reply)).await?;
            ready = self.open.next().now_or_never().flatten();
        }
        Ok(())
    }

    async fn respond(&self, request: u32, answer: &Answer) -> anyhow::Result<()> {
        let response = message(&Packet::ilp(request, Call::Response, &encode_answer(answer)));
        // Yielding here would split one round's answers over many writes.
        Ok(unconstrained(self.session.outbox.send(response)).await?)
    }
}
