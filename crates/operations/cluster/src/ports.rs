//! Loopback ports for clusters that run at the same time on one machine.

use std::{
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use livetier_node::Config;
use socket2::{Domain, Socket, Type};

/// Below Linux's default range of ephemeral ports.
const PORT_RANGE: Range<u16> = 20_000..32_736;
const BLOCK_SIZE: u16 = 64;

/// Reserves TCP ports until it is dropped.
///
/// A block of ports belongs to the allocator that has bound the UDP port at its start. The kernel
/// arbitrates that between processes, and releases it when the process ends.
#[derive(Debug, Default)]
pub struct PortAllocator {
    block_locks: Vec<UdpSocket>,
    unused_ports: Range<u16>,
    /// Bound but not listening. A node can still listen on each port, but the kernel never picks it
    /// as an ephemeral port, whatever `ip_local_port_range` is.
    reservations: Vec<Socket>,
}

impl PortAllocator {
    /// Returns a port that is free now and that no other live allocator returns.
    pub fn allocate_port(&mut self) -> Result<u16> {
        self.allocate_range(1)
    }

    /// Returns the first of `count` consecutive ports. `count` is at most 64.
    pub fn allocate_range(&mut self, count: u16) -> Result<u16> {
        ensure!(count <= BLOCK_SIZE, "count {count} is above {BLOCK_SIZE}");
        loop {
            if self.unused_ports.len() < count.into() {
                self.reserve_block()?;
            }
            let start = self.unused_ports.start;
            let bind_port = |port| probe_address((Ipv4Addr::LOCALHOST, port).into()).ok();
            let ports = self.unused_ports.by_ref().take(count.into());
            if let Some(sockets) = ports.map(bind_port).collect::<Option<Vec<_>>>() {
                self.reservations.extend(sockets);
                return Ok(start);
            }
        }
    }

    /// Starts at a random block, so that a cluster rarely gets the ports of one that just ended.
    fn reserve_block(&mut self) -> Result<()> {
        let starts = PORT_RANGE.step_by(BLOCK_SIZE.into());
        let block_count = starts.len();
        let (start, lock) = starts
            .cycle()
            .skip(rand::random_range(0..block_count))
            .take(block_count)
            .find_map(|start| Some((start, UdpSocket::bind((Ipv4Addr::LOCALHOST, start)).ok()?)))
            .with_context(|| format!("all ports in {PORT_RANGE:?} are reserved"))?;
        self.block_locks.push(lock);
        self.unused_ports = start..start + BLOCK_SIZE;
        Ok(())
    }
}

/// Checks that every listener in `config` can be bound now.
pub fn check_listeners(config: &Config) -> Result<()> {
    for node in &config.nodes {
        for (key, listener) in node.listeners() {
            probe_address(listener.bind).with_context(|| {
                format!(
                    "cannot bind {} for the {key} listener of {}",
                    listener.bind, node.name
                )
            })?;
        }
    }
    Ok(())
}

/// Binds without listening. A listening probe could outlive this call in a child that another
/// thread has just forked, and block the real listener.
fn probe_address(address: SocketAddr) -> std::io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn live_allocators_never_return_the_same_port() {
        let mut allocators: [PortAllocator; 16] = std::array::from_fn(|_| PortAllocator::default());
        let mut ports = HashSet::new();
        for allocator in &mut allocators {
            for _ in 0..=BLOCK_SIZE {
                assert!(ports.insert(allocator.allocate_port().unwrap()));
            }
        }
    }
}
