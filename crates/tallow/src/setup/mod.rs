//! Writes the keys and configs of a new node, hub or mirror.

mod invite;
mod standby;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, ensure};
use clap::Args;
use serde_json::json;
use tallow_engine::Address;
use tallow_engine::business::Role as TokenRole;
use tallow_money::{Method, Name};
use tallow_server::Permit;
use tallow_server::config::{
    Config, HubConfig, NodeConfig, Token, random_bytes, read_key, write_key, write_private,
};
use tallow_server::storage::mirror_key_in;
use tallow_wire::{Endpoint, PublicKey, SecretKey, TokenHash};

use crate::output::{Format, columns, print, row};
use crate::voters::{toml_entry, toml_list};
pub use invite::Invite;
use invite::{HostPort, Role};
pub use standby::InitStandby;

/// The operator's own customer account, which commands use unless told otherwise.
pub const OWN_ACCOUNT: &str = "main";
pub const OPERATOR_KEY_FILE: &str = "operator.key";
const CONFIG_FILE: &str = "tallow.toml";
const KEY_FILE: &str = "secret.key";
const DATA_FOLDER: &str = "data";
const STANDBY_FOLDER: &str = "standby";
/// A mirror beside an instance listens this many ports further on.
const MIRROR_PORT: u16 = 2;

#[derive(Args)]
pub struct ConfigFile {
    /// The process's TOML file
    #[arg(short, long, env = "TALLOW_CONFIG", default_value = CONFIG_FILE, value_name = "FILE", global = true)]
    pub config: PathBuf,
}

/// What a new node and a new hub both need.
#[derive(Args)]
struct Place {
    /// What others will call it
    name: Name,
    /// Where others reach it. The next three ports serve its API and any mirrors on its machine
    #[arg(long, value_name = "HOST:PORT")]
    address: HostPort,
    /// Where a standby will run, for a layout that outlives any one machine. It and the primary each get a mirror
    /// beside them, two ports on
    #[arg(long, value_name = "HOST:PORT", requires = "mirrors")]
    standby: Option<HostPort>,
    /// Where a mirror will run on a further machine. Give one with --standby, and otherwise two. Without this, two run
    /// on this machine
    #[arg(long = "mirror", value_name = "HOST:PORT")]
    mirrors: Vec<HostPort>,
    /// Keep the only copy of the books on this disk
    #[arg(long, conflicts_with = "mirrors")]
    no_mirrors: bool,
    /// The folder to write to
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    #[command(flatten)]
    format: Format,
}

#[derive(Args)]
pub struct InitNode {
    #[command(flatten)]
    place: Place,
    /// The invite of the hub to join
    #[arg(long, value_name = "INVITE", value_parser = Invite::of_hub)]
    hub: Invite,
    /// The asset of your own account, if the hub keeps several
    #[arg(long)]
    asset: Option<Name>,
}

#[derive(Args)]
pub struct InitHub {
    #[command(flatten)]
    place: Place,
    /// An asset to keep and the decimals that it moves in, such as KES:2. May be repeated
    #[arg(long = "asset", value_name = "ASSET:DECIMALS", required = true, value_parser = asset_and_decimals)]
    assets: Vec<(Name, u8)>,
}

