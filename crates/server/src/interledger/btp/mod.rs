//! BTP (RFC 23): ILP packets both ways over one WebSocket. Whatever is ready is read, handed over or written at once.
//!
//! A request outlives its connection. A client that reconnects can answer it, or be answered, on the new one.

mod link;
mod meter;

use std::collections::{HashSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code};
use axum::response::Response;
use futures_util::stream::{FuturesUnordered, SplitSink, SplitStream};
use futures_util::{FutureExt, SinkExt, StreamExt};
use tallow_engine::frame::BundleId;
use tallow_engine::{Account, Refusal, Reply, Request};
use tallow_ilp::btp::{Call, Packet};
use tallow_ilp::{Answer, Code, Fulfill, Reject, decode_answer, encode_answer, timestamp};
use tallow_money::Name;
use tallow_wire::TokenHash;
use tokio::sync::{Notify, mpsc};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, interval_at, timeout};

pub(super) use self::link::Link;
use self::link::{Connection, LateResponse, MAX_RESPONSE_AGE};
use self::meter::Meter;
use super::{Intake, Links, broadcast};
use crate::clock::wall_time;
use crate::handle::Party;
use crate::{Labelled, Unavailable};

const MAX_MESSAGE_BYTES: usize = 64 * 1024;
const READ_BUFFER: usize = 16 * 1024;
/// Beyond this the client's packets wait to be read, and packets for it get T02.
const MAX_UNWRITTEN: usize = 16_384;
const MESSAGES_AT_ONCE: usize = 1024;
const AUTH_TIMEOUT: Duration = Duration::from_secs(5);
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that says nothing between one ping and the next is gone.
const PING_EVERY: Duration = Duration::from_secs(20);
/// Once the account has a newer connection, one that takes longer to answer a ping may be dead.
const CHECK_EVERY: Duration = Duration::from_millis(500);
/// What such a ping carries.
const CHECK: &[u8] = b"check";

/// A BTP error's code and name.
type ErrorKind = ([u8; 3], &'static [u8]);
const NOT_ACCEPTED: ErrorKind = (*b"F00", b"NotAcceptedError");

/// A connection's room at the listener, which is freed by dropping it.
pub trait Slot: Send + Sync + 'static {
    fn claim(&self, account: Name);

    /// Ends when the connection must close.
    fn evicted(&self) -> impl Future<Output = anyhow::Error> + Send;
}

pub fn accept(links: Arc<Links>, name: Name, upgrade: WebSocketUpgrade, slot: impl Slot) -> Response {
    let upgrade = upgrade.read_buffer_size(READ_BUFFER).max_message_size(MAX_MESSAGE_BYTES);
    upgrade.max_frame_size(MAX_MESSAGE_BYTES).on_upgrade(async move |socket| {
        let Err(cause) = run(&links, name, socket, slot).await;
        tracing::debug!(account = %name, "a BTP connection ended: {cause:#}");
    })
}

async fn run(
    links: &Arc<Links>,
    name: Name,
    mut socket: WebSocket,
    slot: impl Slot,
) -> anyhow::Result<Infallible> {
    let (request, token) = tokio::select! {
        accepted = authenticate(links, name, &mut socket) => accepted?,
        evicted = slot.evicted() => return Err(evicted),
    };
    slot.claim(name);
    let (outbox, mut unwritten) = mpsc::channel(MAX_UNWRITTEN);
    // It is written only once packets can reach the client.
    outbox.try_send(message(&Packet { request, call: Call::Response, entries: Vec::new() }))?;
    let connection = Arc::new(Connection {
        outbox,
        opened_at: Instant::now(),
        has_late_responses: Notify::new(),
        is_dismissed: Notify::new(),
    });
    let (meter, kept) = links.with(name, |link| {
        link.btp.connect(connection.clone());
        (link.btp.unwritten.clone(), link.btp.kept.clone())
    });
    broadcast::greet(links, name);

    let (sink, source) = socket.split();
    let mut reader = Reader {
        links,
        name,
        token,
        connection: &connection,
        open: FuturesUnordered::new(),
        unconfirmed: VecDeque::new(),
        answered: HashSet::new(),
        checking: None,
        offered: 0,
        waiting: VecDeque::new(),
        meter,
        kept,
    };
    let ended = tokio::select! {
        ended = reader.run(source) => ended,
        ended = write(sink, &mut unwritten) => ended,
        evicted = slot.evicted() => Err(evicted),
        () = connection.is_dismissed.notified() => Err(anyhow!("the token was replaced")),
    };
    // The listener may be waiting for it, and the packets below can take until they expire.
    drop(slot);

    links.with(name, |link| link.btp.disconnect(&connection));
    while let Ok(message) = unwritten.try_recv() {
        reader.take_back(message);
    }
    std::mem::take(&mut reader.waiting).into_iter().for_each(|message| reader.take_back(message));
    reader.hand_on_unconfirmed();
    while let Some((request, reply)) = reader.open.next().await {
        if let Ok(answer) = links.answer_of(reply) {
            reader.respond_later(reader.late(
                request,
                response(&reader.kept, request, &answer),
                answer.is_ok(),
            ));
        }
    }
    let links = links.clone();
    tokio::spawn(async move {
        tokio::time::sleep(MAX_RESPONSE_AGE).await;
        links.with(name, |link| link.btp.drop_stale_responses());
    });
    ended
}

