//! A node's logic: lanes, switch, funding, prices, routes and payments.
