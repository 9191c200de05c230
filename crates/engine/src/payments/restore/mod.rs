//! What the books that a restore has lost may have done. A node that was never restored needs none of it.

pub mod exits;
pub mod lost_at_home;
pub mod lost_books;
pub mod lost_charges;
pub mod lost_statuses;
pub mod missing_remittances;
pub mod state;
pub mod undecided;
