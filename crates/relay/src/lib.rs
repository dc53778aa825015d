//! The `relay` component of livetier.
