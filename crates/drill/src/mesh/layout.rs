//! Which machine this is, and where every process listens.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::ops::Range;

use anyhow::{Context, ensure};
use tallow_lab::plan::{Instance, Plan, Process};
use tallow_lab::scenario::Scenario;
use tallow_wire::WallTime;

/// With several machines, each one's ports count up from here unless it is told otherwise.
const FIRST_PORT: u16 = 7000;
/// A lone machine looks for free ports here, under the range that the system gives to outgoing connections.
const FREE_PORTS: Range<u16> = 12_000..32_000;
/// Free ports are claimed in blocks, by holding the first of each. So two runs never pick the same ones.
const BLOCK: u16 = 64;

/// The machines of a run, as the command line gives them. No hosts means this machine alone, on loopback.
#[derive(Clone, Debug, Default)]
pub struct Site {
    /// Each is `host`, or `host:port` for that machine's first port.
    pub hosts: Vec<String>,
    pub index: usize,
    /// The first port of a machine that names none.
    pub port: Option<u16>,
    /// Into how many equal groups, far from each other, the hosts fall.
    pub regions: Option<NonZeroUsize>,
    /// The run starts no earlier, so that something outside it can be timed.
    pub start_at: Option<WallTime>,
    /// A host that the scenario loses is left running, for somebody else to destroy.
    pub real_losses: bool,
    /// Some payments are followed, to show where the time goes.
    pub is_timed: bool,
}

impl Site {
    pub fn machines(&self) -> usize {
        self.hosts.len().max(1)
    }

    pub fn plan(&self, scenario: Scenario) -> Plan {
        Plan::new(scenario, self.machines()).in_regions(self.regions())
    }

    pub fn regions(&self) -> usize {
        self.regions.map_or(1, usize::from)
    }

    pub fn check(&self) -> anyhow::Result<()> {
        let (index, machines) = (self.index, self.machines());
        ensure!(index < machines, "the index is {index}, and counts from 0 in a list of {machines} hosts");
        let regions = self.regions();
        ensure!(
            machines.is_multiple_of(regions),
            "{machines} hosts do not divide into {regions} equal regions"
        );
        Ok(())
    }

    /// For a scenario that spreads each journal across this many.
    pub fn check_regions(&self, regions: usize) -> anyhow::Result<()> {
        let machines = self.machines();
        ensure!(machines == 1 || machines >= regions, "{machines} hosts cannot make {regions} regions");
        ensure!(
            regions == 1 || self.regions() == 1,
            "--regions keeps each journal in one place, and the scenario's `regions` spreads it: use one of them"
        );
        Ok(())
    }

    /// Each machine's name and first port. That port is the launcher's own.
    fn bases(&self) -> anyhow::Result<Vec<(&str, u16)>> {
        let usual = self.port.unwrap_or(FIRST_PORT);
        if self.hosts.is_empty() {
            return Ok(vec![("127.0.0.1", usual)]);
        }
        let port =
            |host: &str, port: &str| port.parse().with_context(|| format!("{host}: {port:?} is not a port"));
        (self.hosts.iter())
            .map(|host| {
                host.split_once(':')
                    .map_or(Ok((host.as_str(), usual)), |(host, first)| Ok((host, port(host, first)?)))
            })
            .collect()
    }

    /// Where each machine's launcher can be heard.
    pub(crate) fn launchers(&self) -> anyhow::Result<Vec<SocketAddr>> {
        let resolve = |(host, port): (&str, u16)| {
            let mut found =
                (host, port).to_socket_addrs().with_context(|| format!("cannot look up {host}"))?;
            found.find(SocketAddr::is_ipv4).with_context(|| format!("{host} has no IPv4 address"))
        };
        self.bases()?.into_iter().map(resolve).collect()
    }

    /// Nothing listens beyond loopback unless another machine has to reach it.
    pub(crate) fn listen_on(&self) -> anyhow::Result<IpAddr> {
        let all_local = self.launchers()?.iter().all(|launcher| launcher.ip().is_loopback());
        Ok(if all_local { self.launchers()?[self.index].ip() } else { Ipv4Addr::UNSPECIFIED.into() })
    }
}

pub struct Layout {
    /// Each instance's host, its port, and the port of its API if it has one.
    places: BTreeMap<Instance, (String, u16, Option<u16>)>,
    listen_on: IpAddr,
    /// Otherwise they are on loopback, since each machine drives only its own nodes.
    shares_apis: bool,
    _claims: Vec<TcpListener>,
}

impl Layout {
    pub fn new(plan: &Plan, site: &Site) -> anyhow::Result<Self> {
        let (mut places, mut claims) = (BTreeMap::new(), Vec::new());
        for (machine, (host, first)) in site.bases()?.into_iter().enumerate() {
            let processes: Vec<_> = plan.instances_on(machine).collect();
            let count = processes
                .iter()
                .map(|process| 1 + usize::from(matches!(process.process, Process::Node(_))))
                .sum();
            let ports = if site.hosts.is_empty() && site.port.is_none() {
                claim_free(count, &mut claims)
            } else {
                (first..=u16::MAX).skip(1).take(count).collect()
            };
            ensure!(ports.len() == count, "{host} needs {count} ports, and has only {}", ports.len());
            let mut ports = ports.into_iter();
            for process in processes {
                let port = ports.next().expect("they were counted");
                let api = if let Process::Node(_) = process.process { ports.next() } else { None };
                places.insert(process, (host.to_string(), port, api));
            }
        }
        Ok(Self { places, listen_on: site.listen_on()?, shares_apis: plan.nodes_move(), _claims: claims })
    }

    fn places_of(&self, process: Process) -> impl Iterator<Item = &(String, u16, Option<u16>)> {
        self.places
            .range(Instance::from(process)..Instance { process, number: u8::MAX })
            .map(|(_, place)| place)
    }

    /// That of each instance, with commas between them.
    pub fn address(&self, process: Process) -> String {
        Vec::from_iter(self.places_of(process).map(|(host, port, _)| format!("{host}:{port}"))).join(",")
    }

    pub fn listen(&self, instance: Instance) -> SocketAddr {
        SocketAddr::new(self.listen_on, self.places[&instance].1)
    }

    pub fn listen_for_api(&self, node: Instance) -> SocketAddr {
        let on = if self.shares_apis { self.listen_on } else { Ipv4Addr::LOCALHOST.into() };
        SocketAddr::new(on, self.places[&node].2.expect("a node has an API"))
    }

    /// By instance, as `host:port`.
    fn apis(&self, node: usize) -> impl Iterator<Item = String> {
        self.places_of(Process::Node(node)).map(|(host, _, api)| {
            let host = if self.shares_apis { host } else { "127.0.0.1" };
            format!("{host}:{}", api.expect("a node has an API"))
        })
    }

    pub fn api(&self, node: usize) -> String {
        self.apis(node).next().expect("a node has an instance")
    }

    /// As a client takes them.
    pub fn api_urls(&self, node: usize) -> String {
        Vec::from_iter(self.apis(node).map(|api| format!("http://{api}"))).join(",")
    }
}

/// Up to `count` ports that nothing listens on, and that no other run will take while `claims` lives.
fn claim_free(count: usize, claims: &mut Vec<TcpListener>) -> Vec<u16> {
    let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let claim = |first: u16| {
        claims.push(bind(first)?);
        Some((first + 1..first + BLOCK).filter(|&port| bind(port).is_some()))
    };
    FREE_PORTS.step_by(BLOCK.into()).filter_map(claim).flatten().take(count).collect()
}
