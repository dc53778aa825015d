//! The `wire` component of livetier.
