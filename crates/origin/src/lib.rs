//! The `origin` component of livetier.
