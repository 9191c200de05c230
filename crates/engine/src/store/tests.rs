use data_encoding::HEXLOWER;
use tallow_money::{Ppm, Total};

use super::codec::VERSION;
use super::*;
use crate::settings::{Change, Settings};

#[test]
fn a_record_of_a_newer_version_is_refused_by_name() {
    let mut bytes = Record::PaymentEnded([7; 16]).with_bytes(<[u8]>::to_vec);
    assert!(matches!(Record::read(&bytes), Ok(Record::PaymentEnded([7, ..]))));
    bytes[0] += 1;
    let error = Record::read(&bytes).unwrap_err().to_string();
    assert!(error.contains(&format!("newer Tallow stored this in version {}", VERSION + 1)), "{error}");
}

#[test]
fn a_record_without_a_mark_is_version_1() {
    let Ok(Record::Change(change)) = Record::read(&[7, 0, 0xfa, 1]) else { panic!("it is a change") };
    assert_eq!(*change, Change::Fee(Ppm(250)));
    assert!(Record::read(&[7, 0, 0xfa, 1, 0]).is_err());
}

/// A change here would let every old key pay again.
#[test]
fn the_hash_of_an_idempotency_key_never_changes() {
    let key = entry_key("sent", "amina".parse().unwrap(), "rent");
    assert_eq!(HEXLOWER.encode(&key), "f9cac0e9b1158aa759bbd4238f9344fc");
}

/// A checkpoint leaves out the settings that have these values.
#[test]
fn the_defaults_that_a_checkpoint_leaves_out_never_change() {
    let blank = Settings::default();
    assert_eq!((blank.fee_ppm, blank.quote_band_ppm), (Ppm(100), Ppm(20_000)));
    assert_eq!(blank.dust_of("USD".parse().unwrap()).total(), Total(1_000_000));
}
