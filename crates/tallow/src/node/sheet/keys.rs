//! The key under which each row is paid, which must find that row again in a later version of the file.

use std::collections::HashMap;

use anyhow::{bail, ensure};
use data_encoding::HEXLOWER;
use tallow_engine::business::Id;
use tallow_engine::{Address, LONGEST_KEY};
use tallow_money::{Method, Total};
use tallow_wire::sha256;

use super::is_formula_error;

/// A spreadsheet may save a longer number as `2.02701E+14`.
const MOST_DIGITS_KEPT: usize = 11;
/// No sum of rows' keys comes near it.
const KEYED: u128 = u128::MAX;

pub type Digest = [u8; 12];

/// A row's key is the batch's, then its `key` cell. Without that column, what it pays to whom stands in, so that
/// rows may be added, removed or sorted between runs.
#[derive(Clone)]
pub struct Keys<'a> {
    batch: Option<&'a str>,
    are_verbatim: bool,
    /// By [`digest`]. With a `key` column: the line of each key so far. Without: how many rows so far pay the same
    /// to the same receiver.
    seen: HashMap<Digest, u32>,
    pub(super) fingerprint: Fingerprint,
}

/// What must stay the same in every run under one batch's key, since a row could otherwise be paid twice or never.
///
/// That is whether the file has a `key` column, and if not, the rows that an edit would make strangers. Only their
/// places tell apart those that pay one receiver the same, and a row with `deliver` is known by that cell.
#[derive(Clone, Default)]
pub struct Fingerprint {
    has_keys: bool,
    /// Of the keys of those rows, so that their order does not matter.
    sum: u128,
    /// The same for all rows.
    sum_of_all: u128,
    first_line: Option<u64>,
}

impl<'a> Keys<'a> {
    pub fn new(batch: Option<&'a str>, are_verbatim: bool) -> Self {
        Self { batch, are_verbatim, seen: HashMap::new(), fingerprint: Fingerprint::default() }
    }

    pub(super) fn has_batch(&self) -> bool {
        self.batch.is_some()
    }

    /// For a row that has this `key` cell, or else pays `what`.
    pub(super) fn next(
        &mut self,
        line: u64,
        cell: Option<&str>,
        what: &str,
        is_exact: bool,
    ) -> anyhow::Result<String> {
        self.fingerprint.has_keys = cell.is_some();
        let own = match cell {
            Some("") => bail!("the key is empty"),
            Some(key) if !self.are_verbatim && is_formula_error(key) => bail!(
                "the key {key:?} looks like a spreadsheet's error: mend its formula. If the row has been paid under \
                 this key, keep it, and say --verbatim-keys"
            ),
            Some(key) if !self.are_verbatim && is_reformatted(key) => bail!(
                "a spreadsheet may change the key {key:?}, or has done so, and that row would be paid again. In a new \
                 file, begin each key with a word that is no month, and use only ASCII, with no `?`. To go on with one \
                 that has been run, give it the keys of its first run, and say --verbatim-keys"
            ),
            Some(key) => match self.seen.insert(digest(key), line.try_into()?) {
                Some(first) => bail!("the key {key:?} is on line {first} too"),
                None => {
                    self.fingerprint.sum_of_all += number_of(digest(key));
                    key.into()
                }
            },
            None => {
                let repeat = *self.seen.entry(digest(what)).and_modify(|count| *count += 1).or_default();
                let own = stand_in(what, repeat);
                let number = number_of(own);
                self.fingerprint.sum_of_all += number;
                if repeat > 0 || is_exact {
                    self.fingerprint.first_line.get_or_insert(line);
                    self.fingerprint.sum += number;
                }
                HEXLOWER.encode(&own)
            }
        };
        let key = self.batch.map_or(own.clone(), |batch| format!("{batch}/{own}"));
        ensure!(key.len() <= LONGEST_KEY, "the key {key:?} is over {LONGEST_KEY} bytes");
        Ok(key)
    }
}

/// What a row without `deliver` is known by.
pub(super) fn what_is_paid(to: &Address, amount: Total, from: Method) -> String {
    format!("{to} {amount} {from}")
}

fn number_of(digest: Digest) -> u128 {
    digest.iter().fold(0, |sum, byte| sum << 8 | u128::from(*byte))
}

fn stand_in(what: &str, repeat: u32) -> Digest {
    digest(&format!("{what} {repeat}"))
}

/// The key of the first row that pays this, in a file with no `key` column.
pub fn plain_key(batch: &str, to: &Address, amount: Total, from: Method) -> String {
    format!("{batch}/{}", HEXLOWER.encode(&stand_in(&what_is_paid(to, amount, from), 0)))
}

impl Fingerprint {
    pub fn has_keys(&self) -> bool {
        self.has_keys
    }

    pub fn id(&self) -> Id {
        id(if self.has_keys { KEYED } else { self.sum })
    }

    pub fn of_all_rows(&self) -> Id {
        id(self.sum_of_all)
    }

