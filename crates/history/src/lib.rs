//! The `history` component of livetier.