#[derive(Args)]
pub struct InitMirror {
    /// Where the mirror will run
    #[arg(long, value_name = "HOST:PORT")]
    address: HostPort,
    /// The key of a node or hub whose journal it will store. May be repeated
    #[arg(long = "client", value_name = "KEY", required = true)]
    clients: Vec<PublicKey>,
    /// The folder to write to
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

fn asset_and_decimals(text: &str) -> anyhow::Result<(Name, u8)> {
    let (asset, decimals) = text.split_once(':').context("expected ASSET:DECIMALS, such as KES:2")?;
    Ok((asset.parse()?, decimals.parse()?))
}

impl InitNode {
    pub fn run(self) -> anyhow::Result<()> {
        let Self { place, hub, asset } = self;
        let only = hub.assets.first().copied().filter(|_| hub.assets.len() == 1);
        let asset = (asset.or(only).filter(|asset| hub.assets.contains(asset)))
            .with_context(|| format!("the hub keeps {:?}: choose one with --asset", hub.assets))?;
        let method = Method::new(asset.as_str(), hub.name.as_str())?;
        let api = place.local(1)?;
        let config = place.write(|process, key| {
            let [admin, read] = [TokenRole::Admin, TokenRole::Read].map(|role| Token::first(key, role));
            format!(
                include_str!("node.toml.in"),
                process = process,
                api = api,
                admin_token = admin.as_str(),
                read_token = read.as_str()
            )
        })?;
        let settings = format!(
            include_str!("first-settings.toml.in"),
            hub = hub.name,
            hub_key = hub.endpoint.key,
            hub_address = hub.endpoint.address,
            account = OWN_ACCOUNT,
            method = method,
            token_sha256 = TokenHash::of(Token::random().as_str()),
        );
        write_private(&NodeConfig::read(&config)?.process.first_settings_file(), settings)?;
        let invite = invite_in(&config)?;
        let address = Address { node: invite.endpoint.key.node_id(), method, account: OWN_ACCOUNT.parse()? };
        place.finish("node", Some(address))
    }
}

impl InitHub {
    pub fn run(self) -> anyhow::Result<()> {
        let Self { place, assets } = self;
        let (operator_file, assets) = (place.dir.join(OPERATOR_KEY_FILE), assets.into_iter().collect());
        let operator = key_for(&operator_file)?;
        let settings = tallow_ledger::Settings { operator: operator.public(), assets };
        settings.check()?;
        for asset in settings.assets.keys() {
            Method::new(asset.as_str(), place.name.as_str())?;
        }
        let assets: String =
            settings.assets.iter().map(|(asset, places)| format!("{asset} = {places}\n")).collect();
        place.write(|process, _| {
            format!(
                include_str!("hub.toml.in"),
                process = process,
                operator = settings.operator,
                assets = assets
            )
        })?;
        write_key(&operator_file, &operator)?;
        place.finish("hub", None)
    }
}

impl InitMirror {
    pub fn run(self) -> anyhow::Result<()> {
        let mirror = write_mirror(&self.dir, Path::new(DATA_FOLDER), &self.address, &self.clients)?;
        print(format!(
            "{}\n\nStart it, and give that to `tallow mirrors add` at each client. In a config's `mirrors` it reads:\n{}",
            columns([row!["Mirror", format!("{}@{}", mirror.key, mirror.address)]]),
            toml_entry(&mirror)
        ))
    }
}

#[derive(Args)]
pub struct Keygen {
    /// Where to write it. A key that is there already is never replaced
    file: PathBuf,
}

impl Keygen {
    pub fn run(self) -> anyhow::Result<()> {
        let key = SecretKey::from_seed(random_bytes());
        write_key(&self.file, &key)?;
        print(columns([row!["Key", key.public()]]))
    }
}

impl Place {
    fn local(&self, offset: u16) -> anyhow::Result<HostPort> {
        Ok(HostPort { host: Ipv4Addr::LOCALHOST.to_string(), ..self.address.further(offset)? })
    }

    fn mirrors(&self) -> anyhow::Result<Vec<(PathBuf, HostPort)>> {
        let addresses = match (&self.standby, self.mirrors.len()) {
            (None, 0) if self.no_mirrors => Vec::new(),
            (None, 0) => vec![self.local(2)?, self.local(3)?],
            (None, 2 | 3) => self.mirrors.clone(),
            (None, _) => {
                anyhow::bail!("a journal has two or three mirrors: give --mirror for each, or add --standby")
            }
            (Some(standby), 1..=3) => [self.address.further(MIRROR_PORT)?, standby.further(MIRROR_PORT)?]
                .into_iter()
                .chain(self.mirrors.clone())
                .collect(),
            (Some(_), _) => anyhow::bail!("beside a standby, give --mirror one to three times"),
        };
        let instances = || self.standby.iter().chain([&self.address]);
        let apis = instances().map(|it| it.further(1)).collect::<anyhow::Result<Vec<_>>>()?;
        let all = Vec::from_iter(instances().chain(&apis).chain(&addresses).map(HostPort::to_string));
        if let Some(twice) = all.iter().find(|one| all.iter().filter(|other| other == one).count() > 1) {
            anyhow::bail!(
                "two processes would listen at {twice}: give each machine its own host, or other ports"
            );
        }
        let is_local = |address: &HostPort| listen_address(address).ip().is_loopback();
        ensure!(
            self.standby.is_none()
                || instances().all(is_local)
                || !instances().chain(&addresses).any(is_local),
            "other machines cannot reach an address on this one's loopback: name each machine as the others know it"
        );
        Ok((1..).map(|number| self.dir.join(format!("mirror-{number}"))).zip(addresses).collect())
    }

