//! The `consensus` component of livetier.
