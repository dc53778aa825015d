//! The `node` component of livetier.
