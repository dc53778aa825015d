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
    pools_by_key: FxHashMap<SharingKey, Vec<PoolId>>,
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
    /// When a player last found the pool silent, the time of its latest input.
    silent_since_us: Option<u64>,
}

/// Why a player gives up a lease.
#[derive(Clone, Copy, PartialEq)]
pub enum Release {
    Unused,
    /// The pool has gone silent, and takes no other player until it has input again.
    Failed,
    /// The viewer vanishes, and its connections are reset.
    Abrupt,
}

impl SharedPools {
    /// Leases a pool for `request`, its viewer's first to that site.
    pub fn acquire_lease(&mut self, request: &Request, network: &mut Network) -> Lease {
        let Request { viewer, site, .. } = request;
        let options = choose_options(viewer, site);
        let pool = if options.is_shared {
            let key = SharingKey {
                connection_class: viewer.plan.connection_class,
                site_index: site.index,
                is_standby: request.class == RequestClass::Steering,
            };
            let vacancy =
                self.find_vacancy(key, viewer.plan.config.players_per_connection, network);
            let pool = vacancy.unwrap_or_else(|| {
                let pool = network.create_pool(site.clone(), options);
                self.pools_by_key.entry(key).or_default().push(pool);
                pool
            });
            self.pools
                .entry(pool)
                .or_insert(SharedPool {
                    key,
                    player_count: 0,
                    silent_since_us: None,
                })
                .player_count += 1;
            pool
        } else {
            network.create_pool(site.clone(), options)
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
            if release == Release::Failed {
                shared.silent_since_us = network.get_last_read_us(lease.pool);
            }
            if shared.player_count > 0 {
                return;
            }
            self.pools_by_key
                .entry(shared.key)
                .or_default()
                .retain(|pool| *pool != lease.pool);
            self.pools.remove(&lease.pool);
        }
        network.close_pool(lease.pool, release == Release::Abrupt);
    }

    /// Returns the fullest pool that has room and is not silent, so that the others drain.
    fn find_vacancy(
        &self,
        key: SharingKey,
        player_limit: u32,
        network: &Network,
    ) -> Option<PoolId> {
        let is_usable = |id: &PoolId| {
            let pool = &self.pools[id];
            pool.player_count < player_limit
                && (pool.silent_since_us.is_none()
                    || pool.silent_since_us != network.get_last_read_us(*id))
        };
        self.pools_by_key
            .get(&key)?
            .iter()
            .copied()
            .filter(is_usable)
            .max_by_key(|id| self.pools[id].player_count)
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
