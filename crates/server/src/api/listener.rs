//! Accepts HTTP connections, in the clear or over TLS, within limits.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::config::TlsConfig;

const MOST_CONNECTIONS: usize = 4096;
const CONNECTIONS_ON_OWN_THREAD: usize = 64;
const MOST_WORKERS: usize = 4;
const SLOWEST_HANDSHAKE: Duration = Duration::from_secs(10);
/// A connection that sends no whole request head for this long is closed.
const LONGEST_IDLE: Duration = Duration::from_secs(60);
const LONGEST_UNREAD_MS: u32 = 30_000;
const LARGEST_BUFFER: usize = 128 * 1024;
/// An accept fails when the process is out of files, and would fail again at once.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// For HTTP, and as many again for BTP. Strangers must not be able to use up the files that links and the
/// history need.
pub fn most_connections() -> usize {
    let files = getrlimit(Resource::Nofile).current.and_then(|files| usize::try_from(files).ok());
    files.map_or(MOST_CONNECTIONS, |files| (files / 4).min(MOST_CONNECTIONS))
}

pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
    workers: Option<Handle>,
}

impl Listener {
    pub fn new(socket: std::net::TcpListener, tls: Option<&TlsConfig>) -> anyhow::Result<Self> {
        socket.set_nonblocking(true)?;
        // The standard library leaves room for 128 to wait. Any more that come at once would lose a second each.
        rustix::net::listen(&socket, MOST_CONNECTIONS as i32)?;
        let address = socket.local_addr()?;
        if tls.is_none() && !address.ip().is_loopback() {
            tracing::warn!(%address, "the API is open to the network without TLS, so tokens travel in the clear");
        }
        Ok(Self {
            socket: TcpListener::from_std(socket)?,
            tls: tls.map(acceptor).transpose()?,
            workers: None,
        })
    }

    pub async fn serve(mut self, router: Router) -> Infallible {
        let most = most_connections();
        let places = Arc::new(Semaphore::new(most));
        loop {
            let accepted = self.socket.accept().await.and_then(|(stream, _)| stream.into_std());
            match (accepted, places.clone().try_acquire_owned()) {
                (Ok(stream), Ok(place)) => {
                    let connection = connect(stream, self.tls.clone(), router.clone());
                    self.runtime_for(most - places.available_permits()).spawn(async move {
                        if let Err(error) = connection.await {
                            tracing::debug!(%error, "an API connection ended");
                        }
                        drop(place);
                    });
                }
                (Ok(_), Err(_)) => {
                    tracing::debug!("the API has {most} connections, and closed a new one")
                }
                (Err(error), _) => {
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

fn start_workers() -> Handle {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_WORKERS);
    match Builder::new_multi_thread().worker_threads(threads).thread_name("api").enable_all().build() {
        // They last as long as the process.
        Ok(workers) => Box::leak(Box::new(workers)).handle().clone(),
        Err(error) => {
            tracing::warn!(%error, "the API cannot start more threads");
            Handle::current()
        }
    }
}

fn acceptor(TlsConfig { certificate, key }: &TlsConfig) -> anyhow::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(certificate)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read the API's certificate from {}", certificate.display()))?;
    let key = PrivateKeyDer::from_pem_file(key)
        .with_context(|| format!("cannot read the API's key from {}", key.display()))?;
    let config = ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key);
    Ok(Arc::new(config.context("the API's certificate and key do not fit together")?).into())
}

async fn connect(
    stream: std::net::TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
) -> anyhow::Result<()> {
    let stream = TcpStream::from_std(stream)?;
    stream.set_nodelay(true)?;
    // A batch may stay open for days, so only the kernel can tell that its client has gone or stopped reading.
    sockopt::set_socket_keepalive(&stream, true)?;
    #[cfg(target_os = "linux")]
    sockopt::set_tcp_user_timeout(&stream, LONGEST_UNREAD_MS)?;
    match tls {
        Some(tls) => speak_http(timeout(SLOWEST_HANDSHAKE, tls.accept(stream)).await??, router).await,
        None => speak_http(stream, router).await,
    }
}

async fn speak_http(
    io: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
) -> anyhow::Result<()> {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(LONGEST_IDLE).max_buf_size(LARGEST_BUFFER);
    // Most responses are small, and copying the body behind the head costs less than a vectored write.
    http.writev(false);
    Ok(http.serve_connection(TokioIo::new(io), TowerToHyperService::new(router)).with_upgrades().await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_burst_of_connections_waits_to_be_accepted() {
        let listener = Listener::new(std::net::TcpListener::bind("127.0.0.1:0").unwrap(), None).unwrap();
        let address = listener.socket.local_addr().unwrap();
        // Nothing accepts, so one that finds no room never connects.
        for _ in 0..512 {
            std::net::TcpStream::connect_timeout(&address, SLOWEST_HANDSHAKE).unwrap();
        }
    }
}
