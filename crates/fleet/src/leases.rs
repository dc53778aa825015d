//! Assigns connection pools to players, alone or shared.

use std::rc::Rc;

use livetier_history::RequestClass;
use rustc_hash::FxHashMap;

use crate::HttpVersion;
use crate::audience::{Profile, Viewer};
use crate::exchange::Request;
use crate::net::{Network, PoolId, PoolOptions};
use crate::site::Site;

/// A browser's HTTP/2 window for a connection.
const WINDOW_BYTES: u32 = 15 << 20;
const SHARED_WINDOW_BYTES: u32 = 1 << 30;
/// Small enough that the server feels a limited link, as partial writes.
const LIMITED_RECEIVE_BUFFER_BYTES: u32 = 64 << 10;

/// One player's use of a pool.
pub struct Lease {
    pub site: Rc<Site>,
    pub pool: PoolId,
    /// The player's exchanges in flight there.
    pub exchange_count: u32,
}

/// The pools that several players share.
#[derive(Default)]
pub struct SharedPools {
    pools: FxHashMap<PoolId, SharedPool>,
    /// The pools that can take another player.
    vacancies: FxHashMap<SharingKey, Vec<PoolId>>,
}

/// What the players of one shared pool have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct SharingKey {
    connection_class: usize,
    site_index: usize,
    /// An edge admits connections, so players that fail over to their standby must not arrive on
    /// the connections of its present viewers.
    is_standby: bool,
}

struct SharedPool {
    key: SharingKey,
    player_count: u32,
    has_failed: bool,
}

/// Why a player gives up a lease.
#[derive(Clone, Copy, PartialEq)]
pub enum Release {
    Unused,
    /// The pool has gone silent, and must not be given to another player.
    Failed,
    /// The viewer vanishes, and its connections are reset.
    Abrupt,
}

impl SharedPools {
    /// Leases a pool for `request`, its viewer's first to that site.
    pub fn acquire_lease(&mut self, request: &Request, network: &mut Network) -> Lease {
        let Request { viewer, site, .. } = request;
        let options = choose_options(viewer, site);
        let mut create_pool = || network.create_pool(site.clone(), options);
        let pool = if options.is_shared {
            let key = SharingKey {
                connection_class: viewer.plan.connection_class,
                site_index: site.index,
                is_standby: request.class == RequestClass::Steering,
            };
            let vacancies = self.vacancies.entry(key).or_default();
            let pool = vacancies.pop().unwrap_or_else(create_pool);
            let shared = self.pools.entry(pool).or_insert(SharedPool {
                key,
                player_count: 0,
                has_failed: false,
            });
            shared.player_count += 1;
            vacancies.extend(
                (shared.player_count < viewer.plan.config.players_per_connection).then_some(pool),
            );
            pool
        } else {
            create_pool()
        };
        Lease {
            site: site.clone(),
            pool,
            exchange_count: 0,
        }
    }

    /// Ends a lease that has no exchange in flight, and closes the pool after its last player.
    pub fn release_lease(&mut self, lease: Lease, release: Release, network: &mut Network) {
        if let Some(shared) = self.pools.get_mut(&lease.pool) {
            shared.player_count -= 1;
            shared.has_failed |= release == Release::Failed;
            let vacancies = self.vacancies.entry(shared.key).or_default();
            vacancies.retain(|pool| *pool != lease.pool);
            if shared.player_count > 0 {
                return vacancies.extend((!shared.has_failed).then_some(lease.pool));
            }
            self.pools.remove(&lease.pool);
        }
        network.close_pool(lease.pool, release == Release::Abrupt);
    }
}

fn choose_options(viewer: &Viewer, site: &Site) -> PoolOptions {
    let group = &viewer.plan.config;
    let version = match group.http {
        _ if viewer.profile == Profile::WholeSegments => HttpVersion::Http1,
        HttpVersion::Auto if !site.is_tls => HttpVersion::Http1,
        version => version,
    };
    let is_shared = group.players_per_connection > 1
        && version != HttpVersion::Http1
        && !viewer.is_self_limited();
    PoolOptions {
        version,
        window_bytes: group.window_bytes.unwrap_or(if is_shared {
            SHARED_WINDOW_BYTES
        } else {
            WINDOW_BYTES
        }),
        receive_buffer_bytes: group.window_bytes.or(viewer
            .is_self_limited()
            .then_some(LIMITED_RECEIVE_BUFFER_BYTES)),
        is_shared,
    }
}
