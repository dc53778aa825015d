//! The `fleet` component of livetier.
