//! What the node's own HTTP requests have in common.

use std::net::{IpAddr, SocketAddr};

use anyhow::ensure;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{ClientBuilder, Response, Url, redirect};

const NOT_PUBLIC: &str = "its host is not on the public internet";

/// Requests go only where they were told to: through no proxy, and after no redirect.
pub fn client_builder() -> ClientBuilder {
    reqwest::Client::builder().no_proxy().redirect(redirect::Policy::none())
}

/// For URLs that someone other than the operator chooses, once they have passed [`check_public`].
pub fn public_client_builder() -> ClientBuilder {
    client_builder().dns_resolver(PublicNames)
}

/// A host that is given by name is checked when it is looked up, so that the answer cannot change in between.
pub fn check_public(url: &Url) -> anyhow::Result<()> {
    ensure!(url.scheme() == "https", "it must use https");
    let literal = url.host_str().and_then(|host| host.trim_matches(['[', ']']).parse().ok());
    ensure!(literal.is_none_or(is_public), NOT_PUBLIC);
    Ok(())
}

struct PublicNames;

impl Resolve for PublicNames {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let found: Vec<SocketAddr> = tokio::net::lookup_host((name.as_str(), 0)).await?.collect();
            if !found.iter().all(|address| is_public(address.ip())) {
                return Err(NOT_PUBLIC.into());
            }
            Ok(Box::new(found.into_iter()) as Addrs)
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
        ] {
            assert!(!allowed(host), "{host}");
        }
        assert!(["wallet.example", "11.0.0.1", "[2a00::1]"].into_iter().all(allowed));
        assert!(check_public(&"http://wallet.example".parse().unwrap()).is_err());
    }
}
