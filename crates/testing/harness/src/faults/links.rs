//! Applies link faults to the proxies and the packet links.

use std::time::Duration;

use anyhow::{Result, ensure};
use livetier_checker::{
    run::FaultKind,
    selector::{PUBLISHER, Selector, VIEWERS},
};
use rand::rngs::StdRng;

use super::{Injection, resolve_selector};
use crate::{
    link::{Flow, Impairment, RateLimiter},
    network::{NamedLink, Network},
    scenario::Direction,
};

impl Injection<'_> {
    pub(super) async fn impair_links(&self, rng: &mut StdRng) -> Result<()> {
        let peers = match &self.spec.peers {
            Some(selector) => resolve_selector(self.testbed, selector, 1, &self.targets, rng).await,
            None => Vec::new(),
        };
        let is_peer = |name: &String| match self.spec.peers {
            None => name != VIEWERS && !self.targets.contains(name),
            Some(_) => peers.contains(name),
        };
        let fault_id = self.record_start();
        self.testbed
            .update_fault(fault_id, |fault| fault.peers = Selector::from_names(&peers));
        let directions = match self.spec.direction {
            None | Some(Direction::Both) => vec![Direction::Inbound, Direction::Outbound],
            Some(direction) => vec![direction],
        };
        let mut link_count = 0;
        for target in &self.targets {
            for &direction in &directions {
                link_count += self.add_impairments(fault_id, target, direction, is_peer);
            }
        }
        ensure!(
            link_count > 0,
            "no link joins {:?} and {peers:?}",
            self.targets
        );
        self.keep_impairments_until_end(fault_id).await
    }

    /// Drops the origins' replies to the publisher, which therefore repeats committed uploads.
    pub(super) async fn withhold_acknowledgements(&self) -> Result<()> {
        let fault_id = self.record_start();
        self.add_impairments(fault_id, PUBLISHER, Direction::Inbound, |_| true);
        self.keep_impairments_until_end(fault_id).await
    }

    /// Impairs one direction of the links between `target` and its peers, and returns their number.
    fn add_impairments(
        &self,
        fault_id: usize,
        target: &str,
        direction: Direction,
        is_peer: impl Fn(&String) -> bool,
    ) -> usize {
        let impairment = match (self.spec.kind, self.spec.delay_ms, self.spec.mbit_per_s) {
            (FaultKind::Reset, ..) => Impairment::Reset,
            (_, Some(delay_ms), _) => Impairment::Delay(Duration::from_secs_f64(delay_ms / 1e3)),
            (.., Some(mbit_per_s)) => Impairment::RateCap(RateLimiter::new(mbit_per_s)),
            _ => Impairment::Drop,
        };
        let find_flow = |client: &String, server: &String| {
            let is_client = client == target && is_peer(server);
            let is_to_server = is_client == (direction == Direction::Outbound);
            (is_client || (server == target && is_peer(client))).then_some(match is_to_server {
                true => Flow::ToServer,
                false => Flow::ToClient,
            })
        };
        let Network {
            proxies,
            packet_links,
            packets,
            ..
        } = &mut *self.testbed.network.lock();
        let mut link_count = 0;
        for NamedLink {
            client,
            server,
            link,
        } in proxies
        {
            if let Some(flow) = find_flow(client, server) {
                link.add_impairment(fault_id, flow, impairment.clone());
                link_count += 1;
            }
        }
        for NamedLink {
            client,
            server,
            link,
        } in packet_links
        {
            if let Some((flow, packets)) = find_flow(client, server).zip(packets.as_mut()) {
                packets.add_loss(
                    fault_id,
                    *link,
                    flow,
                    self.spec.loss_percent.unwrap_or(100.0),
                );
                link_count += 1;
            }
        }
        link_count
    }

    async fn keep_impairments_until_end(&self, fault_id: usize) -> Result<()> {
        if let Some(packets) = &self.testbed.network.lock().packets {
            packets.apply_losses()?;
        }
        self.wait_for_end().await;
        let mut network = self.testbed.network.lock();
        for NamedLink { link, .. } in &network.proxies {
            link.remove_impairments(fault_id);
        }
        if let Some(packets) = &mut network.packets {
            packets.remove_losses(fault_id);
            packets.apply_losses()?;
        }
        self.record_end(fault_id);
        Ok(())
    }
}
