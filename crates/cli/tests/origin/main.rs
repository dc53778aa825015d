//! Three origin processes, used through the ingest API and the shields' protocol.

#[path = "../support/clock.rs"]
mod clock;
mod disks;
mod failover;
mod fixture;
mod identity;
mod ingest_api;
mod operator_commands;
mod resources;
mod restarts;
mod sources;
mod stream_command;
