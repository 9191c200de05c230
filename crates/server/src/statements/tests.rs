use std::borrow::Cow;

use tallow_journal::History;
use tallow_wire::encode;

use super::*;
use crate::storage::HistoryIndex;

#[test]
fn packets_since_an_upgrade_stand_after_the_first_releases_rows_on_pages_of_any_size() {
    let (account, method): (Name, Method) = ("amina".parse().unwrap(), "KES@nairobi".parse().unwrap());
    let old_credit = |amount| encode(&(2u8, account, "key", method, Total::whole(amount), WallTime(1)));
    let booking = Some(Booking { change: Signed::ZERO, balance: Total::whole(380).into() });
    let packets =
        HistoryRow { activity: Cow::Owned(Activity::Packets(account, method)), booking, sealed: Vec::new() };
    // The first two are versions of one entry.
    let rows = [(1, old_credit(100)), (1, old_credit(300)), (2, old_credit(100)), (3, packets.to_bytes())];
    let entry =
        |(key, value)| Entry { key: [key; 16], owner: "amina".into(), at: WallTime(key.into()), value };
    let folder = tempfile::tempdir().unwrap();
    let mut index = HistoryIndex::open(folder.path()).unwrap();
    index.add(rows.map(entry).into(), 1).unwrap();

    let ledger = Ledger { history: &index.reader(), account, method, sight: super::Sight::Full };
    for limit in [1, 2, 100] {
        let (mut next, mut lines) = (ledger.open(WallTime(0), WallTime(9)).ok(), Vec::new());
        while let Some(mark) = next {
            let (page, after) = ledger.page(mark, limit).unwrap();
            lines.extend(page.iter().map(|it| format!("{} {} {}", it.at.0, it.amount, it.balance.unwrap())));
            next = after;
        }
        assert_eq!(lines, ["3 -20.00 380.00", "2 100.00 400.00", "1 300.00 300.00"]);
    }
}
