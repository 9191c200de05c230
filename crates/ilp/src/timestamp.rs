//! The two ways in which Interledger writes a time (RFC 30), from and to milliseconds since 1970.

use time::{Date, Month, UtcDateTime};

use crate::oer::{Malformed, Result};

/// The last millisecond of the year 9999.
pub const LATEST_MS: u64 = 253_402_300_799_999;
/// The widths of the fields of `YYYYMMDDHHmmSSfff`.
const WIDTHS: [usize; 7] = [4, 2, 2, 2, 2, 2, 3];

/// `YYYYMMDDHHmmSSfff`, as in a Prepare. A time after [`LATEST_MS`] is written as that.
pub fn encode_fixed(ms: u64) -> [u8; 17] {
    let ms = ms.min(LATEST_MS);
    let at = UtcDateTime::from_unix_timestamp((ms / 1000) as i64).expect("a year from 1970 to 9999");
    let (year, month, day) = at.to_calendar_date();
    let [month, day, hour, minute, second] =
        [month.into(), day, at.hour(), at.minute(), at.second()].map(u64::from);
    let fields = [year as u64, month, day, hour, minute, second, ms % 1000];
    let mut text = [0; 17];
    let mut digits = text.iter_mut().rev();
    for (mut field, width) in fields.into_iter().zip(WIDTHS).rev() {
        for digit in digits.by_ref().take(width) {
            (*digit, field) = (b'0' + (field % 10) as u8, field / 10);
        }
    }
    text
}

/// A time before 1970 reads as zero: it has expired either way.
pub fn decode_fixed(text: &[u8]) -> Result<u64> {
    if text.len() != 17 || !text.iter().all(u8::is_ascii_digit) {
        return Err(Malformed::Timestamp);
    }
    let mut digits = text.iter().map(|digit| u16::from(digit - b'0'));
    let [year, month, day, hour, minute, second, ms] =
        WIDTHS.map(|width| digits.by_ref().take(width).fold(0, |field, digit| field * 10 + digit));
    let at = Month::try_from(month as u8)
        .and_then(|month| Date::from_calendar_date(year.into(), month, day as u8))
        .and_then(|date| date.with_hms(hour as u8, minute as u8, second as u8))
        .map_err(|_| Malformed::Timestamp)?;
    Ok(u64::try_from(at.as_utc().unix_timestamp() * 1000 + i64::from(ms)).unwrap_or(0))
}

/// `YYYYMMDDHHmmSS[.fff]Z` without trailing zeros, as in a BTP Error.
pub fn encode_variable(ms: u64) -> String {
    let digits: String = encode_fixed(ms).into_iter().map(char::from).collect();
    let (seconds, fraction) = digits.split_at(14);
    match fraction.trim_end_matches('0') {
        "" => format!("{seconds}Z"),
        fraction => format!("{seconds}.{fraction}Z"),
    }
}
