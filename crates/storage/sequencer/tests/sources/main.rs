//! Sources and the planner, with models of encoders and gateways.

mod audio_ladders;
mod clock;
mod encoder;
mod failures;
mod fixture;
mod holes;
mod ladders;
mod operators;
mod random;
mod recordings;
mod segments;
mod signals;
mod subtitles;
mod switches;
mod upgrades;
