//! Drives the real playback logic of one edge, whose CPU is a model.

use std::{collections::BTreeSet, sync::Arc, time::Instant};

use livetier_edge::testing::{ManualEdge, RequestId};
use livetier_relay::{
    Confirmation, Event, Relay, Shared,
    engine::{Engine, Input},
};

use crate::{
    network::Message,
    world::{Defect, Environment},
};

pub struct EdgeNode {
    pub edge: ManualEdge,
    /// The requests that have no response yet.
    pub open_requests: BTreeSet<RequestId>,
    receive_input: Box<dyn FnMut() -> Option<Input>>,
    node: usize,
    timer_ms: u64,
}

impl EdgeNode {
    pub fn new(node: usize, shared: Arc<Shared>, now: Instant) -> Self {
        let (relay, receive_input) = Relay::create_detached(shared);
        Self {
            edge: ManualEdge::new(relay, now),
            open_requests: BTreeSet::new(),
            receive_input: Box::new(receive_input),
            node,
            timer_ms: 0,
        }
    }

    /// Returns whether the edge gave `engine` any input.
    pub fn advance_edge(&mut self, engine: &mut Engine, environment: &mut Environment) -> bool {
        let network = &mut environment.network;
        let (now, now_ms) = (network.read_clock(), network.now_ms);
        if environment.defect == Some(Defect::ForgedConfirmations)
            && let Some(confirmation) = engine.get_state().freshness.confirmation
        {
            self.edge.handle_event(
                Event::Confirmed(Confirmation {
                    sent_at: now,
                    ..confirmation
                }),
                now,
            );
        }
        if environment.defect != Some(Defect::HiddenLoad) {
            (self.edge).set_full(environment.viewers.compute_load(self.node) >= 1.0);
        }
        let deadline_ms = network
            .convert_to_ms(self.edge.advance_to(now).unwrap())
            .max(now_ms + 1);
        if self.timer_ms <= now_ms || deadline_ms < self.timer_ms {
            self.timer_ms = deadline_ms;
            network.schedule_message(deadline_ms, self.node, Message::Timer);
        }
        while let Some((id, response)) = self.edge.poll_response() {
            self.open_requests.remove(&id);
            environment.deliver_response(id, response);
        }
        let inputs = std::iter::from_fn(&mut self.receive_input);
        inputs.fold(false, |_, input| {
            engine.handle_input(input, now);
            true
        })
    }
}
