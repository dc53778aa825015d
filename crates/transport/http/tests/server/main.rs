//! Tests of a running server over loopback, with independent clients.

mod clients;
mod external_clients;
mod fixture;
mod http1;
mod lifecycle;
mod responses;
mod slow_clients;
mod tls;
