//! An index that is large enough to merge runs beside its flushes, and to keep filters in files.

use rustix::fs::{CWD, Mode, mkfifoat};

use super::*;

const BATCH: u64 = 1_000;
const LARGE: u64 = 450_000;

/// One in five takes the key of an earlier one, and owners come back after long pauses.
fn small(number: u64) -> Entry {
    let key = u128::from(if number.is_multiple_of(5) { number / 5 } else { number }).to_le_bytes();
    let value = number.to_le_bytes().into();
    Entry { key, owner: (number % 90_001).to_string(), at: WallTime(number), value }
}

fn grow(index: &mut HistoryIndex, count: u64) {
    for first in (index.indexed()..count).step_by(BATCH as usize) {
        index.add((first..first + BATCH).map(small).collect(), first + BATCH).unwrap();
        index.finish_flush().unwrap();
    }
}

fn reopened(folder: &Path) -> HistoryIndex {
    let mut index = HistoryIndex::open(folder).unwrap();
    index.loading.take().map(finish).transpose().unwrap();
    grow(&mut index, LARGE);
    index.upkeep.finish_merges().unwrap();
    index
}

fn assert_whole(reader: &HistoryReader, count: u64) {
    for number in (1..count).step_by(7).filter(|number| number % 5 > 0) {
        let last = if number * 5 < count { number * 5 } else { number };
        assert_eq!(reader.find(&small(number).key).unwrap(), Some(small(last)));
    }
    let chain = reader.chain(reader.newest("17").unwrap()).map(|row| row.unwrap().1);
    assert!(chain.eq((0..count).rev().filter(|number| number % 90_001 == 17).map(small)));
}

fn reads_by_this_thread() -> u64 {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("syscr: ")).unwrap().parse().unwrap()
}

#[test]
fn a_new_key_seldom_costs_the_logic_a_read_though_its_owner_is_on_disk() {
    let folder = tempfile::tempdir().unwrap();
    drop(reopened(folder.path()));
    let (mut index, before) = (reopened(folder.path()), reads_by_this_thread());
    for number in (LARGE..LARGE + 25_000).filter(|number| number % 5 > 0) {
        assert_eq!(index.find(&small(number).key).unwrap(), None);
        index.add(vec![small(number)], number + 1).unwrap();
    }
    assert!(reads_by_this_thread() - before < 200);
}

#[test]
fn a_filter_that_is_damaged_is_made_again() {
    let folder = tempfile::tempdir().unwrap();
    drop(reopened(folder.path()));
    let mut files = fs::read_dir(folder.path()).unwrap().map(|file| file.unwrap().path());
    let filter = files.find(|path| path.extension().is_some()).unwrap();
    let sound = fs::read(&filter).unwrap();
    fs::write(&filter, [&[0; 4096], &sound[4096..]].concat()).unwrap();
    assert_whole(&reopened(folder.path()).reader(), LARGE);
    assert!(fs::read(&filter).unwrap() == sound);
}

#[test]
fn flushes_go_on_while_a_merge_is_stuck() {
    let (folder, count) = (tempfile::tempdir().unwrap(), 2 * LARGE);
    let mut index = HistoryIndex::open(folder.path()).unwrap();
    // Only a large merge saves a filter, and opening a pipe to write waits for a reader.
    let pipes = Vec::from_iter((0..100).map(|id| folder.path().join(format!("run-{id}.filter"))));
    pipes.iter().for_each(|pipe| mkfifoat(CWD, pipe, Mode::RWXU).unwrap());
    grow(&mut index, count);
    let stored = index.reader.layers().stored.clone();
    assert!(stored.empty_successor().indexed > count - 60_000);
    assert_whole(&index.reader(), count);

    let is_unfinished =
        |run: &Path| run.exists() && stored.runs.iter().all(|it| !run.ends_with(it.shape.file_name()));
    let stuck = Vec::from_iter(pipes.iter().filter(|pipe| is_unfinished(&pipe.with_extension(""))).cloned());
    assert!(!stuck.is_empty());
    stuck.into_iter().for_each(|pipe| drop(std::thread::spawn(move || fs::read(pipe))));
    index.upkeep.finish_merges().unwrap();
    assert!(index.reader.layers().stored.runs.len() < stored.runs.len());
    drop(index);
    pipes.iter().for_each(|pipe| drop(fs::remove_file(pipe)));
    let mut index = HistoryIndex::open(folder.path()).unwrap();
    grow(&mut index, count);
    assert_whole(&index.reader(), count);
}

#[test]
fn a_reader_sees_all_that_was_committed_while_flushes_and_merges_run() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = HistoryIndex::open(folder.path()).unwrap();
    let ((commits, committed), reader) = (std::sync::mpsc::channel(), index.reader());
    let reading = std::thread::spawn(move || {
        for last in committed.into_iter().step_by(9).map(small) {
            assert_eq!(reader.find(&last.key).unwrap().map(|found| found.at >= last.at), Some(true));
            let mut chain = reader.chain(reader.newest(&last.owner).unwrap());
            assert!(chain.any(|row| row.unwrap().1 == last));
        }
    });
    for first in (0..LARGE).step_by(BATCH as usize) {
        index.add((first..first + BATCH).map(small).collect(), first + BATCH).unwrap();
        commits.send(first + BATCH - 1).unwrap();
    }
    drop(commits);
    reading.join().unwrap();
    assert_whole(&index.reader(), LARGE);
}
