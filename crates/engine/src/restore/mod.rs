//! What the books that a restore has lost may have done, and so what these books may do.
//!
//! This part sees no payment. The sender asks it for a [`Permission`], and a node that was never restored may always send.

mod exits;
mod permission;
mod state;

pub(crate) use self::permission::{Destination, LostTwin, NewOrder, Permission};
pub(crate) use self::state::RestoreState;
