//! The `cluster` component of livetier.
