use tallow_journal::{Entry, History};
use tallow_wire::{WallTime, sha256};

use crate::storage::HistoryIndex;

const ROWS: u64 = 30_000;

/// Three rows to a millisecond. One owner has nearly all of them, and the others a few, early or late.
fn entry(number: u64) -> Entry {
    let owner = match number {
        7 | 11 => "early",
        _ if number > ROWS - 500 && number.is_multiple_of(2) => "late",
        _ if number.is_multiple_of(1_000) => "quiet",
        _ => "busy",
    };
    let key = *sha256(&number.to_le_bytes()).first_chunk().unwrap();
    Entry {
        key,
        owner: owner.into(),
        at: WallTime(1_000 + number / 3),
        value: vec![0; 100 + number as usize % 200],
    }
}

#[test]
fn a_period_has_exactly_the_rows_that_were_written_in_it() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = HistoryIndex::open(folder.path()).unwrap();
    for first in (0..ROWS).step_by(100) {
        index.add((first..first + 100).map(entry).collect(), first + 100).unwrap();
    }
    let reader = index.reader();
    let times =
        [0, 1_000, 1_003, 1_004].into_iter().chain((1_500..11_500).step_by(397)).chain([10_999, 11_000]);
    for (since, owner) in
        times.flat_map(|time| ["early", "late", "quiet", "busy", "nobody"].map(|it| (time, it)))
    {
        let period = WallTime(since)..WallTime(since + 700);
        let walk =
            reader.walk_page(owner, None, 10_000, (Some(period.start), Some(period.end)), |_| true).unwrap();
        assert_eq!(walk.next, None);
        let wanted: Vec<_> =
            (0..ROWS).rev().map(entry).filter(|it| it.owner == owner && period.contains(&it.at)).collect();
        assert!(reader.entries_of(walk).unwrap() == wanted, "{owner} from {since}");
    }
}

#[test]
fn rows_of_a_wrong_clock_hide_no_others() {
    const YEAR: u64 = 365 * 86_400_000;
    let start = crate::clock::wall_time().0 - YEAR;
    // The clock is years behind, or ahead of the present, or a month ahead of what was then the present.
    let behind = [(0, 50), (0, 20_000), (start - YEAR / 12, 20_000)];
    let ahead = [(start + 2 * YEAR, 20_000), (start + YEAR / 12, 50), (start + YEAR / 12, 20_000)];
    for (wrong, rows) in behind.into_iter().chain(ahead) {
        let folder = tempfile::tempdir().unwrap();
        let is_right = |number: &u64| !(1_000..1_000 + rows).contains(number);
        let dated = |number| {
            let at = WallTime(if is_right(&number) { start } else { wrong } + number * 10);
            Entry { at, owner: if is_right(&number) { "shop" } else { "other" }.into(), ..entry(number) }
        };
        let count = rows + 3_000;
        HistoryIndex::open(folder.path()).unwrap().add((0..count).map(dated).collect(), 1).unwrap();
        let mut index = HistoryIndex::open(folder.path()).unwrap();
        if index.indexed() == 0 {
            index.add((0..count).map(dated).collect(), 1).unwrap();
        }
        let reader = index.reader();
        for numbers in [200..700, 500..count - 500, count - 900..count - 100, 0..count + 1_000] {
            let [since, until] = [numbers.start, numbers.end].map(|it| Some(WallTime(start + it * 10)));
            let walk = reader.walk_page("shop", None, 10_000, (since, until), |_| true).unwrap();
            let wanted = numbers.clone().rev().filter(|it| *it < count).filter(is_right).map(dated);
            assert!(reader.entries_of(walk).unwrap() == Vec::from_iter(wanted), "{wrong}: {numbers:?}");
        }
    }
}
