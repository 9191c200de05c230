//! What the node's own HTTP requests have in common.

pub mod budget;
mod trust;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::ensure;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{ClientBuilder, Response, Url, redirect};
use tokio::sync::oneshot;

pub use self::trust::Trust;

const NOT_PUBLIC: &str = "its host is not on the public internet";
/// Common firewall rules turn away a request that has none.
const USER_AGENT: &str = concat!("tallow/", env!("CARGO_PKG_VERSION"));
/// Servers close an idle connection after as little as 2 s, and a request that crosses the close has no known outcome.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Its lookups count towards the [`budget`].
pub fn client_builder() -> ClientBuilder {
    client_builder_with(Trust::system()).dns_resolver(Names::Any)
}

/// Requests go only where they were told to: through no proxy, and after no redirect.
pub fn client_builder_with(trust: Trust) -> ClientBuilder {
    reqwest::Client::builder()
        .no_proxy()
        .redirect(redirect::Policy::none())
        .user_agent(USER_AGENT)
        .pool_idle_timeout(IDLE_TIMEOUT)
        .tls_backend_preconfigured(trust.into_config())
}

/// For URLs that someone other than the operator chooses, once they have passed [`check_public`].
pub fn public_client_builder() -> ClientBuilder {
    client_builder().dns_resolver(Names::Public)
}

/// A host that is given by name is checked when it is looked up, so that the answer cannot change in between.
pub fn check_public(url: &Url) -> anyhow::Result<()> {
    ensure!(url.scheme() == "https", "it must use https");
    let literal = url.host_str().and_then(|host| host.trim_matches(['[', ']']).parse().ok());
    ensure!(literal.is_none_or(is_public), NOT_PUBLIC);
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Names {
    Any,
    Public,
}

impl Resolve for Names {
    fn resolve(&self, name: Name) -> Resolving {
        let (allowed, (sender, answer)) = (*self, oneshot::channel());
        Box::pin(async move {
            budget::LOOKUPS.begin(name.as_str(), |found| _ = sender.send(found))?;
            let found = answer.await??;
            if allowed == Self::Public && !found.iter().copied().all(is_public) {
                return Err(NOT_PUBLIC.into());
            }
            Ok(Box::new(found.into_iter().map(|ip| SocketAddr::new(ip, 0))) as Addrs)
        })
    }
}

fn is_public(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(v4) => {
            let reserved = matches!(
                v4.octets(),
                [0 | 224.., ..] | [100, 64..=127, ..] | [192, 0, 0, _] | [198, 18 | 19, ..]
            );
            !(reserved || v4.is_private() || v4.is_loopback() || v4.is_link_local() || v4.is_documentation())
        }
        // Global unicast, less the ranges for documentation and for tunnels to an IPv4 address.
        IpAddr::V6(v6) => match v6.segments() {
            [0x2001, 0 | 0xdb8, ..] | [0x2002, ..] => false,
            // On a network that has only IPv6, this is how an IPv4 host is reached (RFC 6052).
            [0x64, 0xff9b, 0, 0, 0, 0, ..] => is_public(Ipv4Addr::from_bits(v6.to_bits() as u32).into()),
            [first, ..] => (0x2000..0x4000).contains(&first),
        },
    }
}

pub async fn read_up_to(mut response: Response, limit: usize) -> anyhow::Result<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(reqwest::Error::without_url)? {
        body.extend_from_slice(&chunk);
        ensure!(body.len() <= limit, "the response is over {limit} bytes");
    }
    Ok(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only the text is judged. Nothing is looked up or dialled.
    #[test]
    fn only_https_to_a_public_host_is_allowed() {
        let allowed = |host: &str| check_public(&format!("https://{host}/").parse().unwrap()).is_ok();
        for host in [
            "127.0.0.1",
            "0x7f.1",
            "10.0.0.1",
            "169.254.0.1",
            "100.64.0.1",
            "0.0.0.0",
            "[::1]",
            "[::ffff:10.0.0.1]",
            "[fd00::1]",
            "[64:ff9b::10.0.0.1]",
        ] {
            assert!(!allowed(host), "{host}");
        }
        assert!(["wallet.example", "11.0.0.1", "[2a00::1]", "[64:ff9b::11.0.0.1]"].into_iter().all(allowed));
        assert!(check_public(&"http://wallet.example".parse().unwrap()).is_err());
    }
}
