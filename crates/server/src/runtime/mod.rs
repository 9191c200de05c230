//! Runs a node, a hub or a mirror on real sockets, files and clocks.
//!
//! The calling thread runs the logic and its sockets, in rounds. Disk writes have threads of their own, and one
//! side thread takes signals and serves HTTP.

mod changes;
mod cpus;
mod dispatcher;
mod driver;
mod hub_operator;
mod instance;
mod machine;
mod node;
mod permit;
mod priority;
mod reload;
mod side;
mod watcher;

use std::path::Path;
use std::sync::Arc;

use tallow_journal::{JournalSettings, Machine, MachineId, Mirror, MirrorLists, Process, Service, Sizes};
use tallow_ledger::Hub;
use tallow_net::{Sockets, Transport};
use tallow_scheduler::Pace;
use tallow_wire::{Now, SecretKey};

use crate::api::{Monitor, Vitals};
use crate::backup::{Acceptance, Keeping, Reliance};
use crate::config::{Config, HubConfig, MirrorConfig, ProcessConfig, random_bytes, read_key};
use crate::memory;
use crate::signed::{Order, Orders};
use crate::storage::{DataFolder, Device, Files, HistoryIndex};
use changes::Changes;
pub use cpus::cpu_columns;
pub use dispatcher::{NodeAccess, NodeHandle, Round, Signs};
use driver::Driver;
pub use driver::raise_open_file_limit;
use hub_operator::HubOperator;
use instance::{Ending, Progress, last_epoch, run_instance, standby_settings};
pub use node::run_node;
pub use permit::Permit;
pub use side::defer_reloads;
use side::{Side, Signal};
use watcher::Watcher;

/// Stands between a process and the world, so that a test can disturb either.
pub trait Harness {
    fn transport(&self, sockets: Sockets) -> Box<dyn Transport> {
        Box::new(sockets)
    }

    fn device(&self, files: Files) -> Arc<dyn Device> {
        Arc::new(files)
    }

    fn clock(&self, now: Now) -> Now {
        now
    }

    /// A lab, which plays many machines on one, says None.
    fn machine(&self) -> Option<MachineId> {
        machine::this_machine()
    }

    /// Called once, when the process has committed something since it became ready.
    fn note_first_commit(&self) {}
}

/// Changes nothing.
pub struct Direct;

impl Harness for Direct {}

/// Returns at SIGTERM or SIGINT. SIGHUP reads the mirrors from the file again.
pub fn run_hub(path: &Path, harness: &dyn Harness) -> anyhow::Result<()> {
    let config = HubConfig::read(path)?;
    run_instance(config.process.clone(), |progress| serve_hub(path, config, harness, progress))
}

