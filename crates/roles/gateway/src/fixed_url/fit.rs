//! Which runs can have sent a request, by its decode time, its samples and its time of arrival.

use bytes::Bytes;
use livetier_cmaf::{CmafError, Fragment, FragmentReader, InitSection};

use super::{
    state::{Predecessors, Run, State, Track},
    timeline::{JITTER_US, Relation},
};

/// An encoder that reconnects repeats up to this many segments, and a burst reorders as many.
pub(super) const REORDERED_SEGMENTS: i64 = 2;
/// A request that skips more than this, and is faster than real time, has other timestamps.
pub(super) const MAX_SKIP_US: i64 = 60_000_000;

/// A request's first fragment, and what else is known about the request.
pub(super) struct Query<'a> {
    pub request: u64,
    pub track: &'a str,
    pub segment_number: Option<u64>,
    pub bytes: &'a Bytes,
    pub arrived_at_us: i64,
    pub arrived_us: i64,
    /// Another request had other samples for the same time.
    pub is_contested: bool,
    /// The cluster clock includes the time for which the gateway was down.
    pub is_synchronized: bool,
    pub predecessors: Predecessors,
    /// The run of the request's earlier fragments.
    pub previous_run: Option<usize>,
    /// The runs to which another open request of this track is assigned.
    pub busy_runs: Vec<usize>,
}

/// How a request relates to one run.
pub(super) struct Fit<'a> {
    pub index: usize,
    pub run: &'a Run,
    pub track: &'a Track,
    pub fragment: Fragment,
    pub relation: Relation,
    /// How much later than the run's fastest request this one is.
    pub delay_us: i64,
    /// The media time between the run's end and the fragment.
    pub skip_us: i64,
    /// The run's encoder cannot have produced the fragment yet, unless it starts a burst.
    pub is_early: bool,
    pub is_expired: bool,
}

/// Returns the first fragment that `bytes` gives with `init`, or `None` if it has no samples.
pub(super) fn read_fragment(
    bytes: &Bytes,
    init: &InitSection,
) -> Result<Option<Fragment>, CmafError> {
    let fragments = FragmentReader::default().read_fragments(bytes.clone(), init)?;
    Ok(fragments.into_iter().next())
}

/// Returns a fit for each run that had started when the request arrived, and whose section can read it.
pub(super) fn list_fits<'a>(state: &'a State, query: &Query) -> Vec<Fit<'a>> {
    let tracks = state
        .list_tracks(query.track)
        .filter(|(_, track)| track.opened_us <= query.arrived_us + JITTER_US);
    (tracks.filter_map(|(index, track)| Fit::new(state, query, index, track))).collect()
}

/// Returns the runs that can have sent the request. These are the live runs that lack its media, or
/// else the run that has the same samples, or else the expired runs that lack exactly this media.
pub(super) fn list_candidates<'a>(
    state: &State,
    query: &Query,
    fits: &'a [Fit<'a>],
) -> Vec<&'a Fit<'a>> {
    let repeated = fits.iter().filter(|fit| fit.relation == Relation::Repeats);
    let repeated = repeated.max_by_key(|fit| fit.track.sent_us);
    // A run takes the samples of another only if it would send the same bytes.
    let lacking = fits.iter().filter(|fit| {
        !matches!(fit.relation, Relation::Repeats | Relation::Conflicts)
            && repeated.is_none_or(|repeated| repeated.has_same_decoder(&fit.track.init.0))
    });
    let live = lacking.clone().filter(|fit| !fit.is_expired);
    let has_punctual = (live.clone()).any(|fit| !fit.is_early && fit.delay_us <= JITTER_US);
    let may_start_burst = |fit: &Fit| {
        fit.relation == Relation::Continues
            || (query.arrived_us - fit.track.opened_us <= state.get_wait_us()
                && fit.skip_us <= REORDERED_SEGMENTS * state.target_duration_us)
    };
    // An early request is no less likely than a late one.
    let timely = live.filter(|fit| !fit.is_early || (!has_punctual && may_start_burst(fit)));
    let delayed = lacking.filter(|fit| fit.is_expired && fit.relation != Relation::Skips);
    let tiers = [
        Vec::from_iter(timely),
        Vec::from_iter(repeated),
        Vec::from_iter(delayed),
    ];
    (tiers.into_iter().find(|tier| !tier.is_empty())).unwrap_or_default()
}

