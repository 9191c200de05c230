//! The keys of a row's tries, and what the node remembers of a row between them.

use data_encoding::HEXLOWER;
use tallow_journal::Context;
use tallow_money::Name;
use tallow_wire::sha256;

use crate::store::{Memo, entry_key};
use crate::types::refusal::LONGEST_KEY;

const DIGEST_BYTES: usize = 12;
const LONGEST_SUFFIX: usize = " (try 4294967295)".len();

/// The key of a row's second or later try. A hash stands for the end of a key that leaves no room for the number.
pub fn key_of_try(row_key: &str, number: u32) -> String {
    let key = format!("{row_key} (try {number})");
    if key.len() <= LONGEST_KEY { key } else { shortened(row_key, &digest(row_key), number) }
}

fn shortened(start: &str, digest: &str, number: u32) -> String {
    let suffix = format!("~{digest} (try {number})");
    format!("{}{suffix}", &start[..start.floor_char_boundary(LONGEST_KEY - suffix.len())])
}

fn digest(key: &str) -> String {
    HEXLOWER.encode(&sha256(key.as_bytes())[..DIGEST_BYTES])
}

/// A key, read as that of a try. Any payment may be a row's first.
#[derive(Clone, Copy)]
pub(crate) struct TryKey<'a> {
    pub stem: &'a str,
    pub number: u32,
}

impl<'a> TryKey<'a> {
    pub fn of(key: &'a str) -> Self {
        Self::from_parts(key, key.strip_suffix(')').and_then(|key| key.rsplit_once(" (try ")))
    }

    pub(super) fn from_parts(key: &'a str, parts: Option<(&'a str, &str)>) -> Self {
        let later = parts.and_then(|(stem, number)| Some(Self { stem, number: number.parse().ok()? }));
        later.unwrap_or(Self { stem: key, number: 1 })
    }

    /// The start and the hash of the row's key, if that is too long.
    fn abridged(self) -> Option<(&'a str, &'a str)> {
        self.stem.rsplit_once('~').filter(|(_, end)| self.number > 1 && end.len() == 2 * DIGEST_BYTES)
    }

    /// The same for all tries of a row.
    pub(in crate::payments) fn series(self) -> String {
        self.abridged().map_or_else(|| digest(self.stem), |(_, digest)| digest.into())
    }

    pub fn next(self) -> Option<String> {
        self.sibling(self.number.checked_add(1)?)
    }

    /// `None` if the part of the row's key that it needs has been cut off.
    fn sibling(self, number: u32) -> Option<String> {
        match self.abridged() {
            None if number > 1 => Some(key_of_try(self.stem, number)),
            None => Some(self.stem.into()),
            Some((start, digest)) => (number > 1 && number.ilog10() >= self.number.ilog10())
                .then(|| shortened(start, digest, number)),
        }
    }

    fn whole(self, account: Name) -> Memo<String> {
        Memo::new(entry_key("long row", account, &self.series()))
    }

    /// For a first try, whose key the later ones may have no room for.
    pub fn keep_if_long(self, cx: &mut Context<'_>, account: Name) {
        if self.number == 1 && self.stem.len() + LONGEST_SUFFIX > LONGEST_KEY {
            self.whole(account).write(cx, &self.stem.into());
        }
    }

    /// The keys of the tries before it, latest first. `None` is one that was cut off, and that no first try has left.
    pub fn earlier(
        self,
        cx: &mut Context<'_>,
        account: Name,
    ) -> impl Iterator<Item = Option<String>> + use<'a> {
        let whole = self.abridged().and_then(|_| self.whole(account).find(cx));
        (1..self.number).rev().map(move |number| match &whole {
            Some(stem) => TryKey { stem, number: 1 }.sibling(number),
            None => self.sibling(number),
        })
    }

    fn stop(self, account: Name) -> Memo<bool> {
        Memo::new(entry_key("stopped row", account, &self.series()))
    }

    pub fn is_stopped(self, cx: &mut Context<'_>, account: Name) -> bool {
        self.stop(account).find(cx).is_some()
    }

    /// No new try of its row is taken from now on.
    pub fn stop_row(self, cx: &mut Context<'_>, account: Name) {
        if !self.is_stopped(cx, account) {
            self.stop(account).write(cx, &true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_try_leads_to_the_next_of_its_series() {
        let long = (110..=LONGEST_KEY).map(|length| "x".repeat(length));
        for row in long.chain(["may/17".into(), "é".repeat(64)]) {
            let mut key = row.clone();
            for number in 2..=101 {
                let (before, next) = (TryKey::of(&key), key_of_try(&row, number));
                assert_eq!(before.next().as_ref(), Some(&next));
                assert_eq!(TryKey::of(&next).series(), before.series());
                assert!(TryKey::of(&next).sibling(number - 1).is_none_or(|it| it == key));
                key = next;
            }
        }
    }
}
