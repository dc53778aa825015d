//! Links that delay and lose single packets, so that the nodes' own TCP and QUIC connections cross them.
//!
//! The client of a link dials a port that no socket has. A routing rule sends those packets into a
//! tap device, `wirefilter` passes them to a second one after the delay, and nftables drops some and
//! gives the others the server's port. Replies take the same way back, because each link has its own
//! client address.

mod byte_counts;
mod namespace;

use std::{
    collections::BTreeMap,
    fmt::Write,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use anyhow::{Result, ensure};
use livetier_cluster::{Process, ProcessSpec};

use self::namespace::run_program;
pub use self::{byte_counts::record_byte_counts, namespace::enter_private_network};
use crate::{link::Flow, scenario::PacketSpec};

/// The port of the first link, and the number of its routing table. Nodes have higher ports.
const FIRST_PORT: u16 = 10_000;
/// Each link costs a process and two devices.
const MAX_LINK_COUNT: usize = 1000;
/// Without ARP a device addresses frames to itself, so both ends of a link need one address.
const DEVICE_SETTINGS: &str = "address 02:00:00:00:00:01 arp off mtu 1500 txqueuelen 10000 up";
const ROUTING_SYSCTLS: [&str; 6] = [
    "net.ipv4.conf.all.route_localnet=1",
    "net.ipv4.conf.all.accept_local=1",
    "net.ipv4.conf.all.rp_filter=0",
    "net.ipv4.conf.default.rp_filter=0",
    "net.ipv4.tcp_no_metrics_save=1",
    "net.ipv6.conf.default.disable_ipv6=1",
];
const PARTS_PER_PERCENT: f64 = 10_000.0;

/// All packet links of a cluster.
#[derive(Default)]
pub struct PacketNetwork {
    links: Vec<PacketLink>,
    /// The percentage of lost packets, by the fault's identifier, the link's index and the direction.
    losses: BTreeMap<(usize, usize, Flow), f64>,
    delay_processes: Vec<Process>,
}

struct PacketLink {
    server_port: u16,
    delay_ms: f64,
}

impl PacketNetwork {
    /// Returns the new link's index, and the address that its client must dial after [`Self::start`].
    pub fn add_link(&mut self, server: SocketAddr, delay_ms: f64) -> Result<(usize, SocketAddr)> {
        let index = self.links.len();
        ensure!(
            index < MAX_LINK_COUNT,
            "topology.packets supports at most {MAX_LINK_COUNT} links between nodes"
        );
        self.links.push(PacketLink {
            server_port: server.port(),
            delay_ms,
        });
        Ok((index, (Ipv4Addr::LOCALHOST, to_port(index)).into()))
    }

    /// Creates the links in the namespace of [`enter_private_network`], with files in `directory`.
    pub fn start(&mut self, spec: &PacketSpec, directory: &Path) -> Result<()> {
        ensure!(
            namespace::is_private(),
            "topology.packets needs a network namespace of its own"
        );
        let own_sysctls = (spec.sysctls.iter()).map(|(name, value)| format!("{name}={value}"));
        let sysctls = ROUTING_SYSCTLS.map(String::from).into_iter();
        let sysctls = Vec::from_iter(sysctls.chain(own_sysctls)).join("\n");
        run_program("sysctl", &["--load=-"], &sysctls)?;
        run_program("ip", &["-batch", "-"], &self.format_routes()?)?;
        run_program("nft", &["--file", "-"], &self.format_translations()?)?;
        for (index, link) in self.links.iter().enumerate() {
            let process = link.spawn_delay(index, spec.jitter_ms, directory)?;
            self.delay_processes.push(process);
        }
        Ok(())
    }

    /// Makes `flow` of the link `index` lose `percent` of its packets from the next [`Self::apply_losses`].
    pub fn add_loss(&mut self, fault_id: usize, index: usize, flow: Flow, percent: f64) {
        self.losses.insert((fault_id, index, flow), percent);
    }

    /// Ends the losses of `fault_id` at the next [`Self::apply_losses`].
    pub fn remove_losses(&mut self, fault_id: usize) {
        self.losses
            .retain(|(other_id, ..), _| *other_id != fault_id);
    }

    /// Changes all links at once. Fails if one has stopped passing packets by itself.
    pub fn apply_losses(&self) -> Result<()> {
        for (index, process) in self.delay_processes.iter().enumerate() {
            let status = process.try_wait()?;
            ensure!(status.is_none(), "wirefilter of link {index} has exited");
        }
        run_program("nft", &["--file", "-"], &self.format_losses()?).map(drop)
    }

    fn format_routes(&self) -> Result<String> {
        let mut text = String::from(
            "link set lo up\nrule add preference 100 lookup local\nrule delete preference 0\n",
        );
        for index in 0..self.links.len() {
            let [server_end, client_end] =
                [Flow::ToServer, Flow::ToClient].map(|flow| format_exit_device(index, flow));
            let port = to_port(index);
            let client = Ipv4Addr::from_bits(0x7f01_0000 + u32::from(port));
            for device in [&client_end, &server_end] {
                writeln!(text, "tuntap add {device} mode tap")?;
                writeln!(text, "link set {device} {DEVICE_SETTINGS}")?;
            }
            writeln!(
                text,
                "route add 127.0.0.1 dev {client_end} src {client} table {port}\n\
                 route add {client} dev {server_end} table {port}\n\
                 rule add preference 10 iif lo dport {port} lookup {port}\n\
                 rule add preference 10 iif lo to {client} lookup {port}"
            )?;
        }
        Ok(text)
    }

    fn format_translations(&self) -> Result<String> {
        let mut entries = [String::new(), String::new()];
        for (index, link) in self.links.iter().enumerate() {
            let ports = [
                (Flow::ToServer, link.server_port),
                (Flow::ToClient, to_port(index)),
            ];
            for (text, (flow, port)) in entries.iter_mut().zip(ports) {
                write!(text, "{} : {port}, ", format_exit_device(index, flow))?;
            }
        }
        let [destinations, sources] = entries;
        Ok(format!(
            "add table ip links\n\
             add chain ip links losses {{ type filter hook prerouting priority -301; }}\n\
             add chain ip links ports {{ type filter hook prerouting priority -300; }}\n\
             add rule ip links ports tcp dport set iifname map {{ {destinations} }}\n\
             add rule ip links ports tcp sport set iifname map {{ {sources} }}\n\
             add rule ip links ports udp dport set iifname map {{ {destinations} }}\n\
             add rule ip links ports udp sport set iifname map {{ {sources} }}\n\
             add set ip links datagrams {{ type inet_service; flags dynamic; }}\n\
             add rule ip links ports iifname \"client*\" add @datagrams {{ udp sport counter }}\n"
        ))
    }

    fn format_losses(&self) -> Result<String> {
        let mut devices_by_fault: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&(fault_id, index, flow), percent) in &self.losses {
            let parts_per_million = (percent * PARTS_PER_PERCENT).round() as u32;
            let devices = devices_by_fault.entry((fault_id, parts_per_million));
            devices.or_default().push(format_exit_device(index, flow));
        }
        let mut text = String::from("flush chain ip links losses\n");
        for ((_, parts_per_million), devices) in devices_by_fault {
            writeln!(
                text,
                "add rule ip links losses iifname {{ {} }} \
                 numgen random mod 1000000 offset 1 <= {parts_per_million} drop",
                devices.join(", ")
            )?;
        }
        Ok(text)
    }
}

