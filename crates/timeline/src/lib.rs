//! The `timeline` component of livetier.
