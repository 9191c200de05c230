//! Scenarios, the simulator, hostile peers and the audit.

pub mod audit;
pub mod firm;
pub mod hostile;
mod kind;
pub mod layer;
pub mod market;
pub mod plan;
pub mod report;
pub mod scenario;
pub mod shortage;
pub mod sim;
pub mod timing;
pub mod traffic;
pub mod treasury;
pub mod witness;
