//! A few threads for one kind of blocking work. The work waits when they are all taken, or the system gives no more.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

const LONGEST_IDLE: Duration = Duration::from_secs(10);

type Job = Box<dyn FnOnce() + Send>;

pub struct Crew {
    name: &'static str,
    most: usize,
    roster: Mutex<Roster>,
    has_job: Condvar,
}

struct Roster {
    jobs: VecDeque<Job>,
    threads: usize,
    idle: usize,
    /// So many threads stay when there is no work.
    least: usize,
}

impl Crew {
    pub const fn new(name: &'static str, most: usize) -> Self {
        let roster = Roster { jobs: VecDeque::new(), threads: 0, idle: 0, least: 0 };
        Self { name, most, roster: Mutex::new(roster), has_job: Condvar::new() }
    }

    /// From now on it has a thread, whatever others take, so [`Crew::run`] cannot fail.
    pub fn keep_one(&'static self) -> io::Result<()> {
        let mut roster = self.roster();
        roster.least = 1;
        if roster.threads == 0 { self.hire(&mut roster) } else { Ok(()) }
    }

    /// Fails only if it has no thread, and can start none.
    pub fn run(&'static self, job: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let mut roster = self.roster();
        if roster.idle <= roster.jobs.len()
            && roster.threads < self.most
            && let Err(error) = self.hire(&mut roster)
            && roster.threads == 0
        {
            return Err(error);
        }
        roster.jobs.push_back(Box::new(job));
        self.has_job.notify_one();
        Ok(())
    }

    fn hire(&'static self, roster: &mut Roster) -> io::Result<()> {
        let refused = |error: io::Error| io::Error::other(format!("cannot start a thread: {error}"));
        thread::Builder::new().name(self.name.into()).spawn(|| self.work()).map_err(refused)?;
        (roster.threads, roster.idle) = (roster.threads + 1, roster.idle + 1);
        Ok(())
    }

    fn work(&self) {
        let mut roster = self.roster();
        loop {
            if let Some(job) = roster.jobs.pop_front() {
                roster.idle -= 1;
                drop(roster);
                job();
                roster = self.roster();
                roster.idle += 1;
            } else if roster.threads <= roster.least {
                roster = self.has_job.wait(roster).expect("no job runs under the lock");
            } else {
                let waited;
                (roster, waited) =
                    self.has_job.wait_timeout(roster, LONGEST_IDLE).expect("no job runs under the lock");
                if waited.timed_out() && roster.jobs.is_empty() && roster.threads > roster.least {
                    (roster.threads, roster.idle) = (roster.threads - 1, roster.idle - 1);
                    return;
                }
            }
        }
    }

    fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock().expect("no job runs under the lock")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::{Arc, Barrier, mpsc};

    use super::*;

    #[test]
    fn every_job_is_done_by_as_many_threads_as_are_allowed_and_no_more() {
        static CREW: Crew = Crew::new("test", 3);
        let ((done, threads), together) = (mpsc::channel(), Arc::new(Barrier::new(3)));
        for _ in 0..30 {
            let (done, together) = (done.clone(), together.clone());
            CREW.run(move || {
                together.wait();
                done.send(thread::current().id()).unwrap();
            })
            .unwrap();
        }
        assert_eq!(HashSet::<_>::from_iter(threads.iter().take(30)).len(), 3);
    }
}
