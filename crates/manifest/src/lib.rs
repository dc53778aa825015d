//! The `manifest` component of livetier.
