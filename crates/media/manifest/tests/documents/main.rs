//! Documents rendered from timelines that the real sequencer produces.

mod clip_model;
mod clips;
mod dash;
mod dash_parser;
mod dead_tracks;
mod descriptions;
mod fixture;
mod media_playlist;
mod multivariant;
mod scheduled_clips;
mod signals;
mod subtitles;
