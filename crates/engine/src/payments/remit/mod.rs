//! What makes a payment a remittance: firm quotes, statuses, returns and refunds.

pub mod cover;
pub mod firm_quotes;
pub mod inquiries;
pub mod lost_statuses;
pub mod origin;
pub mod refunds;
pub mod reminders;
pub mod remittances;
pub mod repeated_steps;
pub mod returned;
pub mod returns;
pub mod seals;
pub mod status_outbox;
pub mod statuses;
pub mod table;
pub mod unclaimed;
