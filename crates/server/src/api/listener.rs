//! Accepts HTTP connections, in the clear or over TLS, within limits.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt;
use tallow_net::FileLimit;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::places::{Place, Places};
use super::{ApiSettings, keys};
use crate::inline::{Host, Socket, Task};

/// HTTP and BTP together.
const MAX_CONNECTIONS: usize = 8192;
const CONNECTIONS_ON_OWN_THREAD: usize = 64;
const MAX_WORKERS: usize = 4;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that sends no whole request head for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Firewalls forget a connection that is silent for a few minutes, and the kernel would wait for two hours.
const KEEP_ALIVE: Duration = Duration::from_secs(60);
const UNREAD_TIMEOUT_MS: u32 = 30_000;
/// Each way, and so of a request's head. Strangers may fill it on every connection.
const MAX_BUFFER: usize = 32 * 1024;
/// An accept fails when the process is out of files, and would fail again at once.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

pub struct Listener {
    socket: TcpListener,
    settings: watch::Receiver<ApiSettings>,
    workers: Option<Handle>,
    inline: Option<Arc<Host>>,
}

pub fn listen(address: SocketAddr) -> anyhow::Result<std::net::TcpListener> {
    // With less room to wait, each of a burst of callers would lose a second.
    tallow_net::listen(address, MAX_CONNECTIONS as i32).with_context(|| format!("cannot listen on {address}"))
}

impl Listener {
    /// The socket comes from [`listen`].
    pub fn new(
        socket: std::net::TcpListener,
        settings: watch::Receiver<ApiSettings>,
    ) -> anyhow::Result<Self> {
        Ok(Self { socket: TcpListener::from_std(socket)?, settings, workers: None, inline: None })
    }

    pub fn with_inline(self, host: Arc<Host>) -> Self {
        Self { inline: Some(host), ..self }
    }

    pub async fn serve(mut self, router: Router) -> Infallible {
        let files = FileLimit::of_process();
        // The other half is for links, the disk, and the requests that the node makes itself.
        let places = Places::new(files.share(2, MAX_CONNECTIONS));
        let mut has_warned = false;
        loop {
            let accepted = self.socket.accept().await;
            match accepted.and_then(|(stream, from)| Ok((stream.into_std()?, from))) {
                Ok((stream, from)) if files.allows_caller(&stream) => {
                    let place = Arc::new(places.take(from.ip().into()).await);
                    let (tls, router, held) =
                        (self.settings.borrow().tls.clone(), router.clone(), place.clone());
                    let connection = Task::run(self.inline.clone(), async move |task| {
                        connect(stream, tls, router, held, task).await.unwrap_or_else(note_end);
                    });
                    self.runtime_for(places.taken()).spawn(async move {
                        tokio::select! {
                            () = connection => {}
                            evicted = place.evicted() => note_end(evicted),
                        }
                    });
                }
                Ok(_) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(
                            "the API is closing connections, too near the limit on open files: raise it"
                        );
                    }
                    // The next caller gets the file that this frees.
                    places.evict();
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "the API cannot accept a connection");
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        }
    }

    /// A node with few clients has no thread for them but this one, which is also the cheapest way to serve them.
    fn runtime_for(&mut self, connections: usize) -> Handle {
        if connections <= CONNECTIONS_ON_OWN_THREAD {
            return Handle::current();
        }
        self.workers.get_or_insert_with(start_workers).clone()
    }
}

fn note_end(error: anyhow::Error) {
    tracing::debug!(%error, "an API connection ended");
}

fn start_workers() -> Handle {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_WORKERS);
    match Builder::new_multi_thread().worker_threads(threads).thread_name("api").enable_all().build() {
        // They last as long as the process.
        Ok(workers) => Box::leak(Box::new(workers)).handle().clone(),
        Err(error) => {
            tracing::warn!(%error, "the API cannot start more threads");
            Handle::current()
        }
    }
}

async fn connect(
    stream: std::net::TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    place: Arc<Place>,
    task: Arc<Task>,
) -> anyhow::Result<()> {
    let stream = TcpStream::from_std(stream)?;
    stream.set_nodelay(true)?;
    // A batch may stay open for days, so only the kernel can tell that its client has gone or stopped reading.
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, KEEP_ALIVE)?;
    #[cfg(target_os = "linux")]
    sockopt::set_tcp_user_timeout(&stream, UNREAD_TIMEOUT_MS)?;
    let stream = Socket::new(stream, task.clone());
    match tls {
        Some(tls) => {
            speak_http(timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await??, router, place, task).await
        }
        None => speak_http(stream, router, place, task).await,
    }
}

async fn speak_http(
    io: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    place: Arc<Place>,
    task: Arc<Task>,
) -> anyhow::Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<Incoming>| {
        if let Some(uri) = keys::move_to_path(request.uri()) {
            *request.uri_mut() = uri;
        }
        request.extensions_mut().insert(place.clone());
        request.extensions_mut().insert(task.clone());
        router.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_BUFFER);
    // Most responses are small, and copying the body behind the head costs less than a vectored write.
    http.writev(false);
    Ok(http.serve_connection(TokioIo::new(io), service).with_upgrades().await?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{ApiConfig, Token};

    #[tokio::test]
    async fn a_burst_of_connections_waits_to_be_accepted() {
        let socket = listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = socket.local_addr().unwrap();
        let settings = ApiSettings::load(ApiConfig::new(address, Token::random())).unwrap();
        let _listener = Listener::new(socket, watch::channel(settings).1).unwrap();
        // Nothing accepts, so one that finds no room never connects.
        for _ in 0..512 {
            std::net::TcpStream::connect_timeout(&address, HANDSHAKE_TIMEOUT).unwrap();
        }
    }
}
