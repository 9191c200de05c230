//! Times a hub's daily work. It fills the running hub in FOLDER, which must keep USD and be new, with that many members.
//!
//!     cargo run --release --example hub_day -- FOLDER 10000

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tallow_ledger::office::{Date, Request};
use tallow_ledger::{Movement, Order};
use tallow_money::Total;
use tallow_server::config::{Config, HubConfig, random_bytes, read_key};
use tallow_server::{HubClient, office};
use tallow_wire::{PublicKey, SecretKey};

fn timed<T>(what: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    work().inspect(|_| println!("{:9.1} ms  {what}", began.elapsed().as_secs_f64() * 1e3))
}

fn make(hub: &mut HubClient, movements: impl Iterator<Item = Movement>) -> Result<()> {
    let orders = Vec::from_iter(movements.map(|movement| Order::Move { key: random_bytes(), movement }));
    Ok(hub.orders(&orders)?.into_iter().try_for_each(|outcome| outcome.map(drop))?)
}

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let folder = PathBuf::from(args.next().context("name the hub's folder")?);
    let count: usize = args.next().context("say how many members")?.parse()?;
    let process = HubConfig::read(&folder.join("tallow.toml"))?.process;
    let endpoint = process.local_endpoint(read_key(&process.key_file)?.public());
    let client = |key| HubClient::new(key, endpoint.clone(), Duration::from_secs(30));
    let (operator, busy) = (read_key(&folder.join("operator.key"))?, SecretKey::from_seed(random_bytes()));
    let (mut hub, account, asset, amount) =
        (client(&operator)?, busy.public(), "USD".parse()?, Total::whole(1));
    let members = Vec::from_iter((0..count).map(|_| PublicKey(random_bytes())));
    let deposits = || members.iter().map(|&account| Movement::Deposit { account, asset, amount });

    hub.make(random_bytes(), Movement::Deposit { account, asset, amount: Total::whole(count as u64) })?;
    make(&mut client(&busy)?, (0..count).map(|_| Movement::Withdraw { account, asset, amount }))?;
    make(&mut hub, deposits())?;
    timed("a deposit for each member", || make(&mut hub, deposits()))?;
    let day = Date::constant(2025, 1, 1);
    timed("the close", || Ok(office!(hub, Request::Close(day) => Day)?))?;
    timed("the next deposit for each", || make(&mut hub, deposits()))?;
    timed("the list of members", || {
        let mut next = Some(None);
        while let Some(after) = next {
            next = office!(hub, Request::Members { after } => Members)?.next.map(Some);
        }
        Ok(())
    })?;
    timed("the list of as many withdrawals", || {
        let mut next = Some(0);
        while let Some(after) = next {
            next = office!(hub, Request::withdrawals(after) => Withdrawals)?.next;
        }
        Ok(())
    })?;
    timed("a statement of as many lines, verified", || {
        let mut page = |page| office!(hub, Request::DayStatement { account, day, page } => DayStatement);
        let mut whole = page(0)?;
        for number in 1..whole.pages() {
            whole.add_page(*page(number)?);
        }
        whole.verify().map_err(anyhow::Error::msg)
    })
}
