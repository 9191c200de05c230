//! One string that says who a node or a hub is, and where. It holds no secret.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::str::FromStr;

use anyhow::{Context, ensure};
use data_encoding::BASE32_DNSSEC as BASE32;
use serde::{Deserialize, Serialize};
use tallow_money::Name;
use tallow_server::config::{ProcessConfig, read_key};
use tallow_wire::{Endpoint, decode, encode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Node,
    Hub,
}

impl Role {
    /// The digit is the version of the format.
    fn prefix(self) -> &'static str {
        match self {
            Self::Node => "tallow-node1-",
            Self::Hub => "tallow-hub1-",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    pub role: Role,
    /// For a hub, the name that its methods carry at every node.
    pub name: Name,
    pub endpoint: Endpoint,
    /// What a hub keeps.
    pub assets: BTreeSet<Name>,
}

impl Invite {
    pub fn new(role: Role, process: &ProcessConfig, assets: BTreeSet<Name>) -> anyhow::Result<Self> {
        let name = process.name.context("an invite needs a `name` under [process] in the config")?;
        let address = (process.public_address.clone())
            .or_else(|| (!process.listen.ip().is_unspecified()).then(|| process.listen.to_string()))
            .context("an invite needs a `public_address` under [process] in the config")?;
        Ok(Self {
            role,
            name,
            endpoint: Endpoint { key: read_key(&process.key_file)?.public(), address },
            assets,
        })
    }

    pub fn of_node(text: &str) -> anyhow::Result<Self> {
        Self::read(text, Role::Node)
    }

    pub fn of_hub(text: &str) -> anyhow::Result<Self> {
        Self::read(text, Role::Hub)
    }

    fn read(text: &str, role: Role) -> anyhow::Result<Self> {
        let prefix = role.prefix();
        let body =
            text.trim().strip_prefix(prefix).with_context(|| format!("expected an invite: {prefix}..."))?;
        let bytes = BASE32.decode(body.as_bytes()).unwrap_or_default();
        let (fields, _) = (bytes.split_last_chunk())
            .filter(|(fields, checksum)| crc32fast::hash(fields).to_be_bytes() == **checksum)
            .context("the invite is mistyped or cut short")?;
        let invite: Self = decode(fields)?;
        ensure!(invite.role == role, "the invite's prefix was changed");
        invite
            .endpoint
            .address
            .split(',')
            .try_for_each(|address| HostPort::from_str(address.trim()).map(drop))?;
        Ok(invite)
    }
}

impl fmt::Display for Invite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = encode(self);
        bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
        write!(f, "{}{}", self.role.prefix(), BASE32.encode(&bytes))
    }
}

/// Where others reach a process. It holds nothing that TOML or a terminal would need escaped.
#[derive(Clone, Debug)]
pub struct HostPort {
    pub host: String,
    pub port: u16,
}

impl HostPort {
    /// So many ports further on.
    pub fn further(&self, ports: u16) -> anyhow::Result<Self> {
        Ok(Self { port: self.port.checked_add(ports).context("choose a port below 65533")?, ..self.clone() })
    }
}

impl FromStr for HostPort {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let is_host = |host: &str| match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
            Some(address) => address.parse::<Ipv6Addr>().is_ok(),
            None if host.chars().all(|c| c.is_ascii_digit() || c == '.') => host.parse::<Ipv4Addr>().is_ok(),
            None => host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c)),
        };
        let parts = text.rsplit_once(':').filter(|(host, _)| is_host(host));
        let parsed =
            parts.and_then(|(host, port)| Some(Self { host: host.into(), port: port.parse().ok()? }));
        parsed.filter(|parsed| parsed.port != 0).with_context(|| {
            format!("{text:?} is not a host:port, such as node.example:7700 or [2001:db8::1]:7700")
        })
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

#[cfg(test)]
mod tests {
    use tallow_wire::PublicKey;

    use super::*;

    #[test]
    fn an_address_has_a_host_and_a_port_that_cannot_be_mistaken() {
        for text in ["alice.example:7700", "192.0.2.1:7700", "[2001:db8::1]:7700"] {
            assert_eq!(HostPort::from_str(text).unwrap().to_string(), text);
        }
        let bare = ["2001:db8::1", "::1", "2001:db8::1:7700", "[2001:db8::1]", "[alice]:7700"];
        for text in bare.into_iter().chain([":7700", "alice", "alice:0", "192.0.2:7700", "192.0.2.300:7700"])
        {
            assert!(HostPort::from_str(text).is_err(), "{text}");
        }
    }

    #[test]
    fn an_invite_reads_back_and_any_slip_is_noticed() {
        let endpoint = Endpoint { key: PublicKey([7; 32]), address: "alice.example:7700".into() };
        let invite = Invite { role: Role::Node, name: "alice".parse().unwrap(), endpoint, assets: [].into() };
        let text = invite.to_string();
        assert_eq!(Invite::of_node(&text).unwrap(), invite);
        assert!(Invite::of_hub(&text).is_err());
        for at in 0..text.len() {
            let other = if &text[at..=at] == "0" { "1" } else { "0" };
            assert!(Invite::of_node(&text[..at]).is_err());
            assert!(Invite::of_node(&[&text[..at], other, &text[at + 1..]].concat()).is_err());
        }
    }
}
