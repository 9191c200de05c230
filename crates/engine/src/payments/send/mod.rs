//! A payment from its order to its end, at the node that sends it.

pub mod attempt_log;
pub mod awaiting_backup;
pub mod cancel;
pub mod closings;
pub mod hub_outages;
pub mod operator_fee;
pub mod orders;
pub mod outcome;
pub mod overdue;
pub mod prefetch;
pub mod prepared;
pub mod probe;
pub mod progress;
pub mod refused_dust;
pub mod repeats;
pub mod second_copies;
pub mod sender;
pub mod sending;
pub mod series;
pub mod step;
pub mod totals;
pub mod tries;
pub mod turned_away;
pub mod turns;
pub mod volley;
pub mod wait;