fn serve_hub(
    path: &Path,
    config: HubConfig,
    harness: &dyn Harness,
    progress: &mut Progress,
) -> anyhow::Result<Ending> {
    let mut operator = HubOperator::new(path, config.clone());
    let HubConfig { process: config, hub, monitor: listener } = config;
    let (key, data) = (read_key(&config.key_file)?, DataFolder::lock(&config.data)?);
    let mut driver = Driver::new(&key, config.listen, &data, Pace::of_hub(config.longest_round()), harness)?;
    let monitor = Monitor::new(driver.waker());
    let serving = monitor.serve(listener, Some(config.local_endpoint(key.public())))?;
    let mut keeping = Keeping::start(&key, &data, driver.waker(), config.backup.clone());
    let (orders, hearing) = Orders::listen(&key, &config.data, driver.waker())?;
    let work = async || tokio::try_join!(serving, hearing).map(drop);
    let side = Side::<HubConfig>::spawn(path, driver.waker(), work)?;
    let hub = Hub::new(hub)?.named(config.name).sealing(&key).with_standbys(config.instance.is_some());
    let mut process = journalled(hub, key, &config, data.history(Default::default())?, &driver)?;
    let (mut permit, mut may_take_over) = (Permit::find(&config), config.instance.is_some());
    let (mut modified, mut edited, mut has_served) = (None, None, false);
    let mut watcher = Watcher::spawn(&config)?;
    let mut changes = Changes::default();
    driver.start(&mut process)?;
    loop {
        driver.receive(&mut process, None)?;
        match side.signal()? {
            Some(Signal::Stop) => return Ok(Ending::Stopped),
            Some(Signal::Reload(config, reloading)) => {
                if keeping.set(&mut process, driver.now().time, config.process.backup.clone()) {
                    process.call(&mut driver.io(), |hub, cx| hub.note_key_use(cx, "backup"));
                }
                reloading.end(look_for_mirrors(&mut process, &mut driver, config.process));
                operator.log_config_problems(&process);
            }
            None => {}
        }
        for (order, caller) in driver.was_called().then(|| orders.take()).into_iter().flatten() {
            if let Some(order) = order.to_note() {
                process.call(&mut driver.io(), |hub, cx| hub.note_key_use(cx, order));
            }
            match order {
                Order::Journal => caller.answer(Ok(process.status(driver.now().time))),
                Order::Reliance => caller.answer(Ok(Reliance::of_process(&process))),
                Order::AcceptLostStore => {
                    process.accept_lost_store();
                    caller.answer(Ok(()))
                }
                Order::Backup(config) => changes.make((&mut process, &mut driver), caller, |it, driver| {
                    keeping.obey(it, driver.now().time, config)
                }),
                Order::FinishRestore => {
                    changes.make((&mut process, &mut driver), caller, |it, _| it.finish_restore())
                }
                Order::Retain(_) => caller
                    .answer::<()>(Err("a hub keeps all its history, which has nothing for a payment".into())),
                Order::Vouch => caller.answer(process.vouch(&mut driver.io())),
                Order::Mirrors(None) => caller.answer(process.change_mirrors(&mut driver.io(), None)),
                Order::Mirrors(change) => changes.make((&mut process, &mut driver), caller, |it, driver| {
                    it.change_mirrors(&mut driver.io(), change)
                }),
                Order::MirrorLists => caller.answer(process.mirror_lists()),
                Order::Reload => side.reload(caller),
                Order::ConfigProblems => caller.answer(Ok(operator.config_problems(&process))),
                Order::SetOperator { key, is_reinstated } => {
                    operator.obey(&mut process, &mut driver, caller, |hub, cx| {
                        hub.set_operator(cx, key, is_reinstated)
                    })
                }
                Order::StrikeOff(member) => {
                    operator.obey(&mut process, &mut driver, caller, |hub, cx| hub.strike_off(cx, member))
                }
                Order::ResetPolicy => operator.obey(&mut process, &mut driver, caller, |hub, cx| {
                    hub.reset_policy(cx);
                    Ok(())
                }),
                Order::ResetTokens(_)
                | Order::Erase(_)
                | Order::CheckDecided(..)
                | Order::Undecided(_)
                | Order::LostExits
                | Order::AllRepeated
                | Order::Decide { .. } => caller.answer::<()>(Err("that is no order for a hub".into())),
            }
        }
        // A takeover reads the config as any start does, and may come in any round.
        if may_take_over
            && let now = crate::config::modified(path)
            && std::mem::replace(&mut modified, now) != now
            && let Ok(config) = HubConfig::read(path)
        {
            edited = Some(config);
        }
        if driver.was_called() {
            keeping.take_in(&mut process, driver.now());
        }
        if watcher.take_if(|it| it.should_hand_over(&mut process, driver.now().time)).is_some() {
            process.machine_mut().hand_over();
        }
        driver.finish(&mut process)?;
        keeping.hand_out(&process);
        changes.answer_committed(&mut process, &mut driver);
        progress.epoch = process.epoch();
        may_take_over &= !process.is_ready();
        operator.answer_committed(&mut process, &mut driver);
        if process.is_ready() && !std::mem::replace(&mut has_served, true) {
            operator.log_config_problems(&process);
        }
        if let Some(config) = edited.take_if(|_| process.is_ready()) {
            if keeping.set(&mut process, driver.now().time, config.process.backup.clone()) {
                process.call(&mut driver.io(), |hub, cx| hub.note_key_use(cx, "backup"));
            }
            look_for_mirrors(&mut process, &mut driver, config.process)
                .inspect(|problem| tracing::error!("{problem}"));
            match process.machine_mut().set_assets(config.hub.assets.clone()) {
                Ok(()) => operator.in_force.hub.assets = config.hub.assets,
                Err(cause) => tracing::error!(cause, "the assets stay as they were"),
            }
        }
        permit.spend(&process)?;
        let status = process.status(driver.now().time);
        let has_handed_over = process.machine().is_handing_over() && status.lag.is_zero();
        process.machine_mut().note_journal(status);
        monitor.answer(|| {
            Vitals::Hub(process.machine().journal().clone().into(), operator.config_problems(&process))
        });
        if has_handed_over {
            return Ok(Ending::HandedOver);
        }
    }
}

