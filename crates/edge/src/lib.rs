//! The `edge` component of livetier.
