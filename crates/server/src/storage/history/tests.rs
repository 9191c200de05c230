use std::fs;

use tallow_wire::WallTime;

use super::*;

mod cold;
mod size;

const OWNERS: [&str; 3] = ["ana", "bo", "cy"];
/// Enough for several flushes and merges.
const COUNT: u64 = 40_000;

fn entry(number: u64) -> Entry {
    let (key, owner) = (u128::from(number).to_le_bytes(), OWNERS[number as usize % 3].into());
    Entry { key, owner, at: WallTime(number), value: number.to_le_bytes().repeat(40) }
}

/// Adds, as a process would, the entries that the index lacks. Entry `n` ends at byte `n + 1` of the archive.
fn filled(folder: &Path) -> HistoryIndex {
    let mut index = HistoryIndex::open(folder).unwrap();
    for number in index.indexed()..COUNT {
        index.add(vec![entry(number)], number + 1).unwrap();
        index.finish_flush().unwrap();
    }
    index
}

fn listed(reader: &HistoryReader, owner: &str) -> Vec<Entry> {
    let mut all = reader.page(owner, None, 700).unwrap();
    while all.next.is_some() {
        let page = reader.page(owner, all.next, 700).unwrap();
        all.entries.extend(page.entries);
        all.next = page.next;
    }
    all.entries
}

#[test]
fn every_entry_is_found_and_listed_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    drop(filled(folder.path()));
    let kept = HistoryIndex::open(folder.path()).unwrap().indexed();
    assert!(COUNT - kept < 7_000, "a start adds again only what was in memory");

    let reader = filled(folder.path()).reader();
    for number in 0..2 * COUNT {
        assert_eq!(reader.find(&entry(number).key).unwrap(), (number < COUNT).then(|| entry(number)));
    }
    let expected: Vec<_> = (0..COUNT).rev().filter(|number| number % 3 == 1).map(entry).collect();
    assert!(listed(&reader, "bo") == expected);
    assert_eq!(reader.page("nobody", None, 10).unwrap(), Page::default());
}

#[test]
fn a_later_entry_replaces_one_with_the_same_key() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = filled(folder.path());
    let replacement = Entry { value: vec![7; FLUSH_BYTES / 4], ..entry(3) };
    for _ in 0..40 {
        index.add(vec![replacement.clone()], COUNT + 1).unwrap();
        index.finish_flush().unwrap();
    }
    assert!(index.find(&replacement.key).unwrap() == Some(replacement.value.clone()));
    let listed = listed(&index.reader(), "ana");
    assert!(listed[0] == replacement);
    assert_eq!(listed.len() as u64, COUNT.div_ceil(3));
}

#[test]
fn a_key_that_was_once_missing_is_replaced_like_any_other() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = HistoryIndex::open(folder.path()).unwrap();
    let newer = Entry { value: vec![7], ..entry(3) };
    assert_eq!(index.find(&newer.key).unwrap(), None);
    index.add(vec![entry(0), entry(3), entry(1), entry(6), newer.clone()], 1).unwrap();
    assert_eq!(index.find(&newer.key).unwrap(), Some(vec![7]));
    assert_eq!(listed(&index.reader(), "ana"), [newer, entry(6), entry(0)]);
}

#[test]
fn an_entry_that_changes_between_two_pages_is_listed_once() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = filled(folder.path());
    let reader = index.reader();
    let changed = |number, version| Entry { value: vec![version; FLUSH_BYTES / 4], ..entry(number) };
    let mut change = |number, version| {
        index.add(vec![changed(number, version)], COUNT + 1).unwrap();
        index.finish_flush().unwrap();
    };
    [6, 9, 6].into_iter().for_each(|number| change(number, 1));
    let first = reader.page("ana", None, 1).unwrap();
    for version in 2..=5 {
        [3, 6, 9, 3 * COUNT].into_iter().for_each(|number| change(number, version));
    }
    let rest = reader.page("ana", first.next, usize::MAX).unwrap();

    let unchanged = (12..COUNT).rev().filter(|number| number % 3 == 0).map(entry);
    let expected = [changed(9, 5)].into_iter().chain(unchanged).chain([changed(3, 5), entry(0)]);
    assert!(first.entries == [changed(6, 1)] && rest.entries.into_iter().eq(expected));
}

