//! The exact limits and exceptions of each predicate, on constructed evidence.

mod content;
mod durability;
mod fixture;
mod playlists;
mod record;
mod upstream;
mod verdict;
