//! Coordinates the loaders of audio and video: their responses, the rendition, and stalls.

use std::rc::Rc;

use super::{Context, Player};
use crate::exchange::Exchange;
use crate::validator::Outcome;

impl Player {
    pub(super) fn handle_reload(
        &mut self,
        index: usize,
        exchange: &Exchange,
        outcome: Outcome,
        context: &mut Context,
    ) {
        let loader = &mut self.loaders[index];
        loader.reloader.exchange = None;
        let Outcome::Playlist(playlist, receipt) = outcome else {
            let is_next_plain =
                self.session.viewer.drops_msn || matches!(outcome, Outcome::Premature);
            self.loaders[index].reloader.reload_at_us =
                self.handle_failure(outcome.into(), context);
            self.loaders[index].reloader.is_next_plain |= is_next_plain;
            return;
        };
        let first_msn = playlist.first_msn;
        loader
            .reloader
            .handle_playlist(playlist.clone(), receipt, exchange, &self.session);
        self.target_duration_us = playlist.target_duration_us;
        if let Some(cursor) = loader
            .cursor
            .filter(|cursor| cursor.position.msn < first_msn)
        {
            if self.session.has_joined()
                && !self.session.is_rewinding
                && !self.session.viewer.is_self_limited()
            {
                context
                    .validator
                    .report_expiry(exchange, cursor.position.msn, first_msn);
            }
            self.return_to_live(context);
        }
    }

    pub(super) fn handle_media(
        &mut self,
        index: usize,
        mut exchange: Box<Exchange>,
        outcome: Outcome,
        context: &mut Context,
    ) {
        let loader = &mut self.loaders[index];
        (loader.exchange, loader.is_retrying) = (None, false);
        loader.truncated = std::mem::take(&mut exchange.request.truncated);
        match outcome {
            Outcome::Body => (loader.received, loader.truncated) = (Some(exchange), Vec::new()),
            Outcome::Premature => loader.denied_hint = Some(exchange),
            _ => {
                // A corrupt synthetic prefix has already been reported.
                let body = exchange.get_media();
                let is_unjudged = exchange.is_successful() && body.find_error(false).is_none();
                let is_known = loader
                    .truncated
                    .iter()
                    .any(|earlier| earlier.get_media().fingerprint == body.fingerprint);
                if is_unjudged && !is_known && body.fingerprint.length > 0 {
                    loader.truncated.push(*exchange);
                }
                loader.is_retrying = true;
                self.loaders[index].request_at_us = self.handle_failure(outcome.into(), context);
            }
        }
    }

    /// Starts again at the live edge, after the window has passed the viewer.
    fn return_to_live(&mut self, context: &mut Context) {
        let was_due = self.session.due_from_us.is_some();
        self.end_due_period(context);
        self.session.due_from_us = was_due.then_some(context.now_us);
        match self.session.has_joined() {
            true => self.start_seek(|_| None, context),
            false => self
                .loaders
                .iter_mut()
                .for_each(|loader| loader.reset_position(None, context)),
        }
    }

    /// Chooses the rendition that the loaders use from their next segment on.
    pub(super) fn select_sources(&mut self) {
        let (Some(presentation), [main, ..]) = (&self.presentation, &self.loaders[..]) else {
            return;
        };
        let ladder = presentation.get_ladder(&self.router.current);
        let allowed = &ladder[..=self.get_ceiling_index(ladder.len())];
        let is_adaptive = self.session.viewer.plan.config.adaptive;
        let rendition = allowed
            .iter()
            .rfind(|rendition| !is_adaptive || main.throughput.can_carry(rendition.main.bandwidth));
        let rendition = rendition.unwrap_or(&ladder[0]);
        // A new ceiling counts once the player has had the chance to change to it.
        if Rc::ptr_eq(&rendition.main, &main.reloader.source) {
            self.session.ceiling_bandwidth = allowed[allowed.len() - 1].main.bandwidth;
        }
        for (loader, source) in self.loaders.iter_mut().zip(rendition.iter_sources()) {
            loader.next_source.clone_from(source);
        }
    }

    pub(super) fn detect_stall(&mut self, context: &mut Context) {
        if self
            .session
            .playout
            .has_underrun(context.now_us, self.get_loaded_us())
        {
            // A player without hints may have heard of a part that it never received, and then
            // its buffer ends less than two parts after the last byte.
            self.detect_silent_edge(1, context);
        }
        let has_stalled = self.session.detect_stall(self.get_loaded_us(), context);
        if has_stalled
            && self.session.uses_parts()
            && self.session.stall_count == self.session.viewer.plan.config.fallback_after_stalls
        {
            self.end_due_period(context);
            self.session.get_cohort(context).fallback_viewers += 1;
            (self.session.is_low_latency, self.session.min_buffer_us) =
                (false, 2 * self.target_duration_us);
        }
    }

    pub(super) fn end_due_period(&mut self, context: &mut Context) {
        self.loaders
            .iter_mut()
            .for_each(|loader| loader.record_overdue_parts(&self.session, context));
        self.session.due_from_us = None;
    }
}
