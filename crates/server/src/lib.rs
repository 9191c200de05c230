//! Node, hub and mirror processes, with the API and the console.
