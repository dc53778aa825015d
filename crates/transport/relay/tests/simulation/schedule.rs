//! The topology and the faults of one run. Times are virtual milliseconds.

use std::ops::Range;

use livetier_relay::Priority;
use rand::{prelude::*, rngs::Xoshiro256PlusPlus};

pub const ORIGINS: Range<usize> = 0..3;
/// Shields 3 and 4 are in the origins' region; 5 and 6 are in the remote one.
pub const SHIELDS: Range<usize> = 3..7;
/// One in each region.
pub const EDGES: Range<usize> = 7..9;
pub const END_MS: u64 = 8000;
pub const PART_INTERVAL_MS: u64 = 333;
/// When the viewers and the rewinds of [`Audience::Surge`] arrive.
pub const SURGE_MS: Range<u64> = 2000..5000;

#[derive(Clone, Debug)]
pub struct Schedule {
    pub seed: u64,
    /// The one-way delay between the regions.
    pub remote_delay_ms: u64,
    pub faults: Vec<Fault>,
    pub audience: Audience,
    /// The number of further streams.
    pub channel_count: usize,
    /// Whether lateness is excused during slow or corrupt media, which only a fetch detects, even with a path.
    pub excuses_media_faults: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Audience {
    /// The edges run only their relays.
    None,
    Steady,
    /// Also more viewers than one edge can serve, and more rewinds than the shields can.
    Surge,
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: FaultKind,
    pub nodes: Range<usize>,
    pub interval_ms: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultKind {
    Kill,
    Pause,
    Silence,
    DropInbound,
    DropOutbound,
    /// Connections are reset repeatedly.
    Flap,
    /// Media leaves the node at a tenth of the stream's rate.
    RateCap,
    /// The node's media chunks have a wrong byte.
    Corrupt,
    CutFromOrigins,
    /// Both shields of a region.
    SilenceRegion,
    CutRegionFromOrigins,
    /// All origins answer probes with "no leader".
    Election,
    /// All shields and edges lose their memory caches.
    Evict,
    /// Media to the other region waits, as in a retransmission or BBR's PROBE_RTT. It is never drawn.
    StallMedia,
    /// The same for probe answers.
    StallAnswers,
}

pub fn is_remote(node: usize) -> bool {
    matches!(node, 5 | 6 | 8)
}

impl Schedule {
    pub fn draw(seed: u64, fault_count: usize) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            seed,
            remote_delay_ms: *[2, 40, 80, 80].choose(&mut random).unwrap(),
            faults: (0..fault_count).map(|_| Fault::draw(&mut random)).collect(),
            audience: Audience::None,
            channel_count: 0,
            excuses_media_faults: false,
        }
    }

    /// Returns how long an admitted request occupies a shield, beyond the round trip.
    pub fn get_service_time_ms(&self, priority: Priority, now_ms: u64) -> u64 {
        if self.audience == Audience::Surge
            && priority == Priority::Rewind
            && SURGE_MS.contains(&now_ms)
        {
            400
        } else {
            5
        }
    }

    /// Returns the end of a fault of `kind` that affects `node` at `now_ms`.
    pub fn find_fault_end(&self, kind: FaultKind, node: usize, now_ms: u64) -> Option<u64> {
        self.find_end(now_ms, |fault| {
            fault.kind == kind && fault.nodes.contains(&node)
        })
    }

    /// Returns the first time from `now_ms` on at which `sender` reaches `receiver`.
    pub fn get_unblocked_time(&self, sender: usize, receiver: usize, mut now_ms: u64) -> u64 {
        while let Some(end_ms) = self.find_end(now_ms, |fault| fault.blocks_link(sender, receiver))
        {
            now_ms = end_ms;
        }
        now_ms
    }

    /// Whether a fault may have cut or stalled a transfer of `node` in `interval_ms`.
    pub fn is_disturbed(&self, node: usize, interval_ms: Range<u64>) -> bool {
        self.faults.iter().any(|fault| {
            !matches!(
                fault.kind,
                FaultKind::Election
                    | FaultKind::Evict
                    | FaultKind::StallMedia
                    | FaultKind::StallAnswers
            ) && fault.nodes.contains(&node)
                && fault.interval_ms.start < interval_ms.end
                && interval_ms.start <= fault.interval_ms.end
        })
    }

