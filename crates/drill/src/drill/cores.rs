//! Keeps a process to the cores that its machine's host has left it.

use std::io;

use tallow_lab::plan::{Instance, Placement};

/// With nothing `stolen`, it gets all that this launcher has. A thread that it starts later inherits its cores.
#[cfg(target_os = "linux")]
pub fn confine(placement: &Placement, instance: Instance, id: u32, stolen: Option<f64>) -> io::Result<()> {
    use rustix::io::Errno;
    use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

    let own = sched_getaffinity(None)?;
    let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| own.is_set(core)));
    let left = stolen.map_or(0..all.len(), |share| placement.cores_left(instance, share, all.len()));
    let mut cores = CpuSet::new();
    all[left].iter().for_each(|&core| cores.set(core));
    let confine = |thread| match sched_setaffinity(Pid::from_raw(thread), &cores) {
        Err(Errno::SRCH) => Ok(()),
        result => result.map_err(io::Error::from),
    };
    confine(id as i32)?;
    let threads = std::fs::read_dir(format!("/proc/{id}/task"))?.flatten();
    threads.filter_map(|thread| thread.file_name().to_str()?.parse().ok()).try_for_each(confine)
}

#[cfg(not(target_os = "linux"))]
pub fn confine(_: &Placement, _: Instance, _: u32, _: Option<f64>) -> io::Result<()> {
    Err(io::Error::other("`machine-steal` needs Linux"))
}
