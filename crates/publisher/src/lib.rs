//! The `publisher` component of livetier.
