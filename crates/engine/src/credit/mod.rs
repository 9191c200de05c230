//! How much each lane should hold, and who gets the money when it is short.

pub mod allocator;
pub mod need;
pub mod reserve;
pub mod savings;
pub mod supply;
pub mod targets;
pub mod usage;
