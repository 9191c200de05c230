//! Keeps other processes' journals.

use tallow_wire::{NetEvent, PublicKey, Time};

use crate::{Io, Service, Sizes};

pub struct Mirror;

impl Mirror {
    /// Serves only the journals of `clients`.
    pub fn new(_clients: impl IntoIterator<Item = PublicKey>, _sizes: Sizes) -> Self {
        Self
    }

    pub fn set_clients(&mut self, _io: &mut Io<'_>, _clients: impl IntoIterator<Item = PublicKey>) {}
}

impl Service for Mirror {
    fn start(&mut self, _: &mut Io<'_>) {}
    fn on_net(&mut self, _: &mut Io<'_>, _: NetEvent<'_>) {}
    fn end_round(&mut self, _: &mut Io<'_>) {}
    fn deadline(&self) -> Option<Time> {
        None
    }
    fn is_ready(&self) -> bool {
        true
    }
    fn halted(&self) -> Option<&str> {
        None
    }
}
