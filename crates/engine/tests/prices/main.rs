//! Prices on their own: a few nodes' price logic, joined by links with no delay.

mod converting;
mod following;
mod mesh;
mod snapshots;
mod travelling;
mod vetting;
