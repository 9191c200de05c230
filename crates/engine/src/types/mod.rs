//! What the parts of a node, and its callers, say to each other.

pub mod address;
pub mod advice;
pub mod band;
pub mod cause;
pub mod demand;
pub mod earlier_words;
pub mod event;
pub mod failure;
pub mod folding;
pub mod history;
pub mod likeness;
pub mod order;
pub mod origin;
pub mod payee;
mod personal;
pub mod phases;
pub mod refusal;
pub mod request;
pub mod seen;
pub mod statement;
pub mod upstream;
pub mod view;
