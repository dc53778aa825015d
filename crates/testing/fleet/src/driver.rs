//! Connects the players of one thread to its network: their timers, commands and responses.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;

use livetier_http::prefetch::prefetch_value;

use crate::audience::{GroupPlan, Viewer};
use crate::clock::draw_interval_us;
use crate::exchange::Exchanges;
use crate::leases::{Lease, Release, SharedPools};
use crate::net::{Ending, ExchangeHandler, ExchangeId, Network};
use crate::player::{Command, Context, Player};
use crate::validator::Validator;

/// A request that the server did not process is sent at most this often.
const MAX_ATTEMPT_COUNT: u8 = 3;

/// How many responses ahead each level of a player's state is prefetched.
const PREFETCH_DISTANCE: usize = 2;

/// The players of one thread. The caller sets `exchanges.now_us` before each call.
pub struct Driver {
    pub network: Network,
    pub exchanges: Exchanges,
    pub validator: Validator,
    measure_from_us: u64,
    slots: Vec<Slot>,
    shared_pools: SharedPools,
    timers: BinaryHeap<Reverse<(u64, Timer)>>,
    commands: Vec<Command>,
}

/// One concurrent viewer, which churn may replace.
struct Slot {
    viewer: Rc<Viewer>,
    player: Option<Player>,
    leases: Vec<Lease>,
    read_rate: Option<u64>,
    /// When the viewer arrives or, once it has a player, leaves.
    transition_us: u64,
    /// The slot's only valid entry in the timer queue.
    timer_us: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Slot(u32),
    /// A request has crossed the simulated link.
    Request(u32),
}

impl Driver {
    pub fn new(network: Network, validator: Validator, measure_from_us: u64) -> Self {
        let (exchanges, slots, shared_pools, timers, commands) = Default::default();
        Self {
            network,
            exchanges,
            validator,
            measure_from_us,
            slots,
            shared_pools,
            timers,
            commands,
        }
    }

    /// Schedules the viewers of `slots` in the group `plan`.
    pub fn add_viewers(&mut self, plan: &Rc<GroupPlan>, slots: std::ops::Range<u64>) {
        self.slots.reserve_exact(slots.clone().count());
        for slot in slots {
            let arrival_us = plan.get_arrival_us(slot);
            let viewer = Rc::new(plan.create_viewer(slot, 0));
            self.timers
                .push(Reverse((arrival_us, Timer::Slot(self.slots.len() as u32))));
            self.slots.push(Slot {
                viewer,
                player: None,
                leases: Vec::new(),
                read_rate: None,
                transition_us: arrival_us,
                timer_us: arrival_us,
            });
        }
    }

    /// Returns the time of the next timer.
    pub fn get_deadline_us(&self) -> u64 {
        self.timers
            .peek()
            .map_or(u64::MAX, |timer| timer.0.0)
            .min(self.network.get_deadline_us())
    }

    /// Serves the next timer.
    pub fn fire_timer(&mut self) {
        if self.network.get_deadline_us() == self.get_deadline_us() {
            return self
                .network
                .fire_timer(self.exchanges.now_us, &mut self.exchanges);
        }
        match self.timers.pop() {
            Some(Reverse((time_us, Timer::Slot(index))))
                if self.slots[index as usize].timer_us == time_us =>
            {
                self.wake_slot(index as usize);
            }
            Some(Reverse((_, Timer::Request(id)))) => self.transmit_request(id as usize),
            _ => {}
        }
    }

    /// Judges the exchanges that have ended, gives them to their players, and writes what follows.
    pub fn deliver_responses(&mut self) {
        loop {
            while let Some(id) = self.exchanges.ended.pop_front() {
                self.prefetch_players();
                self.deliver_response(id);
            }
            self.network
                .flush_output(self.exchanges.now_us, &mut self.exchanges);
            if self.exchanges.ended.is_empty() {
                return;
            }
        }
    }

    /// Records how many viewers play from each edge at `time_us`.
    pub fn count_viewers(&mut self, time_us: u64) {
        for edge in self
            .slots
            .iter()
            .filter_map(|slot| slot.player.as_ref()?.get_edge())
        {
            self.validator.get_edge_second(edge, time_us).viewers += 1;
        }
    }

