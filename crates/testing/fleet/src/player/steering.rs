//! Changes of edge that no failure forces.

use livetier_history::Fingerprint;

use super::router::PollResult;
use super::{Context, Player};
use crate::exchange::Exchange;
use crate::net::Ending;
use crate::playlist::Route;
use crate::validator::Outcome;

impl Player {
    pub(super) fn handle_steering(
        &mut self,
        exchange: &Exchange,
        outcome: Outcome,
        context: &mut Context,
    ) {
        let presentation = self
            .presentation
            .as_ref()
            .filter(|_| matches!(outcome, Outcome::Body));
        let document = Fingerprint::from_bytes(exchange.get_document());
        let result = match presentation {
            Some(_) if self.router.has_applied(document) => PollResult::Unchanged,
            Some(presentation) => context
                .validator
                .parse_steering(exchange, presentation)
                .map_or(PollResult::Failed, |manifest| {
                    PollResult::Changed(manifest, document)
                }),
            None => match outcome {
                Outcome::Redirect(location) => (context.validator.create_resolver(exchange))
                    .and_then(|mut resolver| resolver.split_uri(&location))
                    .map_or(PollResult::Failed, |(site, resource)| {
                        PollResult::Redirected(site, resource)
                    }),
                _ => PollResult::Failed,
            },
        };
        let is_valid = !matches!(result, PollResult::Failed);
        // The polled site may be the one to move to, so its connection is released only afterwards.
        self.router.handle_steering(result, context.now_us);
        self.move_voluntarily(
            self.router
                .find_preferred_route(context.now_us)
                .filter(|_| is_valid),
            context,
        );
        if !self.router.uses_site(&exchange.request.site) {
            context.disconnect_site(exchange.request.site.clone(), !is_valid);
        }
    }

    pub(super) fn move_voluntarily(&mut self, route: Option<Route>, context: &mut Context) {
        match route {
            Some(route)
                if (&route.site, route.pathway)
                    == (&self.session.site, self.router.current.pathway) =>
            {
                self.router.current = route
            }
            Some(route) => {
                self.session.get_cohort(context).edge_moves += 1;
                self.detect_silent_edge(2, context);
                self.move_to(route, Ending::Cancelled, context);
            }
            None => {}
        }
    }
}
