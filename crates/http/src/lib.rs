//! The `http` component of livetier.