/// Returns at SIGTERM or SIGINT. SIGHUP reads the lists of keys from the file again.
pub fn run_mirror(path: &Path, harness: &dyn Harness) -> anyhow::Result<()> {
    let config = MirrorConfig::read(path)?;
    priority::raise_for_mirror();
    let (key, data) = (read_key(&config.key_file)?, DataFolder::lock(&config.data)?);
    data.keep_mirror_key(&key);
    let mut sockets = driver::open_sockets(&key, config.listen)?;
    sockets.invite_shortcuts(&key)?;
    let mut driver = Driver::on(sockets, &data, Pace::of_mirror(!config.clients.is_empty()), harness);
    let monitor = Monitor::new(driver.waker());
    let serving = monitor.serve(config.monitor.clone(), None)?;
    let (orders, hearing) = Orders::listen(&key, &config.data, driver.waker())?;
    let work = async || tokio::try_join!(serving, hearing).map(drop);
    let side = Side::<MirrorConfig>::spawn(path, driver.waker(), work)?;
    let (fixed, gateway) = (config.fixed(), config.gateway());
    let mut mirror = Mirror::new(config.clients, Sizes::REAL)
        .with_memory(memory::available())
        .with_gateway(gateway)
        .on_machine(harness.machine());
    driver.start(&mut mirror)?;
    loop {
        driver.receive(&mut mirror, None)?;
        match side.signal()? {
            Some(Signal::Stop) => return Ok(()),
            Some(Signal::Reload(config, reloading)) => {
                reloading.end(fixed.problem_in(&config.fixed()));
                mirror.set_gateway(&mut driver.io(), &config.gateway());
                mirror.set_clients(&mut driver.io(), config.clients);
            }
            None => {}
        }
        for (order, caller) in driver.was_called().then(|| orders.take()).into_iter().flatten() {
            match order {
                Order::Reload => side.reload(caller),
                _ => caller.answer::<()>(Err("that is no order for a mirror".into())),
            }
        }
        driver.finish(&mut mirror)?;
        monitor.answer(|| Vitals::Mirror(mirror.load(&mut driver.io())));
    }
}

fn journalled<M: Machine>(
    machine: M,
    key: SecretKey,
    config: &ProcessConfig,
    history: HistoryIndex,
    driver: &Driver<'_>,
) -> anyhow::Result<Process<M>> {
    let acceptance = Acceptance::find(&config.data)?;
    if acceptance.is_some() {
        tracing::warn!("this start follows `tallow restore`, so it may drop confirmed records");
    }
    let settings = JournalSettings {
        eager: config.eager,
        first_day_key: random_bytes(),
        accept_loss: acceptance.is_some(),
        lost_from: acceptance.and_then(|it| it.lost_from),
        has_older_point: acceptance.is_some_and(|it| it.has_older_point),
        has_backup: config.backup.is_some(),
        store: config.backup.as_ref().map_or(0, |it| it.store_number()),
        may_begin: Permit::lets_begin(config),
        resumes: last_epoch(),
        spares: config.spares.clone(),
        gateway: config.gateway.clone(),
        standby: standby_settings(config),
        machine: driver.harness.machine(),
        started: Some(driver.started),
        ..JournalSettings::new(key, config.mirrors.clone(), u64::from_le_bytes(random_bytes()))
    };
    Ok(Process::new(settings, machine, Box::new(history)))
}

/// Returns what the config asks for that is not in force.
fn look_for_mirrors<M: Machine>(
    process: &mut Process<M>,
    driver: &mut Driver<'_>,
    config: ProcessConfig,
) -> Option<String> {
    let lists = MirrorLists { mirrors: config.mirrors, spares: config.spares };
    match process.look_for_mirrors(&mut driver.io(), lists) {
        Ok(()) => process.status(driver.now().time).config_problem().map(String::from),
        Err(cause) => Some(format!("the mirrors stay as they were: {cause}")),
    }
}
