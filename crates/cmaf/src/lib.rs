//! The `cmaf` component of livetier.
