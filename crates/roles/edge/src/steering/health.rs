//! The report that each edge sends to the shields, which return the reports of the whole region.

use livetier_node::{Listener, NodeConfig};

/// Viewers stay on their edge, so only arrivals can fill an edge that started late. In plain
/// proportion to idle time they do not. See `journal/cup-final.md`.
const IDLE_FRACTION_EXPONENT: i32 = 5;

/// Whether an edge can take viewers, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::FromRepr)]
#[repr(u8)]
pub enum Availability {
    Accepting,
    /// It serves its present viewers and refuses new ones.
    Full,
    /// It serves, but its viewers should leave.
    Draining,
    /// It is cold or stale, or does not report.
    Down,
    /// It reaches the shields, but viewers do not reach it.
    Unreachable,
}

/// The state of one edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Health {
    pub availability: Availability,
    /// Unused worker time, in percent of one core.
    pub idle_percent: u32,
    pub viewer_count: u32,
    /// The value of `idle_percent` without any viewer.
    pub capacity_percent: u32,
    /// The steering requests that it answers per second.
    pub steering_rate: u32,
    /// It gets no playback request, so it does not know whether viewers can reach it.
    pub is_silent: bool,
    pub ports: Ports,
}

/// The advertised ports of a running edge. The configuration may already name those of its next start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ports {
    pub https: Option<u16>,
    pub http: Option<u16>,
}

impl Ports {
    pub const UNKNOWN: Self = Self {
        https: None,
        http: None,
    };
}

impl From<&NodeConfig> for Ports {
    fn from(edge: &NodeConfig) -> Self {
        let parse_port = |listener: &Option<Listener>| {
            listener
                .as_ref()?
                .advertised_address()
                .rsplit_once(':')?
                .1
                .parse()
                .ok()
        };
        Self {
            https: parse_port(&edge.https),
            http: parse_port(&edge.http),
        }
    }
}

impl Health {
    /// The assumption about an edge while the shields supply no reports.
    pub const UNKNOWN: Self = Self {
        availability: Availability::Accepting,
        idle_percent: 100,
        viewer_count: 0,
        capacity_percent: 100,
        steering_rate: 0,
        is_silent: false,
        ports: Ports::UNKNOWN,
    };
    /// An edge that has stopped reporting.
    pub const MISSING: Self = Self {
        availability: Availability::Down,
        is_silent: true,
        ..Self::UNKNOWN
    };

    /// Combines the reports of a group of edges, which is as available as its best member.
    pub fn merge(reports: impl Iterator<Item = Self> + Clone) -> Self {
        let accepting = reports
            .clone()
            .filter(|health| health.availability == Availability::Accepting);
        Self {
            availability: reports
                .clone()
                .map(|health| health.availability)
                .fold(Availability::Unreachable, Ord::min),
            capacity_percent: accepting
                .clone()
                .map(|health| health.capacity_percent)
                .fold(0, u32::saturating_add),
            idle_percent: accepting
                .map(|health| health.idle_percent)
                .fold(0, u32::saturating_add),
            steering_rate: reports
                .clone()
                .map(|health| health.steering_rate)
                .fold(0, u32::saturating_add),
            is_silent: reports.clone().all(|health| health.is_silent),
            ports: Ports::UNKNOWN,
            viewer_count: reports
                .map(|health| health.viewer_count)
                .fold(0, u32::saturating_add),
        }
    }

    /// Returns the edge's relative share of new viewers. Equally utilized edges share by capacity.
    pub fn compute_weight(self) -> f64 {
        let idle_percent = f64::from(self.idle_percent.max(1));
        let idle_fraction = idle_percent / f64::from(self.capacity_percent).max(idle_percent);
        idle_percent * idle_fraction.powi(IDLE_FRACTION_EXPONENT)
    }

    /// Returns the status and the load of a [`livetier_wire::LoadReport`].
    pub fn encode(self) -> ([u32; 5], [u32; 3]) {
        let [https, http] = [self.ports.https, self.ports.http].map(|port| port.unwrap_or(0));
        let status = [
            self.availability as u32,
            self.is_silent.into(),
            self.capacity_percent,
            https.into(),
            http.into(),
        ];
        (
            status,
            [self.idle_percent, self.viewer_count, self.steering_rate],
        )
    }

    /// Ignores further numbers, so that releases can differ during an upgrade.
    pub fn decode(status: &[u32], load: &[u32]) -> Option<Self> {
        let &[availability, is_silent, capacity_percent, https, http] = status.first_chunk()?;
        let &[idle_percent, viewer_count, steering_rate] = load.first_chunk()?;
        let [https, http] =
            [https, http].map(|port| port.try_into().ok().filter(|&port| port != 0));
        Some(Self {
            availability: Availability::from_repr(availability.try_into().ok()?)?,
            idle_percent,
            viewer_count,
            capacity_percent,
            steering_rate,
            is_silent: is_silent == 1,
            ports: Ports { https, http },
        })
    }
}