    /// Whether the same one or two shields join `edge` to an origin during all of `interval_ms`.
    pub fn has_path(&self, edge: usize, interval_ms: Range<u64>) -> bool {
        let faults = self.faults.iter().filter(|fault| {
            fault.interval_ms.start < interval_ms.end && interval_ms.start <= fault.interval_ms.end
        });
        // One election alone is too short to be an excuse.
        if self.faults.len() > 1
            && faults
                .clone()
                .any(|fault| fault.kind == FaultKind::Election)
        {
            return false;
        }
        let has_link = |client, server| {
            !faults
                .clone()
                .any(|fault| fault.breaks_link(client, server))
        };
        let has_origin = |shield| ORIGINS.into_iter().any(|origin| has_link(shield, origin));
        let has_peer = |shield| {
            SHIELDS
                .into_iter()
                .any(|peer| has_link(shield, peer) && has_origin(peer))
        };
        (SHIELDS.into_iter())
            .any(|shield| has_link(edge, shield) && (has_origin(shield) || has_peer(shield)))
    }

    fn find_end(&self, now_ms: u64, predicate: impl Fn(&Fault) -> bool) -> Option<u64> {
        let faults = self
            .faults
            .iter()
            .filter(|fault| fault.interval_ms.contains(&now_ms) && predicate(fault));
        faults.map(|fault| fault.interval_ms.end).max()
    }
}

impl Fault {
    fn draw(random: &mut impl Rng) -> Self {
        use FaultKind::*;
        let kinds = [
            Kill,
            Pause,
            Silence,
            DropInbound,
            DropOutbound,
            Flap,
            RateCap,
            Corrupt,
            CutFromOrigins,
            SilenceRegion,
            CutRegionFromOrigins,
            Election,
            Evict,
        ];
        let kind = *kinds.choose(random).unwrap();
        let (first_node, node_count) = match kind {
            Election => (ORIGINS.start, ORIGINS.len()),
            Evict => (SHIELDS.start, SHIELDS.len() + EDGES.len()),
            SilenceRegion | CutRegionFromOrigins => {
                (SHIELDS.start + 2 * random.random_range(0..2usize), 2)
            }
            CutFromOrigins => (random.random_range(SHIELDS), 1),
            RateCap | Corrupt => (random.random_range(0..SHIELDS.end), 1),
            _ => (random.random_range(0..EDGES.end), 1),
        };
        let start_ms = random.random_range(2000..3500);
        let duration_ms = random.random_range(if kind == Election {
            100..250
        } else {
            100..2500
        });
        Self {
            kind,
            nodes: first_node..first_node + node_count,
            interval_ms: start_ms..start_ms + duration_ms,
        }
    }

    /// Whether `client` cannot get the stream from `server`.
    fn breaks_link(&self, client: usize, server: usize) -> bool {
        use FaultKind::*;
        match self.kind {
            Kill | Pause | Flap => self.nodes.contains(&client) || self.nodes.contains(&server),
            RateCap | Corrupt => self.nodes.contains(&server),
            _ => self.blocks_link(client, server) || self.blocks_link(server, client),
        }
    }

    fn blocks_link(&self, sender: usize, receiver: usize) -> bool {
        let (is_sender, is_receiver) =
            (self.nodes.contains(&sender), self.nodes.contains(&receiver));
        match self.kind {
            FaultKind::Silence | FaultKind::SilenceRegion => is_sender || is_receiver,
            FaultKind::DropInbound => is_receiver,
            FaultKind::DropOutbound => is_sender,
            FaultKind::CutFromOrigins | FaultKind::CutRegionFromOrigins => {
                (is_sender || is_receiver) && ORIGINS.contains(&sender.min(receiver))
            }
            _ => false,
        }
    }
}
