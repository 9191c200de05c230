//! What the fuzz targets share.

use arbitrary::Arbitrary;
use tallow_journal::{Checkpoint, Context, Entry, Machine, Urgency};
use tallow_money::{Amount, Method, Total};
use tallow_wire::{Malformed, NetEvent, SecretKey, Time};

/// The signatures and ids in a real message are out of a fuzzer's reach, so it damages real messages too.
#[derive(Arbitrary, Debug)]
pub enum Damage {
    Set {
        at: u16,
        byte: u8,
    },
    Splice {
        at: u16,
        remove: u8,
        insert: Vec<u8>,
    },
    /// Puts a number of any size in the place of a postcard varint.
    Number {
        at: u16,
        value: Number,
    },
    Cut {
        at: u16,
    },
    Replace(Vec<u8>),
}

/// Spread evenly over the orders of magnitude, and often next to a power of two.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Number {
    digits: u8,
    shift: u8,
    less: bool,
}

impl Damage {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let length = bytes.len();
        let mut splice = |at: u16, remove: usize, insert: &[u8]| {
            let at = usize::from(at) % (length + 1);
            bytes.splice(at..(at + remove).min(length), insert.iter().copied());
        };
        match self {
            Self::Set { at, byte } => splice(*at, 1, &[*byte]),
            Self::Splice { at, remove, insert } => splice(*at, usize::from(*remove), insert),
            Self::Cut { at } => splice(*at, length, &[]),
            Self::Replace(other) => splice(0, length, other),
            Self::Number { at, value } => {
                let at = usize::from(*at) % (length + 1);
                let end =
                    bytes[at..].iter().position(|byte| *byte < 0x80).map_or(length, |last| at + last + 1);
                bytes.splice(at..end, tallow_wire::encode(&value.total().0));
            }
        }
    }
}

impl Number {
    pub fn total(self) -> Total {
        Total((u128::from(self.digits) << (self.shift % 104)).saturating_sub(self.less.into()))
            .min(Total::MAX)
    }

    pub fn amount(self) -> Amount {
        self.total().saturating_amount()
    }

    pub fn small(self) -> u32 {
        self.total().0.try_into().unwrap_or(u32::MAX)
    }
}

/// A machine each of whose records is one byte, repeated.
pub struct Scribe;

impl Machine for Scribe {
    fn replay(&mut self, record: &[u8]) -> Result<(), Malformed> {
        assert!(record.iter().all(|byte| usize::from(*byte) == record.len()), "a record was changed");
        Ok(())
    }
    fn checkpoint(&self, out: &mut Checkpoint<'_>) {
        out(&[1]);
    }
    fn start(&mut self, _: &mut Context<'_>) {}
    fn on_net(&mut self, _: &mut Context<'_>, _: NetEvent<'_>) {}
    fn end_round(&mut self, _: &mut Context<'_>) {}
    fn deadline(&self) -> Option<Time> {
        None
    }
}

impl Scribe {
    pub fn append(cx: &mut Context<'_>, length: u8, archive: bool) {
        let record = vec![length; length.into()];
        cx.journal.append(Urgency::Now, &record);
        if archive {
            cx.journal.archive(Entry {
                key: [length; 16],
                owner: String::new(),
                at: cx.now.wall,
                value: record,
            });
        }
    }
}

pub fn key(index: usize) -> SecretKey {
    thread_local!(static KEYS: [SecretKey; 4] = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32])));
    KEYS.with(|keys| keys[index % keys.len()].clone())
}

pub fn method(euros: bool) -> Method {
    if euros { "EUR@hub" } else { "USD@hub" }.parse().expect("it is a method")
}

/// A hub whose operator has key 0.
pub fn hub() -> tallow_ledger::Hub {
    let assets = [false, true].map(|euros| (method(euros).asset(), 2)).into();
    tallow_ledger::Hub::new(tallow_ledger::Settings { operator: key(0).public(), assets })
        .expect("they are valid")
}