#[test]
fn a_cursor_opens_only_its_owners_history() {
    let folder = tempfile::tempdir().unwrap();
    let reader = filled(folder.path()).reader();
    let cursor = reader.page("ana", None, 1).unwrap().next.unwrap();
    let own = reader.page("bo", None, 1).unwrap().next.unwrap();
    let rows = [cursor.row, cursor.row + 1, 0, 5, u64::MAX];
    for wrong in
        rows.into_iter().flat_map(|row| [PageCursor { row, ..own }, PageCursor { newest: row, ..own }])
    {
        assert_eq!(reader.page("bo", Some(wrong), 1).unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
    assert!(!folder.path().join("damaged").exists());
}

#[test]
fn a_flipped_bit_never_gives_a_wrong_answer_and_a_restart_repairs_it() {
    for victim in ["rows", "run-", "manifest"] {
        let folder = tempfile::tempdir().unwrap();
        drop(filled(folder.path()));
        for file in fs::read_dir(folder.path()).unwrap().map(Result::unwrap) {
            if file.file_name().to_string_lossy().starts_with(victim) {
                let mut bytes = fs::read(file.path()).unwrap();
                bytes[12] ^= 1;
                fs::write(file.path(), bytes).unwrap();
            }
        }
        let mut damaged = HistoryIndex::open(folder.path()).unwrap();
        for number in 0..damaged.indexed() {
            assert!(
                damaged.find(&entry(number).key).map_or(true, |found| found == Some(entry(number).value))
            );
        }
        drop(damaged);
        let mut rebuilt = filled(folder.path());
        assert!((0..COUNT).all(|number| rebuilt.find(&entry(number).key).unwrap().is_some()), "{victim}");
    }
}

#[test]
fn a_read_that_fails_has_the_next_start_build_the_index_again() {
    let folder = tempfile::tempdir().unwrap();
    let (mut index, rows) = (filled(folder.path()), folder.path().join("rows"));
    let sound = fs::read(&rows).unwrap();
    fs::write(&rows, []).unwrap();
    assert!(index.find(&entry(0).key).is_err());
    drop(index);
    fs::write(&rows, sound).unwrap();
    assert_eq!(HistoryIndex::open(folder.path()).unwrap().indexed(), 0);
}

fn followed(reader: &HistoryReader, mut place: u64, owner: Option<&str>) -> Vec<(Entry, u64)> {
    let mut entries = Vec::new();
    while place < reader.end().unwrap() {
        let stretch = reader.after(place, owner).unwrap();
        entries.extend(stretch.entries);
        place = stretch.next;
    }
    entries
}

#[test]
fn a_follower_gets_each_entry_once_at_places_that_outlast_the_index() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [first, rebuilt] = [0, 1].map(|which| filled(folders[which].path()).reader());
    let all = followed(&first, 0, None);
    assert!(all.iter().map(|(entry, _)| entry.clone()).eq((0..COUNT).map(entry)));

    for seen in [1, 20_000, all.len() - 10, all.len()] {
        let (place, rest) = (all[seen - 1].1, &all[seen..]);
        assert!(followed(&rebuilt, place, None) == rest);
        assert!(
            followed(&rebuilt, place, Some("bo")).iter().eq(rest.iter().filter(|(e, _)| e.owner == "bo"))
        );
    }
    for place in [1, first.end().unwrap() - 1, first.end().unwrap() + 1, u64::MAX] {
        assert_eq!(first.after(place, Some("bo")).unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
}

#[test]
fn a_damaged_row_is_not_taken_for_a_bad_cursor_and_the_next_start_mends_it() {
    // In a row's length, and in its body.
    for into_row in [2, 100] {
        let folder = tempfile::tempdir().unwrap();
        let index = filled(folder.path());
        let reader = index.reader();
        let place = reader.after(0, None).unwrap().entries[200].1;
        assert_eq!(reader.after(place + 1, None).unwrap_err().kind(), io::ErrorKind::InvalidInput);
        let mut rows = fs::read(folder.path().join("rows")).unwrap();
        rows[place as usize + into_row] ^= 1;
        fs::write(folder.path().join("rows"), rows).unwrap();

        assert_eq!(reader.after(0, None).unwrap().next, place);
        assert_eq!(reader.after(place, None).unwrap_err().kind(), io::ErrorKind::InvalidData);
        drop(index);
        assert_eq!(filled(folder.path()).reader().after(place, None).unwrap().entries[0].0, entry(201));
    }
}

#[test]
fn a_run_of_another_index_of_the_same_history_is_not_taken_for_this_ones() {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    drop((filled(own.path()), filled(other.path())));
    for file in fs::read_dir(other.path()).unwrap().map(|file| file.unwrap().file_name()) {
        if file.to_string_lossy().starts_with("run-") {
            let mut bytes = fs::read(other.path().join(&file)).unwrap();
            bytes.resize(fs::metadata(own.path().join(&file)).unwrap().len() as usize, 0);
            fs::write(own.path().join(file), bytes).unwrap();
        }
    }
    assert_eq!(filled(own.path()).find(&entry(5).key).unwrap(), Some(entry(5).value));
}