    /// Ends every session.
    pub fn remove_all_players(&mut self) {
        (0..self.slots.len()).for_each(|index| self.remove_player(index, Release::Unused));
        self.deliver_responses();
    }

    fn wake_slot(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        slot.timer_us = u64::MAX;
        let time_us = slot.transition_us;
        if time_us <= self.exchanges.now_us {
            if slot.player.is_some() {
                let Viewer {
                    plan,
                    slot,
                    generation,
                    ..
                } = &*slot.viewer;
                let successor = Rc::new(plan.create_viewer(*slot, generation + 1));
                self.remove_player(index, Release::Unused);
                self.slots[index].viewer = successor;
            }
            self.create_player(index, time_us);
        }
        self.call_player(index, Player::handle_timeout);
    }

    fn create_player(&mut self, index: usize, arrival_us: u64) {
        let slot = &mut self.slots[index];
        let (viewer, group) = (&slot.viewer, &slot.viewer.plan.config);
        let mut departure_us = group
            .leave_s
            .map_or(u64::MAX, |leave_s| viewer.plan.get_run_time_us(leave_s));
        if arrival_us >= departure_us {
            return;
        }
        if group.churn_per_s > 0.0 {
            let lifetime_us = draw_interval_us(
                &mut fastrand::Rng::with_seed(!viewer.seed),
                1.0 / group.churn_per_s,
            );
            departure_us = departure_us.min(arrival_us + lifetime_us);
        }
        slot.player = Some(Player::new(viewer.clone(), arrival_us, &mut self.validator));
        slot.transition_us = departure_us;
    }

    fn remove_player(&mut self, index: usize, release: Release) {
        self.call_player(index, Player::finish_session);
        let slot = &mut self.slots[index];
        (slot.player, slot.read_rate, slot.transition_us) = (None, None, u64::MAX);
        for lease in slot.leases.drain(..) {
            self.shared_pools
                .release_lease(lease, release, &mut self.network);
        }
    }

    /// Prefetches for the responses that follow. The state of a player has left the core's caches since
    /// its last part, and each level holds the pointers to the next.
    fn prefetch_players(&self) {
        let find_slot = |level: usize| {
            let id = self.exchanges.ended.get(level * PREFETCH_DISTANCE)?;
            Some(&self.slots[self.exchanges.table[*id].owner?])
        };
        find_slot(3).inspect(|slot| prefetch_value(*slot));
        if let Some(slot) = find_slot(2) {
            prefetch_value::<Viewer>(&slot.viewer);
            prefetch_value(&slot.leases[..]);
            slot.player.iter().for_each(Player::prefetch_loaders);
        }
        if let Some(slot) = find_slot(1) {
            slot.player
                .iter()
                .for_each(|player| player.prefetch_requests(&self.exchanges));
        }
    }

    fn deliver_response(&mut self, id: ExchangeId) {
        let exchange = &mut self.exchanges.table[id];
        let is_repeatable =
            exchange.ending == Some(Ending::Unprocessed) && exchange.get_head().is_none();
        if is_repeatable && exchange.attempt_count < MAX_ATTEMPT_COUNT {
            exchange.ending = None;
            return self.transmit_request(id);
        }
        let owner = self.detach_owner(id);
        let exchange = self.exchanges.table.remove(id);
        let outcome = self.validator.check_exchange(&exchange);
        if let Some(index) = owner {
            self.call_player(index, |player, context| {
                player.handle_response(id, exchange, outcome, context)
            });
        }
    }

