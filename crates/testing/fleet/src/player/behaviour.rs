//! What the workload makes a viewer do: seek, change rendition or edge, and misbehave.

use super::cursor::{Cursor, choose_seek_target};
use super::playout::{Playout, WaitReason};
use super::session::Session;
use super::{Command, Context, Player};
use crate::audience::{Misbehaviour, Seeking};
use crate::clock::{SECOND_US, draw_interval_us};
use crate::net::Ending;

/// The share of rewinds that go to a popular moment.
const POPULAR_SHARE: f64 = 0.8;
const TRICKLE_BYTES_PER_S: u64 = 2000;
/// With three requests a second for each track, this cancels about a third.
const CANCEL_INTERVAL_S: f64 = 0.667;

/// The times of a viewer's next actions; `u64::MAX` for never.
pub struct Schedule {
    seek_us: u64,
    switch_us: u64,
    move_us: u64,
    misbehave_us: u64,
}

impl Schedule {
    /// Draws the first actions of a viewer that arrives at `now_us`.
    pub fn new(session: &mut Session, now_us: u64) -> Self {
        let (viewer, rng) = (&session.viewer, &mut session.rng);
        let group = &viewer.plan.config;
        let soon_us = now_us + rng.u64(2 * SECOND_US..4 * SECOND_US);
        let jitter_us = rng.u64(..SECOND_US);
        let get_start_us = |offset_s: Option<f64>| {
            offset_s.map_or(soon_us, |offset_s| {
                viewer.plan.get_run_time_us(offset_s) + jitter_us
            })
        };
        Self {
            seek_us: viewer
                .seeking
                .map_or(u64::MAX, |_| get_start_us(group.rewind_at_s)),
            switch_us: draw_time_us(rng, now_us, group.switch_interval_s),
            move_us: draw_time_us(rng, now_us, group.move_interval_s),
            misbehave_us: viewer
                .misbehaviour
                .map_or(u64::MAX, |_| get_start_us(group.misbehave_at_s)),
        }
    }

    /// Returns the time of the next action.
    pub fn get_deadline_us(&self) -> u64 {
        self.seek_us
            .min(self.switch_us)
            .min(self.move_us)
            .min(self.misbehave_us)
    }
}

impl Player {
    /// Takes the actions that are due. The viewer has joined.
    pub(super) fn run_schedule(&mut self, context: &mut Context) {
        let (now_us, viewer) = (context.now_us, self.session.viewer.clone());
        let group = &viewer.plan.config;
        if self.schedule.switch_us <= now_us {
            self.schedule.switch_us =
                draw_time_us(&mut self.session.rng, now_us, group.switch_interval_s);
            self.ceiling_fraction = viewer.plan.choose_ceiling(self.session.rng.f64());
        }
        if self.schedule.move_us <= now_us {
            self.schedule.move_us =
                draw_time_us(&mut self.session.rng, now_us, group.move_interval_s);
            let route = self
                .router
                .choose_alternative(&viewer, self.session.rng.u64(..), now_us);
            self.move_voluntarily(route, context);
        }
        if self.schedule.seek_us <= now_us {
            self.seek_back(context);
        }
        if self.schedule.misbehave_us <= now_us {
            self.schedule.misbehave_us = u64::MAX;
            match viewer.misbehaviour {
                Some(Misbehaviour::Freeze) => self.set_read_rate(0, context),
                Some(Misbehaviour::Trickle) => self.set_read_rate(TRICKLE_BYTES_PER_S, context),
                Some(Misbehaviour::Vanish) => context.commands.push(Command::Vanish),
                Some(Misbehaviour::Cancel) => {
                    self.schedule.misbehave_us =
                        draw_time_us(&mut self.session.rng, now_us, Some(CANCEL_INTERVAL_S));
                    for loader in &mut self.loaders {
                        context.abandon_request(&mut loader.exchange, Ending::Cancelled);
                    }
                }
                None => {}
            }
        }
    }

    /// Empties the buffer. `choose_cursor` gives each loader's new cursor, or `None` for live.
    pub(super) fn start_seek(
        &mut self,
        choose_cursor: impl Fn(&super::Loader) -> Option<Cursor>,
        context: &mut Context,
    ) {
        self.session.abandon_wait(context);
        self.session.playout = Playout::new(WaitReason::Seek, context.now_us);
        for loader in &mut self.loaders {
            loader.reset_position(choose_cursor(loader), context);
        }
        if let Some(outage) = &mut self.outage {
            outage.loaded_us = [0; 2];
        }
    }

    fn seek_back(&mut self, context: &mut Context) {
        let (now_us, viewer) = (context.now_us, self.session.viewer.clone());
        let is_seeking = matches!(
            self.session.playout,
            Playout::Waiting {
                reason: WaitReason::Seek,
                ..
            }
        );
        let Some(main) = self.loaders[0]
            .reloader
            .playlist
            .clone()
            .filter(|_| !is_seeking)
        else {
            self.schedule.seek_us = now_us + SECOND_US / 10;
            return;
        };
        let (group, rng) = (&viewer.plan.config, &mut self.session.rng);
        let is_scan = viewer.seeking == Some(Seeking::Scan);
        let moment = if is_scan || rng.f64() >= POPULAR_SHARE {
            rng.u64(..)
        } else {
            rng.u32(..group.rewind_moments).into()
        };
        let interval_us = if is_scan {
            0
        } else {
            draw_interval_us(rng, group.rewind_interval_s)
        };
        self.schedule.seek_us = now_us + interval_us.max(main.target_duration_us);
        self.end_due_period(context);
        (self.session.is_rewinding, self.session.min_buffer_us) =
            (true, main.target_duration_us / 2);
        // Audio may be numbered differently, so it goes back by the same number of segments.
        let segment_count = main.get_next_position().msn - choose_seek_target(&main, moment);
        let choose_cursor = |loader: &super::Loader| {
            let playlist = loader.reloader.playlist.as_ref().unwrap_or(&main);
            Some(Cursor::new(
                playlist
                    .get_next_position()
                    .msn
                    .saturating_sub(segment_count)
                    .max(playlist.first_msn),
            ))
        };
        self.start_seek(choose_cursor, context);
    }
}

fn draw_time_us(rng: &mut fastrand::Rng, now_us: u64, mean_s: Option<f64>) -> u64 {
    mean_s.map_or(u64::MAX, |mean_s| {
        now_us + 1 + draw_interval_us(rng, mean_s)
    })
}
