//! The `gateway` component of livetier.
