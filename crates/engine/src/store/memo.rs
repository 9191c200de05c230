//! Rows that the node keeps for itself. They have no owner, so no history or stream of events lists them.

use std::marker::PhantomData;

use tallow_journal::{Context, Entry, EntryKey, Lookup};
use tallow_wire::Malformed;

use super::codec::{Stored, read_whole, with_written};

/// The place of one such row.
pub(crate) struct Memo<T>(EntryKey, PhantomData<T>);

#[expect(private_bounds, reason = "only the store says how a type is written")]
impl<T: for<'a> Stored<'a>> Memo<T> {
    pub fn new(key: EntryKey) -> Self {
        Self(key, PhantomData)
    }

    pub fn find(&self, cx: &mut Context<'_>) -> Option<T> {
        cx.journal.find(&self.0).map(|value| read_whole(&value).expect("the history holds what we wrote"))
    }

    /// Before a start.
    pub fn look_up(&self, history: &mut Lookup<'_>) -> Result<Option<T>, Malformed> {
        history(&self.0).map(|value| read_whole(&value)).transpose()
    }

    pub fn write(&self, cx: &mut Context<'_>, value: &T) {
        let value = with_written(value, <[u8]>::to_vec);
        cx.journal.archive(Entry { key: self.0, owner: String::new(), at: cx.now.wall, value });
    }
}
