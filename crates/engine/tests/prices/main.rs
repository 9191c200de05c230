//! Prices on their own: a few nodes' price logic, joined by links with no delay.

mod converting;
mod feeding;
mod following;
mod leaning;
mod mesh;
mod snapshots;
mod terms;
mod travelling;
mod vetting;
