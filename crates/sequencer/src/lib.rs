//! The `sequencer` component of livetier.