impl<'a> Fit<'a> {
    fn new(state: &'a State, query: &Query, index: usize, track: &'a Track) -> Option<Self> {
        let (timeline, init, run) = (&track.timeline, &track.init.0, &state.runs[index]);
        let fragment = read_fragment(query.bytes, init).ok()??;
        let fragment = (fragment.extend_wrapped_time(init, timeline.get_end_us())).ok()?;
        let relation = match timeline.classify_fragment(&fragment, state.get_expiry_us()) {
            Relation::Fills if Some(fragment.start_us) < track.init_start_us => Relation::Conflicts,
            // Another encoder's timestamps can fit by chance, as they do in another timescale.
            Relation::Skips
                if query
                    .segment_number
                    .zip(track.segment_number)
                    .is_some_and(|(number, latest)| number < latest) =>
            {
                Relation::Conflicts
            }
            relation => relation,
        };
        let skip_us = fragment.start_us - timeline.get_end_us();
        let delay_us = timeline.estimate_time_us(query.arrived_at_us) - fragment.end_us;
        // A refused request may have been the run's own, so its silence proves little.
        let is_in_doubt = query.predecessors.senders.contains(&track.opened_us);
        let is_early = match timeline.has_epoch_times() {
            true => delay_us < -MAX_SKIP_US,
            false => {
                timeline.is_early(&fragment, query.arrived_at_us)
                    || (skip_us > state.get_expiry_us() && delay_us < -JITTER_US)
            }
        };
        let is_revived = is_in_doubt
            && !run.is_stopped
            && !timeline.has_epoch_times()
            && delay_us.abs() <= JITTER_US;
        Some(Self {
            index,
            run,
            track,
            fragment,
            relation,
            delay_us,
            skip_us,
            // After a restart without the origins, the gateway does not know for how long it was down.
            is_early: is_early && (track.is_observed || query.is_synchronized),
            is_expired: (state.is_track_expired(query.track, index) && !is_revived)
                || (relation == Relation::Fills && delay_us > state.get_expiry_us()),
        })
    }

    pub fn has_section(&self, init: &InitSection) -> bool {
        self.track.init.0.is_equivalent(init)
    }

    /// Whether the same samples decode in the same way with `init`.
    pub fn has_same_decoder(&self, init: &InitSection) -> bool {
        let own = &self.track.init.0;
        let has_same_format =
            (&own.codecs, own.format, own.timescale) == (&init.codecs, init.format, init.timescale);
        own.is_equivalent(init) || (!own.is_video() && has_same_format)
    }

    /// Whether a running encoder can change from the run's section to `init`.
    pub fn can_change_to(&self, init: &InitSection) -> bool {
        let own = &self.track.init.0;
        own.codecs.get(..3) == init.codecs.get(..3) && own.timescale == init.timescale
    }

    /// Whether a reconnecting encoder repeats this fragment, and a restarted one does not start with it.
    pub fn is_recent(&self, state: &State) -> bool {
        self.fragment.start_us > self.track.timeline.get_start_us()
            && -self.skip_us <= REORDERED_SEGMENTS * state.get_wait_us()
    }

    /// Whether an encoder that started after the run's latest request, and whose section the gateway
    /// has missed, can be at the time of the fragment.
    pub fn may_be_missed_restart(&self, state: &State, query: &Query) -> bool {
        let timeline = &self.track.timeline;
        let silence_us = query.arrived_at_us - timeline.latest_at_us;
        (self.relation == Relation::Skips || !self.track.is_observed)
            && self.delay_us > state.get_wait_us()
            && self.fragment.start_us - timeline.get_start_us() <= silence_us + JITTER_US
    }

    /// Whether the request's number follows that of the run's latest one.
    pub fn has_next_number(&self, query: &Query) -> bool {
        let is_time = query.segment_number == Some(self.fragment.start_ticks.unsigned_abs());
        match query.segment_number.zip(self.track.segment_number) {
            Some((number, previous)) if is_time => number > previous,
            Some((number, previous)) => Some(number) == previous.checked_add(1),
            None => {
                Some(self.fragment.sequence_number) == self.track.sequence_number.checked_add(1)
            }
        }
    }
}
