//! The interface between a player and its thread.

use std::rc::Rc;

use crate::exchange::{Exchanges, Request};
use crate::net::{Ending, ExchangeId};
use crate::site::Site;
use crate::validator::Validator;

/// What a player can use during one call.
pub struct Context<'a> {
    pub now_us: u64,
    /// The end of the warm-up.
    pub measure_from_us: u64,
    /// The player's index in its thread.
    pub owner: usize,
    pub validator: &'a mut Validator,
    pub exchanges: &'a mut Exchanges,
    pub commands: &'a mut Vec<Command>,
}

/// What a player asks of the network.
pub enum Command {
    Send(ExchangeId),
    Abandon(ExchangeId, Ending),
    /// Stop using the connections to a site. If they `have_failed`, no other player takes them over.
    Disconnect {
        site: Rc<Site>,
        have_failed: bool,
    },
    /// Limit reading to this many bytes per second.
    SetReadRate(u64),
    /// Leave for good, and reset every connection.
    Vanish,
}

impl Context<'_> {
    pub(super) fn send_request(&mut self, request: Request) -> ExchangeId {
        let id = self.exchanges.create_exchange(self.owner, request);
        self.commands.push(Command::Send(id));
        id
    }

    pub(super) fn abandon_request(&mut self, exchange: &mut Option<ExchangeId>, ending: Ending) {
        self.commands
            .extend(exchange.take().map(|id| Command::Abandon(id, ending)));
    }

    pub(super) fn disconnect_site(&mut self, site: Rc<Site>, have_failed: bool) {
        self.commands
            .push(Command::Disconnect { site, have_failed });
    }
}
