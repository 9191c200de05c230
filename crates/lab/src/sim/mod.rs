//! The deterministic simulator: the real nodes, hubs, mirrors and journals, on a seeded network, disk and clock.

mod agenda;
mod disk;
mod mesh;
mod network;
mod operator;
mod program;
mod rig;

pub use mesh::{Hardware, Mesh, Notice};
pub use rig::{Layout, Rig};
