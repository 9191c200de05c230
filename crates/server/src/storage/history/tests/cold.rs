//! Lookups that answer later.

use rustix::fs::{Advice, fadvise};

use super::*;

#[test]
fn a_cold_row_is_fetched_and_never_hides_a_later_one() {
    // In memory, no file is ever cold.
    let folder = tempfile::tempdir_in("/var/tmp").unwrap();
    let mut index = filled(folder.path());
    let newer = Entry { value: vec![7], ..entry(9) };
    for (wanted, change) in [(entry(5), None), (newer.clone(), Some(newer))] {
        let is_cold = (0..100).any(|_| {
            let rows = fs::File::open(folder.path().join("rows")).unwrap();
            fadvise(rows, 0, None, Advice::DontNeed).unwrap();
            index.fetches = Fetches::default();
            index.fetch(&wanted.key, Whereabouts::AtHand) == Whereabouts::OnDisk
        });
        assert!(is_cold);
        while index.fetch(&wanted.key, Whereabouts::AtHand) != Whereabouts::AtHand {
            thread::yield_now();
        }
        index.add(change.into_iter().collect(), COUNT).unwrap();
        assert_eq!(index.find(&wanted.key).unwrap(), Some(wanted.value));
    }
}