    /// Writes the key, the mirrors' folders, and the config that `config` makes from its `[process]` table.
    fn write(&self, config: impl FnOnce(String, &SecretKey) -> String) -> anyhow::Result<PathBuf> {
        let mirrors = self.mirrors()?;
        let is_local = |address: &HostPort| listen_address(address).ip().is_loopback();
        let has_local = mirrors.iter().any(|(_, address)| is_local(address));
        let state = has_local.then(|| state_folder_outside(&self.dir)).transpose()?;
        if self.standby.is_some() {
            check_is_free(&self.dir.join(STANDBY_FOLDER))?;
        }
        let (path, key) = claim(&self.dir)?;
        let mut entries = Vec::new();
        for (number, (folder, address)) in (1..).zip(mirrors) {
            let data = match &state {
                Some(state) if is_local(&address) => state.join(format!("{key}-mirror-{number}")),
                _ => DATA_FOLDER.into(),
            };
            // The journal knows a mirror by its key, so one that has a copy already keeps that.
            if let Some(kept) = mirror_key_in(&folder.join(&data)).filter(|_| !folder.join(KEY_FILE).exists())
            {
                write_key(&folder.join(KEY_FILE), &kept)?;
            }
            entries.push(write_mirror(&folder, &data, &address, &[key])?);
        }
        let process = format!(
            include_str!("process.toml.in"),
            name = self.name,
            key_file = KEY_FILE,
            listen = listen_address(&self.address),
            address = self.address,
            mirrors = toml_list(&entries),
        );
        Permit::grant(&self.dir)?;
        write_private(&path, config(process, &read_key(&self.dir.join(KEY_FILE))?)).map(|()| path)
    }

