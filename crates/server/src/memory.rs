//! How much memory this process may take.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// What `ulimit` allows.
pub fn own_limit() -> u64 {
    let limits = [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current);
    limits.into_iter().flatten().min().unwrap_or(u64::MAX)
}

/// The least of that, the machine's memory, and the limit of its container or service.
pub fn available() -> u64 {
    let system = rustix::system::sysinfo();
    let machine = u64::from(system.mem_unit).saturating_mul(system.totalram as _);
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    machine.min(own_limit()).min(group_limit(Path::new("/sys/fs/cgroup"), &groups))
}

/// A group's limit binds those below it. A container may see its own group at the root, whatever its path.
fn group_limit(root: &Path, groups: &str) -> u64 {
    let limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (root.into(), "memory.max"),
            "memory" => (root.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let read = |group: &Path| fs::read_to_string(root.join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(group).ancestors().filter_map(read).min()
    };
    groups.lines().filter_map(limit).min().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_a_group_and_those_above_it_counts() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("system/mirror/memory.max", "max\n"),
            ("system/memory.max", "2000\n"),
            ("memory/memory.limit_in_bytes", "1000\n"),
        ] {
            let file = root.path().join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, limit).unwrap();
        }
        assert_eq!(group_limit(root.path(), "0::/system/mirror\n"), 2000);
        assert_eq!(group_limit(root.path(), "4:memory:/docker/one\n1:cpu:/system\n0::/\n"), 1000);
        assert_eq!(group_limit(root.path(), "1:cpu:/system\n0::/user\n"), u64::MAX);
    }
}
