//! The `shield` component of livetier.
