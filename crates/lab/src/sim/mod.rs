//! The deterministic simulator: the real nodes, hubs, mirrors and journals, on a seeded network, disk and clock.
//!
//! [`Mesh`] is the simulated world. [`run()`] plays a scenario in it, a [`World`] adds every feature and
//! fault to a random one, and [`Rig`] lends it to a test.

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
mod shadow;
mod world;

pub use cpu::Costs;
pub use hardware::Hardware;
pub use mesh::{Mesh, Notice};
pub use random::{Draw, sweep};
pub use rig::{Commits, Layout, Rig};
pub use run::{Options, Outcome, run};
pub use world::{Counts, World};
