//! A hub's logic: accounts and holds.
