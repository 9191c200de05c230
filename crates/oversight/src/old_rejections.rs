//! Release 7ee4699c left the key of a rejected request free. The history has the words that its approver was shown, so
//! they are read once, and each key that is still unused is closed.

use std::time::Duration;

use tallow_journal::{Context, EntryKey};
use tallow_wire::Time;

use crate::state::{MAX_RECENT, key_of};
use crate::{Approval, ApprovalState, Keeper, KeyState, Need, Notice, Oversight};

/// A stored format. Its row says that the reading is done.
const DONE: EntryKey = *b"rejections: read";
const STEP: Duration = Duration::from_millis(10);
/// More than one, or a history that grows would never be seen to end.
const STRETCHES_PER_STEP: usize = 4;

/// A restart begins the reading again.
#[derive(Clone, Debug, Default)]
pub enum OldRejections {
    #[default]
    Unread,
    Reading {
        /// `None` at the history's end.
        place: Option<u64>,
        at: Time,
        /// The rows of their keys have yet to come from the store.
        waiting: Vec<Approval>,
    },
    Read,
}

impl OldRejections {
    pub fn deadline(&self) -> Option<Time> {
        if let Self::Reading { at, .. } = self { Some(*at) } else { None }
    }

    /// For a request with a key, which may be among those that have yet to be read.
    pub fn guard(&self, need: Need) -> Need {
        if matches!(self, Self::Reading { .. }) { need.beyond_allowance() } else { need }
    }

    /// The next few. The host gives each to [`Oversight::close_key`] in this round, unless its key has been used.
    /// `fetch` sends for the row that would show that, and says whether it is at hand.
    pub fn read_on<K: Keeper>(
        &mut self,
        cx: &mut Context<'_>,
        oversight: &Oversight<K>,
        mut fetch: impl FnMut(&mut Context<'_>, &Approval) -> bool,
    ) -> Vec<Approval> {
        let ((notices, place), mut found) = match self {
            Self::Read => return Vec::new(),
            Self::Reading { at, .. } if cx.now.time < *at => return Vec::new(),
            Self::Reading { place, waiting, .. } => (read_history::<K>(cx, *place), std::mem::take(waiting)),
            Self::Unread if oversight.issued == 0 => return Vec::new(),
            Self::Unread if K::find_rejection(cx, DONE).is_some() => {
                *self = Self::Read;
                return Vec::new();
            }
            // None has been dropped from these.
            Self::Unread if oversight.recent.len() < MAX_RECENT => {
                ((oversight.recent.clone().into(), None), Vec::new())
            }
            Self::Unread => (read_history::<K>(cx, Some(0)), Vec::new()),
        };
        let rejected = notices.into_iter().filter_map(|notice| match notice {
            Notice::Approval(it) if it.state == ApprovalState::Rejected => Some(it),
            _ => None,
        });
        // A hub's rows do not say what they are, so another might read as one of these.
        found.extend(rejected.filter(|it| K::find(cx, &key_of(it.id)).is_some()));
        let (at_hand, waiting): (Vec<_>, Vec<_>) = found.into_iter().partition(|it| fetch(cx, it));
        *self = if place.is_none() && waiting.is_empty() {
            K::keep_rejection(cx, DONE, "read".parse().expect("it is a name"));
            Self::Read
        } else {
            Self::Reading { place, at: cx.now.time + STEP, waiting }
        };
        at_hand
    }
}

/// With the place to go on from.
fn read_history<K: Keeper>(cx: &mut Context<'_>, mut place: Option<u64>) -> (Vec<Notice>, Option<u64>) {
    let mut notices = Vec::new();
    for _ in 0..STRETCHES_PER_STEP {
        let Some(from) = place.filter(|place| cx.journal.fetch_values(*place)) else { break };
        let Some((values, next)) = cx.journal.values_after(from) else { return (notices, None) };
        notices.extend(values.iter().filter_map(|value| K::read(value)));
        place = Some(next);
    }
    (notices, place)
}

impl<K: Keeper> Oversight<K> {
    /// Returns false if the key is closed already, or has been asked for again and waits.
    pub fn close_key(&mut self, cx: &mut Context<'_>, scope: &EntryKey, rejected: &Approval) -> bool {
        let is_free = matches!(self.key_state(cx, scope), KeyState::Free);
        if is_free {
            self.note_rejected(cx, scope, rejected.id);
        }
        is_free
    }
}

impl Approval {
    /// The text of the detail that reads `label: "text"`.
    pub fn quoted(&self, label: &str) -> Option<String> {
        self.details.iter().find_map(|line| unquote(line.strip_prefix(label)?.strip_prefix(": ")?))
    }
}

/// Undoes `{:?}`.
fn unquote(quoted: &str) -> Option<String> {
    let (mut rest, mut text) = (quoted.strip_prefix('"')?.strip_suffix('"')?.chars(), String::new());
    while let Some(next) = rest.next() {
        text.push(if next != '\\' {
            next
        } else {
            match rest.next()? {
                '0' => '\0',
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                'u' => {
                    let digits = String::from_iter(rest.by_ref().skip(1).take_while(|it| *it != '}'));
                    char::from_u32(u32::from_str_radix(&digits, 16).ok()?)?
                }
                itself => itself,
            }
        });
    }
    Some(text)
}

#[cfg(test)]
mod tests {
    #[test]
    fn any_key_is_read_back() {
        for key in ["may/17", "a\"b\\n'", "\0\t\r\n", "Jose\u{301}\u{200b}}é", "\\u{41}"] {
            assert_eq!(super::unquote(&format!("{key:?}")).as_deref(), Some(key));
        }
    }
}
