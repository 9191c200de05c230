//! Orders that change the journal itself. The run that took one answers it, and only once it has committed.

use serde::Serialize;
use serde_json::{Value, json};
use tallow_journal::{Machine, Position, Process};

use super::driver::Driver;
use crate::signed::Caller;

#[derive(Default)]
pub struct Changes(Vec<(Position, Value, Caller)>);

impl Changes {
    /// An instance that does not serve has changed nothing in the journal, and answers at once.
    pub fn make<M: Machine, T: Serialize>(
        &mut self,
        (process, driver): (&mut Process<M>, &mut Driver<'_>),
        caller: Caller,
        change: impl FnOnce(&mut Process<M>, &mut Driver<'_>) -> Result<T, String>,
    ) {
        match (change(process, driver), process.call(&mut driver.io(), |_, cx| cx.journal.read_barrier())) {
            (Ok(answer), Some(barrier)) => self.0.push((barrier, json!(answer), caller)),
            (answer, _) => caller.answer(answer),
        }
    }

    pub fn answer_committed(&mut self, process: &mut Process<impl Machine>, driver: &mut Driver<'_>) {
        self.0.retain(|(.., caller)| !caller.has_left());
        if !self.0.is_empty()
            && !process.status(driver.now().time).is_changing
            && let Some(committed) = process.call(&mut driver.io(), |_, cx| cx.journal.committed())
        {
            let done = self.0.extract_if(.., |(barrier, ..)| *barrier <= committed);
            done.for_each(|(_, answer, caller)| caller.answer(Ok(answer)));
        }
    }
}
