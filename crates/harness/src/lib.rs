//! The `harness` component of livetier.
