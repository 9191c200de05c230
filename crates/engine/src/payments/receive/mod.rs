//! A payment at the node that receives it, and the checks of its payees.

pub mod dust;
pub mod gathering;
pub mod payee_checks;
pub mod receipts;
pub mod receiver;
