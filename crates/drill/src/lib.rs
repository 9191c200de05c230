//! The lab's scenarios on real processes: test networks, drills, and their web pages.

pub mod drill;
pub mod mesh;
mod page;

pub use page::report_page;
