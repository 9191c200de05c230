//! Scenarios, the simulator, drills, hostile peers and the audit.