    pub fn check_against(&self, first_run: Id) -> anyhow::Result<()> {
        if first_run == self.id() {
            return Ok(());
        }
        let place = self.first_line.map(|line| format!(", such as line {line},")).unwrap_or_default();
        let change = if self.has_keys || first_run == id(KEYED) {
            "the `key` column has been added or removed".into()
        } else {
            format!("rows that have `deliver`, or that pay one receiver the same amount{place} have changed")
        };
        bail!(
            "{change} since the first run under this --key, so it cannot be told which rows are paid. Put the file \
             back as it was, and pay anything else from another file, under another --key"
        )
    }
}

fn id(number: u128) -> Id {
    format!("{number:032x}").parse().expect("it has 32 digits")
}

/// Whether a spreadsheet would save the cell differently, or has done so: `0017`, `17.0`, `2.02701E+14`, `5%`, `2027-01`, `may-17`.
fn is_reformatted(key: &str) -> bool {
    // A file that is opened or saved in another code page turns `José` into `JosÃ©`, and `Łukasz` into `?ukasz`.
    if !key.is_ascii() || key.contains('?') {
        return true;
    }
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    if is_digits(key) {
        return key.len() > MOST_DIGITS_KEPT || (key.len() > 1 && key.starts_with('0'));
    }
    let key = key.to_lowercase().replace(", ", " ");
    let is_number =
        key.trim_matches(['%', '$', '+', '-', '(', ')', ' ']).replace(',', "").parse::<f64>().is_ok();
    let is_date_part = |part: &str| (is_digits(part) && part.len() <= 4) || is_month(part);
    let is_date = |text: &str| text.splitn(3, ['-', '/', '.', ':', ' ']).all(is_date_part);
    let clock = key.trim_end_matches("am").trim_end_matches("pm").trim_end();
    let has_time = |(day, time): (&str, &str)| time.contains(':') && is_date(day) && is_date(time);
    let is_moment = is_date(clock) || clock.rsplit_once([' ', 't']).is_some_and(has_time);
    ((is_number || is_moment) && key.contains(|it: char| it.is_ascii_digit()))
        || key.starts_with(['=', '+', '-', '@'])
        || matches!(key.as_str(), "true" | "false")
}

/// A month's name in English, or its beginning, with any day or year that is joined to it: `Sept`, `mar1`.
fn is_month(part: &str) -> bool {
    let name = part.trim_matches(|it: char| it.is_ascii_digit()).to_lowercase();
    let months = "january february march april may june july august september october november december";
    name.len() >= 3 && part.len() <= name.len() + 4 && months.split(' ').any(|month| month.starts_with(&name))
}

pub fn digest(text: &str) -> Digest {
    *sha256(text.as_bytes()).first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_a_spreadsheet_would_change_is_refused() {
        let key = |cell, are_verbatim| Keys::new(Some("may"), are_verbatim).next(2, Some(cell), "", false);
        let changed = ["0017", "202701060000123", "2.02701E+14", "2,02701E+14", "17.0", "+254700", "12e3"];
        for cell in changed.into_iter().chain([
            "2027-01",
            "1/17/2027",
            "3-4",
            "10:30",
            "may-17",
            "17 Sept 2027",
            "MAR1",
            "Jan 5, 2027",
            "2027-01-05 10:30",
            "2027-01-05T10:30:00",
            "1/5/27 2:30 PM",
            "5%",
            "$5",
            "(5)",
            "1,000.50",
            "true",
            "=A1",
            "+A1",
            "-A1",
            "@x",
            "17+",
            "€5",
            "wage-José",
            "wage-?ukasz",
            "O’Brien",
        ]) {
            assert!(key(cell, false).unwrap_err().to_string().contains("spreadsheet"), "{cell}");
            assert_eq!(key(cell, true).unwrap(), format!("may/{cell}"));
        }
        for cell in [
            "0",
            "17",
            "20270106001",
            "E0017",
            "rent/1",
            "2027-01-00017",
            "1-2-3-4",
            "nan",
            "inf",
            "may",
            "may-rent-17",
            "mayo-17",
            "jan-00017",
            "T17",
            "rent 10:30",
            "pm",
            "true-up",
        ] {
            assert_eq!(key(cell, false).unwrap(), format!("may/{cell}"));
        }
    }

    /// Each word is a row. `!` marks one with `deliver`, and `#` one with a key.
    #[test]
    fn a_file_may_change_only_in_ways_that_leave_each_row_known() {
        let fingerprint = |rows: &str| {
            let mut keys = Keys::new(Some("may"), false);
            for (line, row) in (2..).zip(rows.split(' ')) {
                keys.next(line, row.strip_prefix('#'), row, row.starts_with('!')).unwrap();
            }
            keys.fingerprint
        };
        for (first, later, is_known) in [
            ("a b c", "d c a", true),
            ("a a b b c !e", "!e d b a b a", true),
            ("#a #b", "#c", true),
            ("a a b", "a b", false),
            ("a b", "a a b", false),
            ("a b", "!a b", false),
            ("!a b", "!c b", false),
            ("a b", "#a #b", false),
            ("#a #b", "a b", false),
        ] {
            let check = fingerprint(later).check_against(fingerprint(first).id());
            assert_eq!(check.is_ok(), is_known, "{first}, then {later}");
        }
    }
}
