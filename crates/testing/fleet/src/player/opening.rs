//! Opens the stream: loads its first playlist, follows redirects, and creates the loaders.

use livetier_history::RequestClass;

use super::loader::Loader;
use super::recovery::Failure;
use super::{Context, Player};
use crate::exchange::Exchange;
use crate::net::{Ending, ExchangeId};
use crate::site::Resource;
use crate::validator::Outcome;

const MAX_REDIRECT_COUNT: u8 = 5;

/// The loading of the playlist with which the viewer opens the stream.
#[derive(Default)]
pub struct EntryRequest {
    pub exchange: Option<ExchangeId>,
    pub send_at_us: u64,
    redirect: Option<Resource>,
    redirect_count: u8,
}

impl Player {
    pub(super) fn request_entry(&mut self, context: &mut Context) {
        if self.entry.exchange.is_none() && self.entry.send_at_us <= context.now_us {
            let resource = self
                .entry
                .redirect
                .as_ref()
                .unwrap_or(self.session.viewer.get_entry_resource());
            self.entry.exchange = Some(
                context.send_request(
                    self.session
                        .build_request(RequestClass::Multivariant, resource),
                ),
            );
        }
    }

    pub(super) fn handle_entry(
        &mut self,
        exchange: &Exchange,
        outcome: Outcome,
        context: &mut Context,
    ) {
        let redirect_count = std::mem::take(&mut self.entry).redirect_count + 1;
        let result =
            match outcome {
                Outcome::Body => self.open_presentation(exchange, context),
                Outcome::Redirect(_) if redirect_count > MAX_REDIRECT_COUNT => {
                    Err(anyhow::anyhow!("too many redirects"))
                }
                Outcome::Redirect(location) => context
                    .validator
                    .create_resolver(exchange)
                    .and_then(|mut resolver| {
                        let (site, resource) = resolver.split_uri(&location)?;
                        (self.entry.redirect, self.entry.redirect_count) = (
                            Some(Resource {
                                site: Some(site),
                                ..resource
                            }),
                            redirect_count,
                        );
                        Ok(())
                    }),
                _ => return self.entry.send_at_us = self.handle_failure(outcome.into(), context),
            };
        if let Err(error) = result {
            context.validator.record_setup_error(|| {
                format!("{}: {error:#}", exchange.request.resource.get_path())
            });
            self.entry.send_at_us = self.handle_failure(Failure::Error, context);
        }
    }

    fn open_presentation(
        &mut self,
        exchange: &Exchange,
        context: &mut Context,
    ) -> anyhow::Result<()> {
        let viewer = &exchange.request.viewer;
        let (stream, _) = viewer
            .get_entry_resource()
            .get_path()
            .rsplit_once('/')
            .unwrap_or_default();
        let presentation = context.validator.parse_presentation(exchange, stream)?;
        self.router.set_presentation(&presentation);
        let route = self
            .router
            .find_preferred_route(context.now_us)
            .unwrap_or_else(|| presentation.routes[0].clone());
        let ladder = presentation.get_ladder(&route);
        let rendition = &ladder[self.get_ceiling_index(ladder.len())];
        self.move_to(route, Ending::Cancelled, context);
        self.loaders = rendition.iter_sources().map(Loader::new).collect();
        let index = viewer.seed as usize % rendition.subtitles.len().max(1);
        let subtitles = rendition
            .subtitles
            .get(index)
            .filter(|_| viewer.has_subtitles);
        self.loaders.extend(subtitles.map(Loader::new));
        let group = &viewer.plan.config;
        let limited_bit_s = Some(group.limited_rate_factor * rendition.main.bandwidth as f64)
            .filter(|rate| viewer.is_rate_limited && *rate > 0.0);
        if let Some(bit_s) = limited_bit_s.or(group.link_kbit_s.map(|rate| rate * 1e3)) {
            self.set_read_rate((bit_s / 8.0).clamp(1.0, 1e11) as u64, context);
        }
        self.presentation = Some(presentation);
        Ok(())
    }
}
