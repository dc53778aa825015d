//! The per-role tables of the configuration file.

mod edge;
mod gateway;
mod networks;
mod origin;
mod shield;

pub use edge::*;
pub use gateway::*;
pub use networks::*;
pub use origin::*;
pub use shield::*;