/// Gives the first request's id and its token. A refusal closes the socket too: after an Error alone, deployed
/// clients wait for ever.
async fn authenticate(links: &Links, name: Name, socket: &mut WebSocket) -> anyhow::Result<(u32, TokenHash)> {
    let first = timeout(AUTH_TIMEOUT, async {
        loop {
            if let Message::Binary(bytes) = socket.next().await.context("the client left")??
                && let Ok(packet) = Packet::decode(&bytes)
            {
                let token = packet.auth_token().and_then(|token| str::from_utf8(token).ok());
                return anyhow::Ok((
                    packet.request,
                    token.filter(|token| !token.is_empty()).map(TokenHash::of),
                ));
            }
        }
    });
    let (request, token) = first.await.unwrap_or(Ok((0, None)))?;
    if let Some(token) = token.filter(|token| links.directory.unlock(name, token).is_some()) {
        return Ok((request, token));
    }
    let why = "the first message must carry this account's token, within 5 s";
    socket.send(error(request, NOT_ACCEPTED, why)).await?;
    socket.close().await?;
    bail!(why)
}

async fn write(
    mut sink: SplitSink<WebSocket, Message>,
    unwritten: &mut mpsc::Receiver<Message>,
) -> anyhow::Result<Infallible> {
    let mut burst = Vec::new();
    while unwritten.recv_many(&mut burst, MESSAGES_AT_ONCE).await > 0 {
        let mut burst = futures_util::stream::iter(burst.drain(..).map(Ok));
        timeout(WRITE_TIMEOUT, sink.send_all(&mut burst)).await.context("the client is not reading")??;
    }
    bail!("the connection is over")
}

fn message(packet: &Packet<'_>) -> Message {
    Message::binary(packet.encode())
}

fn answer_in(response: &Packet<'_>) -> Option<Answer> {
    let answer = decode_answer(response.entry("ilp")?).ok()?;
    // A preimage proves itself, wherever it stands.
    (answer.is_ok() || response.call == Call::Response && response.ilp_packet().is_some()).then_some(answer)
}

/// What says whether money moved always goes.
fn response(meter: &Meter, request: u32, answer: &Answer) -> Message {
    let encoded = match answer {
        Ok(fulfill) if meter.is_spent() => {
            encode_answer(&Ok(Fulfill { data: Default::default(), ..*fulfill }))
        }
        Err(reject) if meter.is_spent() => encode_answer(&Err(Reject::new(reject.code, "", ""))),
        whole => encode_answer(whole),
    };
    meter.message(&Packet::ilp(request, Call::Response, &encoded))
}

fn error(request: u32, (code, name): ErrorKind, why: &str) -> Message {
    let now = timestamp::encode_variable(wall_time().0);
    let call = Call::Error { code, name, triggered_at: now.as_bytes(), data: why.as_bytes() };
    message(&Packet { request, call, entries: Vec::new() })
}

struct Reader<'a> {
    links: &'a Links,
    name: Name,
    token: TokenHash,
    connection: &'a Connection,
    /// The client's packets that the engine has, by request. The account's count bounds them.
    open: FuturesUnordered<Labelled<u32, Result<Reply, Refusal>>>,
    /// Fulfills that were written, oldest first. A connection can die unnoticed, and the client has paid for them.
    unconfirmed: VecDeque<LateResponse>,
    /// Their requests, and some that have since been confirmed.
    answered: HashSet<u32>,
    /// When the ping left whose pong confirms those before it.
    checking: Option<Instant>,
    /// How many responses the account had kept when this connection last looked.
    offered: u64,
    /// For room in the outbox.
    waiting: VecDeque<Message>,
    meter: Meter,
    kept: Meter,
}

