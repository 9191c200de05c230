//! What older and newer releases write.

use tallow_wire::{encode, sha256};

use super::*;

#[test]
fn a_newer_clients_request_is_refused_and_its_extra_fields_are_ignored() {
    let mut hub = Rig::opened();
    let longer = [ToHub { id: 7, request: Request::Ping }.to_bytes(), vec![1, 2, 3]].concat();
    for (bytes, reply) in
        [(vec![2, 7, 99, 1, 2], Reply::Refused(Refusal::Unsupported)), (longer, Reply::Pong)]
    {
        hub.deliver(NetEvent::Frame(Conn(ALICE.into()), &bytes));
        assert_eq!(hub.heard(ALICE), [FromHub::Answer { id: 7, reply }]);
    }
    assert!(hub.0.net.closed.is_empty());
}

#[test]
fn a_client_reads_past_what_only_a_newer_hub_sends() {
    let update = FromHub::Update(Update::default());
    assert_eq!(FromHub::from_bytes(&[update.to_bytes(), vec![1, 2, 3]].concat()), Ok(update));
    assert_eq!(FromHub::from_bytes(&[2, 99, 1, 2, 3]), Ok(FromHub::Unknown));
}

#[test]
fn a_movement_is_stored_where_the_first_release_stored_it_and_its_line_only_grows() {
    let mut hub = Rig::opened();
    hub.order(ALICE, once(5, transfer(BOB, 1))).unwrap();
    let mut row = |place: Vec<u8>| hub.0.journal.find(sha256(&place).first_chunk().unwrap());
    let (name, none, amount) = (5u128.to_le_bytes(), None::<Name>, whole(1));
    let posting = (Some(key(ALICE)), Some(key(BOB)), usd(), amount);
    assert_eq!(
        row(encode(&(0u8, key(ALICE), name))),
        Some(encode(&(1u8, 3u8, key(BOB), usd(), amount, none, amount)))
    );
    assert_eq!(
        row(encode(&(1u8, key(BOB), 2u64))),
        Some(encode(&(3u8, 2u64, 1_800_000_000_000u64, name, posting, none, None::<u8>, 5u64)))
    );
    assert_eq!(hub.0.journal.records.last().unwrap().1, encode(&(1u8, 0u8, 1u8, posting)));

    let (place, old) = (encode(&(1u8, key(BOB), 2u64)), encode(&(1u8, 2u64, 7u64, name, posting, none)));
    let (key_of_row, at) = (*sha256(&place).first_chunk().unwrap(), hub.0.now.wall);
    hub.0.journal.archive(tallow_journal::Entry { key: key_of_row, owner: String::new(), at, value: old });
    let line = crate::store::rows::find_line(&mut hub.0.journal, key(BOB), 2).unwrap();
    assert_eq!((line.at.0, line.key, line.posting.amount), (7, name, amount));
}

#[test]
fn a_newer_releases_record_is_named_as_such() {
    assert!(new_hub().replay(&[3, 0]).unwrap_err().0.contains("needs a newer Tallow"));
}

#[test]
fn a_hub_knows_before_it_starts_whether_it_could() {
    let (hub, mut records) = (Rig::opened(), Vec::new());
    hub.0.machine.checkpoint(&mut |record| records.push(record.to_vec()));
    let mut records: Vec<_> = records.iter().map(Vec::as_slice).collect();
    assert_eq!(new_hub().check(&records, &mut |_| None), Ok(()));

    let settings = Settings { operator: key(OPERATOR), assets: [("EUR".parse().unwrap(), 2)].into() };
    assert!(
        Hub::new(settings).unwrap().check(&records, &mut |_| None).unwrap_err().0.contains("cannot move")
    );
    records.push(&[99, 99]);
    assert!(new_hub().check(&records, &mut |_| None).is_err());
}
