//! The deterministic simulator: the real nodes, hubs, mirrors and journals, on a seeded network, disk and clock.
//!
//! [`Mesh`] is the simulated world. [`run()`] plays a scenario in it, and [`Rig`] lends it to a test.

mod agenda;
mod cast;
mod clients;
mod cpu;
mod disk;
mod hardware;
mod mesh;
mod network;
mod operator;
mod program;
mod random;
mod rig;
mod run;

pub use cpu::Costs;
pub use hardware::Hardware;
pub use mesh::{Mesh, Notice};
pub use random::{Draw, sweep};
pub use rig::{Layout, Rig};
pub use run::{Options, Outcome, run};
