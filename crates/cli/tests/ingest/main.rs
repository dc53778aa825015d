//! Encoders and `livetier publish` against a running cluster, judged by what an edge serves.

mod archive;
mod bridge;
mod broadcast;
#[path = "../support/clock.rs"]
mod clock;
mod encoder;
mod ffmpeg;
mod fixture;
mod gateway_faults;
mod gateway_input;
mod gateway_spools;
mod named_runs;
mod playback;
mod publish;
mod rotation;
mod stored_formats;
mod subtitles;
