//! The `synthetic` component of livetier.
