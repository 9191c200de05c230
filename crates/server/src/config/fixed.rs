//! The values in a config that a running process cannot change.

use std::fmt::Debug;

#[derive(Default)]
pub struct Fixed(Vec<(&'static str, String)>);

impl Fixed {
    pub(super) fn and(mut self, key: &'static str, value: impl Debug) -> Self {
        self.0.push((key, format!("{value:?}")));
        self
    }

    /// Names the keys whose values differ in a later version of the same config.
    pub fn problem_in(&self, later: &Self) -> Option<String> {
        let edited =
            Vec::from_iter(self.0.iter().filter(|entry| !later.0.contains(entry)).map(|(key, _)| *key));
        (!edited.is_empty()).then(|| format!("these edits need a restart: {}", edited.join(", ")))
    }
}