impl PacketLink {
    fn spawn_delay(&self, index: usize, jitter_ms: f64, directory: &Path) -> Result<Process> {
        // wirefilter splits its argument at the first colon, but also reads a URL from a file.
        let mut paths = Vec::new();
        for flow in [Flow::ToServer, Flow::ToClient] {
            let device = format_exit_device(index, flow);
            let path = directory.join(&device);
            fs::write(&path, format!("tap://{device}\n"))?;
            paths.push(path.display().to_string());
        }
        let spread_ms = jitter_ms / 2.0;
        let delay = format!("{}+{spread_ms}", self.delay_ms + spread_ms);
        let spec = ProcessSpec {
            program: "wirefilter".into(),
            arguments: ["-v", &paths.join(":"), "-d", &delay]
                .map(Into::into)
                .into(),
            log_path: directory.join("wirefilter.log"),
            ..ProcessSpec::default()
        };
        // It exits at the end of its standard input.
        spec.spawn_with_open_input()
    }
}

fn to_port(index: usize) -> u16 {
    FIRST_PORT + index as u16
}

/// Returns the name of the device at which packets of `flow` leave the link `index`.
fn format_exit_device(index: usize, flow: Flow) -> String {
    match flow {
        Flow::ToServer => format!("server{index}"),
        Flow::ToClient => format!("client{index}"),
    }
}
