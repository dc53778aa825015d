//! The `store` component of livetier.