    /// Runs `action` on the player of slot `index`, then its commands, and sets its timer.
    fn call_player(&mut self, index: usize, action: impl FnOnce(&mut Player, &mut Context)) {
        let (slot, now_us) = (&mut self.slots[index], self.exchanges.now_us);
        let Some(player) = &mut slot.player else {
            return;
        };
        let mut commands = std::mem::take(&mut self.commands);
        let (validator, exchanges, measure_from_us) = (
            &mut self.validator,
            &mut self.exchanges,
            self.measure_from_us,
        );
        action(
            player,
            &mut Context {
                now_us,
                measure_from_us,
                owner: index,
                validator,
                exchanges,
                commands: &mut commands,
            },
        );
        let deadline_us = player.get_deadline_us(now_us).min(slot.transition_us);
        if deadline_us < slot.timer_us {
            slot.timer_us = deadline_us;
            self.timers
                .push(Reverse((deadline_us, Timer::Slot(index as u32))));
        }
        // Vanishing abandons the player's requests, so it must follow the commands that send them.
        if let Some(position) = commands
            .iter()
            .position(|command| matches!(command, Command::Vanish))
        {
            commands[position..].rotate_left(1);
        }
        commands
            .drain(..)
            .for_each(|command| self.run_command(index, command));
        self.commands = commands;
    }

    fn run_command(&mut self, index: usize, command: Command) {
        let slot = &mut self.slots[index];
        match command {
            Command::Send(id) => self.send_request(index, id),
            Command::Abandon(id, ending) => self.abandon_request(id, ending),
            Command::Disconnect { site, have_failed } => {
                let release = if have_failed {
                    Release::Failed
                } else {
                    Release::Unused
                };
                for lease in slot
                    .leases
                    .extract_if(.., |lease| lease.site == site && lease.exchange_count == 0)
                {
                    self.shared_pools
                        .release_lease(lease, release, &mut self.network);
                }
            }
            Command::SetReadRate(bytes_per_s) => {
                slot.read_rate = Some(bytes_per_s);
                slot.leases
                    .iter()
                    .for_each(|lease| self.network.set_read_rate(lease.pool, slot.read_rate));
            }
            Command::Vanish => self.remove_player(index, Release::Abrupt),
        }
    }

    fn send_request(&mut self, index: usize, id: ExchangeId) {
        let (slot, exchange) = (&mut self.slots[index], &mut self.exchanges.table[id]);
        let mut delay_us = slot.viewer.get_link_delay_us();
        let lease_index = slot
            .leases
            .iter()
            .position(|lease| lease.site == exchange.request.site)
            .unwrap_or_else(|| {
                let lease = self
                    .shared_pools
                    .acquire_lease(&exchange.request, &mut self.network);
                self.network.set_read_rate(lease.pool, slot.read_rate);
                // The TCP and TLS handshakes take one round trip each.
                delay_us *= 2 + u64::from(lease.site.is_tls);
                slot.leases.push(lease);
                slot.leases.len() - 1
            });
        let lease = &mut slot.leases[lease_index];
        lease.exchange_count += 1;
        (exchange.pool, exchange.is_delayed) = (Some(lease.pool), true);
        match delay_us {
            0 => self.transmit_request(id),
            _ => self.timers.push(Reverse((
                self.exchanges.now_us + delay_us,
                Timer::Request(id as u32),
            ))),
        }
    }

    /// Gives a request to the network, or drops it if its player has abandoned it meanwhile.
    fn transmit_request(&mut self, id: ExchangeId) {
        let exchange = &mut self.exchanges.table[id];
        exchange.is_delayed = false;
        match exchange.pool.filter(|_| exchange.owner.is_some()) {
            Some(pool) => self.network.send_request(pool, id, &mut self.exchanges),
            None => drop(self.exchanges.table.remove(id)),
        }
    }

    fn abandon_request(&mut self, id: ExchangeId, ending: Ending) {
        self.detach_owner(id);
        let exchange = &self.exchanges.table[id];
        if let Some(pool) = exchange
            .pool
            .filter(|_| exchange.ending.is_none() && !exchange.is_delayed)
        {
            self.network.cancel_request(pool, id);
            self.exchanges.handle_end(id, ending);
        }
    }

    /// Takes an exchange from its player, and returns the player's slot.
    fn detach_owner(&mut self, id: ExchangeId) -> Option<usize> {
        let exchange = &mut self.exchanges.table[id];
        let index = exchange.owner.take()?;
        self.slots[index]
            .leases
            .iter_mut()
            .find(|lease| Some(lease.pool) == exchange.pool)?
            .exchange_count -= 1;
        Some(index)
    }
}
