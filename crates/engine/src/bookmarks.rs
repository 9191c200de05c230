//! How far a node's server has got with work of its own, such as webhooks. It is journalled, so a standby has it.

use std::collections::BTreeMap;

use tallow_journal::{Context, Urgency};

use crate::store::Record;

#[derive(Default)]
pub(crate) struct Bookmarks(BTreeMap<String, String>);

impl Bookmarks {
    pub fn mark(&mut self, cx: &mut Context<'_>, marks: Vec<(String, Option<String>)>) {
        for (name, value) in marks {
            Record::Bookmark(name.clone(), value.clone()).append(cx, Urgency::Now);
            self.replay(name, value);
        }
    }

    pub fn clear(&mut self, cx: &mut Context<'_>, prefix: &str) {
        self.mark(cx, self.under(prefix).into_keys().map(|name| (name, None)).collect());
    }

    pub fn replay(&mut self, name: String, value: Option<String>) {
        match value {
            Some(value) => self.0.insert(name, value),
            None => self.0.remove(&name),
        };
    }

    pub fn under(&self, prefix: &str) -> BTreeMap<String, String> {
        let marks = self.0.iter().filter(|(name, _)| name.starts_with(prefix));
        marks.map(|(name, value)| (name.clone(), value.clone())).collect()
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'_>> {
        self.0.iter().map(|(name, value)| Record::Bookmark(name.clone(), Some(value.clone())))
    }
}
