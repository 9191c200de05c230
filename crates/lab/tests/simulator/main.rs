//! The simulator and the audit, and the bugs that they have found.

mod audit;
mod bad_hour;
mod conditions;
mod delay;
mod edge;
mod found;
mod overload;
mod prices;
mod seeds;
mod shortage;
mod standbys;
mod thieves;
mod world;
