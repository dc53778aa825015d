//! The `checker` component of livetier.
