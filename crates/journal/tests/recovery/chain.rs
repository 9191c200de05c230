//! A machine whose whole past is a hash chain, so that any lost, extra or reordered record shows.

use tallow_journal::{Checkpoint, Context, Entry, Gate, Lookup, Machine, Urgency};
use tallow_wire::{Malformed, NetEvent, Time, decode, encode};

#[derive(Default)]
pub struct Chain {
    length: u64,
    hash: u64,
    unconfirmed: Gate<(u64, u64)>,
    /// Each link's number and hash, as the world was told them.
    pub confirmed: Vec<(u64, u64)>,
    /// The hashes in the history when it started.
    pub recovered: Option<Vec<u64>>,
    /// Makes the checkpoint larger.
    pub ballast_bytes: usize,
    pub replayed_bytes: usize,
    /// It knows no [`Record::Link`].
    pub is_older: bool,
}

#[derive(serde::Serialize, serde::Deserialize)]
enum Record {
    State(u64, u64),
    Link(u64),
    Ballast(serde_bytes::ByteBuf),
}

fn key(number: u64) -> [u8; 16] {
    u128::from(number).to_le_bytes()
}

impl Chain {
    pub fn extend(&mut self, cx: &mut Context<'_>, value: u64, padding: usize) {
        self.link(value);
        cx.journal.append(Urgency::Now, &encode(&Record::Link(value)));
        assert_eq!(
            cx.journal.find(&key(self.length)),
            None,
            "the history holds an entry that the log does not"
        );
        let value = [&self.hash.to_le_bytes()[..], &vec![0; padding]].concat();
        let entry =
            Entry { key: key(self.length), owner: "chain".into(), at: cx.now.wall, value: value.clone() };
        self.unconfirmed.hold(cx.journal.archive(entry), (self.length, self.hash));
        assert_eq!(cx.journal.find(&key(self.length)), Some(value));
    }

    pub fn note(&mut self, cx: &mut Context<'_>) {
        cx.journal.append(Urgency::Soon, &encode(&Record::Ballast(vec![0; 20].into())));
    }

    pub fn pad(&mut self, cx: &mut Context<'_>, bytes: usize) {
        cx.journal.append(Urgency::Now, &encode(&Record::Ballast(vec![0; bytes].into())));
    }

    pub fn note_alone(&mut self, cx: &mut Context<'_>) {
        cx.journal.append_alone(Urgency::Now, &encode(&Record::Ballast(vec![0; 20].into())));
    }

    fn read(&self, record: &[u8]) -> Result<Record, Malformed> {
        match decode(record)? {
            Record::Link(_) if self.is_older => Err(Malformed("an unknown kind of record".into())),
            record => Ok(record),
        }
    }

    fn link(&mut self, value: u64) {
        (self.length, self.hash) = (self.length + 1, self.hash.wrapping_mul(0x100_0000_01b3) ^ value);
    }
}

impl Machine for Chain {
    fn check(&self, records: &[&[u8]], _: &mut Lookup<'_>) -> Result<(), Malformed> {
        records.iter().try_for_each(|record| self.read(record).map(drop))
    }

    fn forget(&mut self) -> bool {
        (self.length, self.hash) = (0, 0);
        true
    }

    fn replay(&mut self, record: &[u8]) -> Result<(), Malformed> {
        self.replayed_bytes += record.len();
        match self.read(record)? {
            Record::State(length, hash) => (self.length, self.hash) = (length, hash),
            Record::Link(value) => self.link(value),
            Record::Ballast(_) => {}
        }
        Ok(())
    }

    fn checkpoint(&self, out: &mut Checkpoint<'_>) {
        out(&encode(&Record::State(self.length, self.hash)));
        out(&encode(&Record::Ballast(vec![0; self.ballast_bytes].into())));
    }

    fn start(&mut self, cx: &mut Context<'_>) {
        let values = (1..).map_while(|number| cx.journal.find(&key(number)));
        let hashes: Vec<_> = values.map(|value| u64::from_le_bytes(*value.first_chunk().unwrap())).collect();
        let last = (hashes.len() as u64, hashes.last().copied().unwrap_or(0));
        assert_eq!(last, (self.length, self.hash), "the history and the log disagree");
        self.recovered = Some(hashes);
    }

    fn on_net(&mut self, _: &mut Context<'_>, event: NetEvent<'_>) {
        panic!("a mirror's connection reached the machine: {event:?}");
    }

    fn end_round(&mut self, cx: &mut Context<'_>) {
        while let Some(link) = self.unconfirmed.release(cx.journal.committed()) {
            self.confirmed.push(link);
        }
    }

    fn deadline(&self) -> Option<Time> {
        None
    }
}
