//! Batches that move to the logic's thread. Each test does the logic's rounds by hand.

use std::time::Duration;

use tallow_net::Transport;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::*;

const HEAD: &str = "POST /v1/accounts/amina/batches HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked";
const TICK: Duration = Duration::from_millis(1);

impl Rig {
    fn is_serving_inline(&self) -> bool {
        self.logic.as_ref().unwrap().1.has_connections()
    }

    /// Pays all that has come.
    async fn round(&mut self) {
        sleep(TICK).await;
        let (sockets, inline) = self.logic.as_mut().unwrap();
        sockets.wait(Some(Duration::ZERO)).unwrap();
        inline.read();
        inline.write(|| {
            for (request, caller) in self.requests.take() {
                let (order, caller) = (order_of(request), caller.unwrap());
                if !caller.is_closed() {
                    end((order, caller), PaymentState::Complete);
                }
            }
        });
    }

    async fn rounds_until<T>(&mut self, work: impl Future<Output = T>) -> T {
        tokio::select! {
            done = work => done,
            () = async { loop { self.round().await } } => unreachable!(),
        }
    }

    async fn inline_batch(&mut self) -> TcpStream {
        let mut socket = TcpStream::connect(self.url.trim_start_matches("http://")).await.unwrap();
        socket.set_nodelay(true).unwrap();
        socket
            .write_all(format!("{HEAD}\r\nAuthorization: Bearer {AMINA}\r\n\r\n").as_bytes())
            .await
            .unwrap();
        while !self.is_serving_inline() {
            send(&mut socket, &line("warming")).await;
            self.rounds_until(read_until(&mut socket, "warming")).await;
        }
        socket
    }
}

fn line(key: &str) -> String {
    serde_json::to_string(&swap(key)).unwrap() + "\n"
}

fn chunk(text: &str) -> String {
    format!("{:x}\r\n{text}\r\n", text.len())
}

async fn send(socket: &mut TcpStream, text: &str) {
    socket.write_all(chunk(text).as_bytes()).await.unwrap();
}

async fn read_until(socket: &mut TcpStream, wanted: &str) -> String {
    let mut text = Vec::new();
    while !String::from_utf8_lossy(&text).contains(wanted) {
        assert_ne!(socket.read_buf(&mut text).await.unwrap(), 0, "the connection ended");
    }
    String::from_utf8(text).unwrap()
}

#[tokio::test]
async fn a_trickle_is_read_and_answered_in_the_logics_round() {
    let mut rig = Rig::with_logic(None).open().await;
    let mut socket = rig.inline_batch().await;
    send(&mut socket, &line("rent")).await;
    assert!(timeout(50 * TICK, read_until(&mut socket, "rent")).await.is_err());
    assert!(rig.requests.take().is_empty(), "the API's thread read it");

    // Nothing is awaited, so the API's thread has no part in this.
    let (sockets, inline) = rig.logic.as_mut().unwrap();
    sockets.wait(None).unwrap();
    inline.read();
    let Ok([(request, Some(caller))]) = <[_; 1]>::try_from(rig.requests.take()) else {
        panic!("expected one payment");
    };
    inline.write(|| end((order_of(request), caller), PaymentState::Complete));
    read_until(&mut socket, "rent").await;
}

#[tokio::test]
async fn lines_that_came_one_by_one_during_a_long_round_need_no_further_round() {
    let mut rig = Rig::with_logic(None).open().await;
    let mut socket = rig.inline_batch().await;
    let chunks = String::from_iter((0..60).map(|number| chunk(&line(&number.to_string()))));
    socket.write_all(chunks.as_bytes()).await.unwrap();
    let (sockets, inline) = rig.logic.as_mut().unwrap();
    sockets.wait(None).unwrap();
    inline.read();
    let mut requests = Vec::new();
    let all_have_come = async {
        while requests.len() < 60 {
            requests.extend(rig.requests.take());
            sleep(TICK).await;
        }
    };
    assert!(timeout(Duration::from_secs(30), all_have_come).await.is_ok(), "only {}", requests.len());
}

#[tokio::test]
async fn a_flood_goes_back_to_the_apis_thread_and_loses_no_line() {
    const LINES: usize = 5_000;
    let mut rig = Rig::with_logic(None).open().await;
    let mut socket = rig.inline_batch().await;
    send(&mut socket, &"x\n".repeat(LINES)).await;
    while rig.is_serving_inline() {
        rig.round().await;
    }
    send(&mut socket, &line("last")).await;
    let outcomes = rig.rounds_until(read_until(&mut socket, "last")).await;
    assert_eq!(outcomes.matches("\"error\"").count(), LINES);
}

#[tokio::test]
async fn the_request_after_a_batch_needs_no_round() {
    let mut rig = Rig::with_logic(None).open().await;
    let mut socket = rig.inline_batch().await;
    send(&mut socket, "").await;
    rig.rounds_until(read_until(&mut socket, "\r\n0\r\n\r\n")).await;
    socket.write_all(b"GET /health HTTP/1.1\r\nHost: node\r\n\r\n").await.unwrap();
    read_until(&mut socket, "HTTP/1.1 204").await;
}

#[tokio::test]
async fn a_client_that_hangs_up_is_forgotten() {
    let mut rig = Rig::with_logic(None).open().await;
    let mut socket = rig.inline_batch().await;
    send(&mut socket, &line("last")).await;
    drop(socket);
    while rig.is_serving_inline() {
        rig.round().await;
    }
}

#[tokio::test]
async fn a_batch_stops_paying_once_its_token_is_replaced() {
    let mut rig = Rig::with_logic(None).open().await;
    let mut socket = rig.inline_batch().await;
    rig.set_account("amina", "a-new-token").await;
    send(&mut socket, &line("stolen")).await;
    assert!(!rig.rounds_until(read_until(&mut socket, "unauthorized")).await.contains("stolen"));
}

#[tokio::test]
async fn a_batch_is_told_when_the_logic_stops() {
    let mut rig = Rig::with_logic(None).open().await;
    let mut socket = rig.inline_batch().await;
    let Rig { logic, requests, settings: _settings, rounds: _rounds, .. } = rig;
    drop((logic, requests));
    send(&mut socket, &line("late")).await;
    read_until(&mut socket, "unavailable").await;
}
