//! A real journal on real sockets and files, whose driver has been told to rest for a long time.

use std::sync::mpsc;
use std::thread;

use tallow_journal::memory::MemoryHistory;
use tallow_journal::{Checkpoint, Context, JournalSettings, Machine, Mirror, Process, Sizes, Urgency};
use tallow_wire::{Endpoint, Malformed, NetEvent, PublicKey};

use super::*;
use crate::Direct;

const REST: Duration = Duration::from_secs(60);

struct Stateless;

impl Machine for Stateless {
    fn replay(&mut self, _: &[u8]) -> Result<(), Malformed> {
        Ok(())
    }

    fn checkpoint(&self, _: &mut Checkpoint<'_>) {}

    fn start(&mut self, _: &mut Context<'_>) {}

    fn on_net(&mut self, _: &mut Context<'_>, _: NetEvent<'_>) {}

    fn end_round(&mut self, _: &mut Context<'_>) {}

    fn deadline(&self) -> Option<Time> {
        None
    }
}

fn with_driver(key: &SecretKey, run: impl FnOnce(&mut Driver<'_>, SocketAddr)) {
    let folder = tempfile::tempdir().unwrap();
    let sockets = Sockets::new(key, Some(([127, 0, 0, 1], 0).into())).unwrap();
    let (address, data) = (sockets.address().unwrap(), DataFolder::lock(folder.path()).unwrap());
    run(&mut Driver::on(sockets, &data, Pace::new(Duration::ZERO), &Direct), address);
}

/// It runs until its waker is called.
fn start_mirror(seed: u8, client: PublicKey) -> (Endpoint, Waker, thread::JoinHandle<()>) {
    let (key, (sender, started)) = (SecretKey::from_seed([seed; 32]), mpsc::channel());
    let running = thread::spawn(move || {
        with_driver(&key, |driver, address| {
            let endpoint = Endpoint { key: key.public(), address: address.to_string().parse().unwrap() };
            sender.send((endpoint, driver.waker())).unwrap();
            let mut mirror = Mirror::new([client], Sizes::REAL);
            driver.start(&mut mirror).unwrap();
            while !driver.was_called() {
                driver.receive(&mut mirror, None).unwrap();
                driver.finish(&mut mirror).unwrap();
            }
        });
    });
    let (endpoint, waker) = started.recv().unwrap();
    (endpoint, waker, running)
}

fn assert_commits_end_during_a_rest(mirrors: u8) {
    let key = SecretKey::from_seed([0; 32]);
    let mirrors: Vec<_> = (1..=mirrors).map(|seed| start_mirror(seed, key.public())).collect();
    let settings = JournalSettings::new(key.clone(), mirrors.iter().map(|it| it.0.clone()).collect(), 1);
    let mut process = Process::new(settings, Stateless, Box::new(MemoryHistory::default()));
    with_driver(&key, |driver, _| {
        driver.start(&mut process).unwrap();
        while !process.is_ready() {
            driver.receive(&mut process, None).unwrap();
            driver.finish(&mut process).unwrap();
        }
        driver.scheduler.rest_until(driver.now().time + REST);
        // New work waits for the rest to end.
        driver.waker().wake();
        for _ in 0..20 {
            let appended = process.call(&mut driver.io(), |_, cx| cx.journal.append(Urgency::Now, b"paid"));
            driver.finish(&mut process).unwrap();
            while process.call(&mut driver.io(), |_, cx| cx.journal.committed()) < appended {
                assert_eq!(driver.receive(&mut process, None).unwrap(), Step::End);
                driver.finish(&mut process).unwrap();
            }
        }
    });
    for (_, waker, running) in mirrors {
        waker.wake();
        running.join().unwrap();
    }
}

#[test]
fn the_mirrors_answers_end_a_commit_before_the_next_round_is_due() {
    assert_commits_end_during_a_rest(2);
}

#[test]
fn so_does_the_own_disk() {
    assert_commits_end_during_a_rest(0);
}