    /// Writes the standby's folder, which is made from the finished primary's, and says what to start where.
    fn finish(&self, command: &str, address: Option<Address>) -> anyhow::Result<()> {
        let config = self.dir.join(CONFIG_FILE);
        let mirrors =
            self.mirrors()?.into_iter().map(|(folder, at)| (at.host, start_command("mirror", &folder)));
        let mut starts =
            Vec::from_iter(mirrors.chain([(self.address.host.clone(), start_command(command, &self.dir))]));
        if let Some(standby) = &self.standby {
            let folder = self.dir.join(STANDBY_FOLDER);
            InitStandby::new(standby, &folder, &config).write()?;
            starts.push((standby.host.clone(), start_command(command, &folder)));
        }
        let invite = invite_in(&config)?;
        let (key, commands) =
            (invite.endpoint.key, Vec::from_iter(starts.iter().map(|(_, command)| command.as_str())));
        let report = json!({"key": key, "invite": invite.to_string(), "address": address, "start": commands});
        let advice = match (self.no_mirrors, self.mirrors.is_empty()) {
            (true, _) => "There are no mirrors: if this disk is lost, so are the books.",
            (false, true) => {
                "The mirrors keep their copies outside this folder, but share this machine: \
                 move them to others before you hold real money."
            }
            (false, false) => "Move each folder to the machine that will run it.",
        };
        let line = |(host, command): &(String, String)| match self.mirrors.is_empty() {
            true => command.clone(),
            false => format!("{command}  # on {host}"),
        };
        self.format.show(&report, |_| {
            let facts = [row!["Key", key], row!["Invite", invite]].into_iter();
            let facts = columns(facts.chain(address.map(|address| row!["Address", address])));
            format!(
                "{facts}\n\n{advice} To start:\n  {}",
                Vec::from_iter(starts.iter().map(line)).join("\n  ")
            )
        })
    }
}

/// Where local mirrors keep their copies. Inside `folder` they would be lost with it, or turned back by its backup,
/// and nothing would be left to show that confirmed records are missing.
fn state_folder_outside(folder: &Path) -> anyhow::Result<PathBuf> {
    let given = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state = (given.or_else(|| Some(env::home_dir()?.join(".local/state"))))
        .context("set XDG_STATE_HOME to a folder for the mirrors' copies")?
        .join("tallow");
    fs::create_dir_all(&state).with_context(|| {
        format!("cannot make {} for the mirrors' copies: set XDG_STATE_HOME", state.display())
    })?;
    let state = state.canonicalize()?;
    ensure!(
        !folder.canonicalize().is_ok_and(|folder| state.starts_with(folder)),
        "the mirrors keep their copies in {}, which is inside this folder: choose another with --dir",
        state.display()
    );
    Ok(state)
}

fn write_mirror(
    folder: &Path,
    data: &Path,
    address: &HostPort,
    clients: &[PublicKey],
) -> anyhow::Result<Endpoint> {
    let (path, key) = claim(folder)?;
    let (listen, clients) = (listen_address(address), toml::Value::try_from(clients)?);
    let data = toml::Value::try_from(data)?;
    let config = format!(
        include_str!("mirror.toml.in"),
        key_file = KEY_FILE,
        data = data,
        listen = listen,
        clients = clients
    );
    write_private(&path, &config)?;
    Ok(Endpoint { key, address: address.to_string() })
}

/// Gives a folder that has no config yet its key, and says where the config goes.
fn claim(folder: &Path) -> anyhow::Result<(PathBuf, PublicKey)> {
    let (config, key_file) = (folder.join(CONFIG_FILE), folder.join(KEY_FILE));
    check_is_free(folder)?;
    let key = key_for(&key_file)?;
    write_key(&key_file, &key).map(|()| (config, key.public()))
}

fn check_is_free(folder: &Path) -> anyhow::Result<()> {
    let config = folder.join(CONFIG_FILE);
    ensure!(!config.exists(), "{} already exists: choose another folder with --dir", config.display());
    Ok(())
}

fn start_command(command: &str, folder: &Path) -> String {
    format!("tallow {command} -c {}", folder.join(CONFIG_FILE).display())
}

fn key_for(file: &Path) -> anyhow::Result<SecretKey> {
    if file.exists() { read_key(file) } else { Ok(SecretKey::from_seed(random_bytes())) }
}

/// A public address may belong to a router in front of this machine, so only loopback is bound as it is given.
fn listen_address(public: &HostPort) -> SocketAddr {
    let ip = match public.to_string().parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address.ip(),
        Ok(address) if address.is_ipv4() => Ipv4Addr::UNSPECIFIED.into(),
        _ if public.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        // A name may lead to either IP version.
        _ => IpAddr::from(Ipv6Addr::UNSPECIFIED),
    };
    SocketAddr::new(ip, public.port)
}

pub fn describes_hub(config: &Path) -> bool {
    has_table(config, "hub")
}

pub fn has_table(config: &Path, name: &str) -> bool {
    let table =
        tallow_server::config::read_text(config).ok().and_then(|text| text.parse::<toml::Table>().ok());
    table.is_some_and(|table| table.contains_key(name))
}

/// The invite of the node or hub that the file describes.
pub fn invite_in(config: &Path) -> anyhow::Result<Invite> {
    if describes_hub(config) {
        let HubConfig { process, hub, .. } = HubConfig::read(config)?;
        return Invite::new(Role::Hub, &process, hub.assets.into_keys().collect());
    }
    Invite::new(Role::Node, &NodeConfig::read(config)?.process, [].into())
}
