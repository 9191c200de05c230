//! The node: one state machine that owns the books and everything that acts on them.

use tallow_journal::{Checkpoint, Context, Machine};
use tallow_wire::{Malformed, NetEvent, SecretKey, Time};

use crate::{Output, Request, Settings, Ticket};

/// What a server or simulator drives: a [`Node`], or something wrapped around one.
pub trait Engine: Machine {
    /// Only between [`Machine::start`] and a round's end.
    fn request(&mut self, cx: &mut Context<'_>, ticket: Ticket, request: Request);

    /// Moves what is ready into `outputs`. Called after each round.
    fn take_outputs(&mut self, outputs: &mut Vec<Output>);
}

pub struct Node;

impl Node {
    /// `settings` are the file's. What was edited since the journal last saw them is applied at start.
    pub fn new(_key: SecretKey, settings: Settings) -> Result<Self, String> {
        settings.check().map(|()| Self)
    }
}

impl Engine for Node {
    fn request(&mut self, _: &mut Context<'_>, _: Ticket, _: Request) {}
    fn take_outputs(&mut self, _: &mut Vec<Output>) {}
}

impl Machine for Node {
    fn replay(&mut self, _: &[u8]) -> Result<(), Malformed> {
        Ok(())
    }
    fn checkpoint(&self, _: &mut Checkpoint<'_>) {}
    fn start(&mut self, _: &mut Context<'_>) {}
    fn on_net(&mut self, _: &mut Context<'_>, _: NetEvent<'_>) {}
    fn end_round(&mut self, _: &mut Context<'_>) {}
    fn deadline(&self) -> Option<Time> {
        None
    }
}
