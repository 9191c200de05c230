//! The values in a config that a running process cannot change.

use std::fmt::Debug;

#[derive(Default)]
pub struct Fixed(Vec<(&'static str, String)>);

impl Fixed {
    pub(super) fn and(mut self, key: &'static str, value: impl Debug) -> Self {
        self.0.push((key, format!("{value:?}")));
        self
    }

    /// The keys whose values differ in a later version of the same config.
    pub fn edited_in(&self, later: &Self) -> Vec<&'static str> {
        self.0.iter().filter(|entry| !later.0.contains(entry)).map(|(key, _)| *key).collect()
    }
}
