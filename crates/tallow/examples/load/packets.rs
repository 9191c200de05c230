//! Bare ILP packets of one unit and 64 data bytes. Each has a condition of its own.

use std::collections::HashMap;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use futures_util::{SinkExt, StreamExt, stream};
use tallow_ilp::btp::{Call, Packet};
use tallow_ilp::{Fulfill, Prepare, condition_of};
use tallow_server::config::random_bytes;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async_with_config};

use crate::{Load, Tally};

const EXPIRY_MS: u64 = 30_000;
const AT_ONCE: usize = 1024;

/// The preimage travels in the data, so the receiver needs no secret.
fn prepare(destination: &str, preimage: [u8; 32]) -> Vec<u8> {
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64);
    let (condition, data) = (condition_of(&preimage), preimage.repeat(2));
    Prepare { amount: 1, expires_at_ms: now_ms + EXPIRY_MS, condition, destination: destination.into(), data }
        .encode()
}

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

async fn connect(url: &str, token: &str) -> anyhow::Result<Socket> {
    let (mut socket, _) = connect_async_with_config(url, None, true).await?;
    socket.send(Message::binary(Packet::auth(0, token).encode())).await?;
    loop {
        if let Message::Binary(bytes) = socket.next().await.context("the server closed the connection")?? {
            ensure!(Packet::decode(&bytes)?.call == Call::Response, "the token was refused");
            return Ok(socket);
        }
    }
}

/// Writes `first`, and then what `react` makes of each packet, until that says to stop.
async fn converse(
    socket: Socket,
    first: Vec<Message>,
    mut react: impl FnMut(Packet<'_>, &mut Vec<Message>) -> bool,
) -> anyhow::Result<()> {
    let ((mut sink, source), (outbox, mut unwritten)) = (socket.split(), mpsc::unbounded_channel());
    outbox.send(first)?;
    let write = async {
        while let Some(burst) = unwritten.recv().await {
            sink.send_all(&mut stream::iter(burst).map(Ok)).await?;
        }
        anyhow::Ok(())
    };
    let read = async {
        let mut source = source.ready_chunks(AT_ONCE);
        loop {
            let mut replies = Vec::new();
            for message in source.next().await.context("the server closed the connection")? {
                if let Message::Binary(bytes) = message?
                    && !react(Packet::decode(&bytes)?, &mut replies)
                {
                    return Ok(());
                }
            }
            outbox.send(replies)?;
        }
    };
    tokio::select! {
        ended = write => ended,
        ended = read => ended,
    }
}

/// `url` is `ws://:token@host:port/path`.
pub async fn start_receiver(url: &str) -> anyhow::Result<()> {
    let (token, place) = url.trim_start_matches("ws://:").split_once('@').context("the URL has no token")?;
    let socket = connect(&format!("ws://{place}"), token).await?;
    tokio::spawn(converse(socket, Vec::new(), |packet, replies| {
        let prepare = packet.entry("ilp").and_then(|bytes| Prepare::decode(bytes).ok());
        if let Some(preimage) = prepare.and_then(|prepare| prepare.data.first_chunk().copied()) {
            let fulfill = Fulfill { preimage, data: Vec::new() }.encode();
            replies.push(Message::binary(Packet::ilp(packet.request, Call::Response, &fulfill).encode()));
        }
        true
    }));
    Ok(())
}

pub async fn over_btp(load: &Load) -> anyhow::Result<Tally> {
    let socket = connect(&load.url, &load.token).await?;
    let (end, mut tally, mut sent_at) = (load.end(), Tally::new(), HashMap::new());
    let (mut last_request, mut preimage) = (0u32, random_bytes::<32>());
    let mut next = |sent_at: &mut HashMap<u32, Instant>| {
        last_request += 1;
        preimage[..4].copy_from_slice(&last_request.to_le_bytes());
        sent_at.insert(last_request, Instant::now());
        Message::binary(Packet::ilp(last_request, Call::Message, &prepare(&load.to, preimage)).encode())
    };
    let first = (0..load.in_flight).map(|_| next(&mut sent_at)).collect();
    converse(socket, first, |packet, more| {
        if let Some(since) = sent_at.remove(&packet.request) {
            tally.count(since, packet.entry("ilp").is_some_and(|bytes| Fulfill::decode(bytes).is_ok()));
            more.extend((Instant::now() < end).then(|| next(&mut sent_at)));
        }
        !sent_at.is_empty()
    })
    .await?;
    Ok(tally)
}

pub async fn over_http(load: &Load) -> anyhow::Result<Tally> {
    let (client, Load { url, token, to, .. }) =
        (reqwest::Client::builder().no_proxy().build()?, load.clone());
    let url = reqwest::Url::parse(&url)?;
    load.repeat(move || {
        let response = client.post(url.clone()).bearer_auth(&token).body(prepare(&to, random_bytes())).send();
        async { Ok(Fulfill::decode(&response.await?.bytes().await?).is_ok()) }
    })
    .await
}