impl Reader<'_> {
    async fn run(&mut self, source: SplitStream<WebSocket>) -> anyhow::Result<Infallible> {
        let mut source = source.ready_chunks(MESSAGES_AT_ONCE);
        let mut pings = interval_at(Instant::now() + PING_EVERY, PING_EVERY);
        pings.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut checks = interval_at(Instant::now() + CHECK_EVERY, CHECK_EVERY);
        checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut heard = true;
        loop {
            tokio::select! {
                burst = source.next() => {
                    heard = true;
                    let burst = burst.unwrap_or_else(|| vec![Err(axum::Error::new("the client left"))]);
                    burst.iter().for_each(|message| self.confirm(message));
                    self.read(burst).await?;
                }
                Some(first) = self.open.next() => {
                    self.take_replies(first);
                    self.flush().await?;
                }
                () = self.connection.has_late_responses.notified() => self.pass_late_responses().await?,
                _ = checks.tick(), if !self.unconfirmed.is_empty() => self.check().await?,
                _ = pings.tick() => {
                    anyhow::ensure!(std::mem::take(&mut heard), "the client fell silent");
                    self.write(Message::Ping(Default::default())).await?;
                }
            }
        }
    }

    /// A client that has opened another connection, and does not answer on this one, gets its Fulfills there too.
    async fn check(&mut self) -> anyhow::Result<()> {
        self.unconfirmed.retain(|written| written.ready_at.elapsed() < MAX_RESPONSE_AGE);
        self.answered = self.unconfirmed.iter().map(|written| written.request).collect();
        if !self.links.with(self.name, |link| link.btp.has_newer(self.connection)) {
            return Ok(());
        }
        if self.checking.is_some() {
            self.hand_on_unconfirmed();
            return Ok(());
        }
        self.checking = Some(Instant::now());
        self.write(Message::Ping(CHECK.into())).await
    }

    fn confirm(&mut self, message: &Result<Message, axum::Error>) {
        match message {
            Ok(Message::Pong(data)) if data == CHECK => {
                let pinged_at = self.checking.take();
                self.unconfirmed.retain(|written| Some(written.ready_at) > pinged_at);
            }
            // A client that leaves of its own accord may begin its ids afresh, and take old answers for new ones.
            // Any other end is a break: a proxy whose client has gone closes without a word, or with another code.
            Ok(Message::Close(None | Some(CloseFrame { code: close_code::NORMAL, .. }))) => {
                self.unconfirmed.clear()
            }
            _ => {}
        }
    }

    fn hand_on_unconfirmed(&mut self) {
        self.links.with(self.name, |link| self.unconfirmed.drain(..).for_each(|late| link.btp.keep(late)));
    }

    fn account(&self) -> anyhow::Result<Arc<Account>> {
        self.links.directory.unlock(self.name, &self.token).context("the token was replaced")
    }

    async fn read(&mut self, burst: Vec<Result<Message, axum::Error>>) -> anyhow::Result<()> {
        let account = self.account()?;
        // BTP never answers what it cannot read.
        let packets = burst.iter().filter_map(|message| match message {
            Ok(Message::Binary(bytes)) => Packet::decode(bytes).ok(),
            _ => None,
        });
        let (responses, requests): (Vec<_>, Vec<_>) =
            packets.partition(|packet| matches!(packet.call, Call::Response | Call::Error { .. }));
        // Answers go first: a Fulfill that is late upstream has already been paid for here.
        let bundles: Vec<_> = self.links.with(self.name, |link| {
            responses.iter().map(|packet| (link.btp.open.remove(&packet.request), packet)).collect()
        });
        let answers = bundles.iter().filter_map(|(id, response)| Some(self.conclusion((*id)?, response)));
        self.links.node.insist(Party::Account(self.name), answers);
        let late = bundles.iter().filter(|(id, _)| id.is_none()).filter_map(|(_, response)| {
            Some(Request::LateFulfill { account: self.name, fulfill: answer_in(response)?.ok()? })
        });
        let late: Vec<_> = late.collect();
        if !late.is_empty() {
            // BTP has no answer to a response.
            self.links.node.submit(late).ok();
        }
        self.take_requests(&account, requests).await?;
        burst.into_iter().try_for_each(|message| message.map(drop)).context("the WebSocket failed")
    }

    /// A client whose handler throws sends a BTP Error, though it may have taken the money by then.
    fn conclusion(&self, id: BundleId, response: &Packet<'_>) -> Request {
        match answer_in(response) {
            Some(answer) => Request::Answer { id, answer },
            None => self.links.broken_answer(id, Code::T00_INTERNAL_ERROR),
        }
    }

    async fn take_requests(&mut self, account: &Account, packets: Vec<Packet<'_>>) -> anyhow::Result<()> {
        let (mut numbers, mut forwards): (Vec<u32>, Vec<Request>) = Default::default();
        for packet in packets {
            // A client that uses an id again has had its answer.
            if self.answered.remove(&packet.request) {
                self.unconfirmed.retain(|written| written.request != packet.request);
            }
            let prepare = packet.ilp_packet().filter(|_| packet.call == Call::Message);
            match prepare.map(|prepare| self.links.take_in(self.name, account, prepare)) {
                Some(Intake::Forward(_)) if self.meter.is_spent() => {
                    let unread = Err(self.links.reject(Code::T05_RATE_LIMITED, "too much waits to be read"));
                    self.write(response(&self.meter, packet.request, &unread)).await?;
                }
                Some(Intake::Forward(prepare)) => {
                    numbers.push(packet.request);
                    forwards.push(Request::Send { account: self.name, prepare });
                }
                Some(Intake::Answered(answer)) => {
                    self.write(response(&self.meter, packet.request, &answer)).await?
                }
                None => {
                    let why =
                        "only a Message whose first sub-protocol is ilp is taken, and no name may repeat";
                    self.write(error(packet.request, NOT_ACCEPTED, why)).await?;
                }
            }
        }
        match self.links.node.submit(forwards) {
            Ok(replies) => {
                self.open.extend(replies.into_iter().zip(numbers).map(|(reply, n)| reply.labelled(n)))
            }
            Err(why) => {
                for request in numbers {
                    let untaken = Err(self.links.reject(Code::T03_CONNECTOR_BUSY, why));
                    self.write(response(&self.meter, request, &untaken)).await?;
                }
            }
        }
        Ok(())
    }

    fn take_replies(&mut self, first: (u32, Result<Result<Reply, Refusal>, Unavailable>)) {
        let mut ready = Some(first);
        while let Some((request, reply)) = ready {
            ready = self.open.next().now_or_never().flatten();
            let Ok(answer) = self.links.answer_of(reply) else { continue };
            if answer.is_ok() {
                if self.unconfirmed.len() == MAX_UNWRITTEN || self.kept.is_overrun() {
                    self.unconfirmed.pop_front();
                }
                self.answered.insert(request);
                self.unconfirmed.push_back(self.late(request, response(&self.kept, request, &answer), true));
            }
            self.waiting.push_back(response(&self.meter, request, &answer));
        }
    }

    async fn pass_late_responses(&mut self) -> anyhow::Result<()> {
        self.account()?;
        let mut responses =
            self.links.with(self.name, |link| link.btp.late_responses(self.connection, &mut self.offered));
        // A client that uses an id again has forgotten its first request, so the latest goes.
        responses.sort_by_key(|late| std::cmp::Reverse((late.after, late.ready_at)));
        let mut done: HashSet<_> = self.open.iter().map(Labelled::label).collect();
        for late in responses.into_iter().filter(|late| done.insert(late.request)) {
            self.write(late.message).await?;
        }
        Ok(())
    }

    async fn write(&mut self, message: Message) -> anyhow::Result<()> {
        self.waiting.push_back(message);
        self.flush().await
    }

    /// Replies are taken meanwhile, since they are metered only from then on.
    async fn flush(&mut self) -> anyhow::Result<()> {
        let outbox = &self.connection.outbox;
        while !self.waiting.is_empty() {
            anyhow::ensure!(!self.meter.is_overrun(), "the account's clients are not reading");
            tokio::select! {
                biased;
                // Yielding here would split one round's answers over many writes.
                room = unconstrained(outbox.reserve()) => room?.send(self.waiting.pop_front().expect("one waits")),
                Some(first) = self.open.next() => self.take_replies(first),
            }
        }
        Ok(())
    }

    /// For what the connection ended without writing. A Prepare that never left need not wait for its expiry.
    fn take_back(&self, message: Message) {
        let Message::Binary(bytes) = &message else { return };
        let Ok(Packet { request, call, .. }) = Packet::decode(bytes) else { return };
        if call != Call::Message {
            // If it is a Fulfill, that is kept besides.
            return self.respond_later(self.late(request, message.clone(), false));
        }
        let bundle = self.links.with(self.name, |link| link.btp.open.remove(&request));
        let gone = self.links.reject(Code::T01_PEER_UNREACHABLE, "the account's ILP client disconnected");
        self.links.conclude(self.name, bundle.map(|id| (id, Err(gone))));
    }

    fn respond_later(&self, response: LateResponse) {
        self.links.with(self.name, |link| link.btp.keep(response));
    }

    fn late(&self, request: u32, message: Message, is_lasting: bool) -> LateResponse {
        LateResponse {
            request,
            message,
            after: self.connection.opened_at,
            ready_at: Instant::now(),
            is_lasting,
        }
    }
}
