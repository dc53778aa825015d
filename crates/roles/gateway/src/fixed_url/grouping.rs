//! Decides which run a starting track belongs to. Each track has requests of its own, and only the
//! times of their arrival connect them.

use livetier_cmaf::Fragment;

use super::{
    fit::Query,
    state::{Run, Section, State},
    timeline::{JITTER_US, MIN_EPOCH_TIME_US},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Group {
    /// The index of a run, and the time to add to the track's decode times.
    Existing {
        run: usize,
        shift_us: i64,
    },
    New,
    Wait,
}

/// `fragment` is the first of `section`. A track that starts alone joins the run whose other tracks
/// continue. It waits for them to do so, or to restart too.
pub(super) fn decide_group(
    state: &State,
    query: &Query,
    section: &Section,
    fragment: &Fragment,
) -> Group {
    if let Some(run) = state.find_sibling_run(section) {
        return Group::Existing { run, shift_us: 0 };
    }
    let (name, wait_us) = (query.track, state.get_wait_us());
    let candidates = Vec::from_iter(state.runs.iter().enumerate().filter(|(_, run)| {
        let own = run.tracks.get(name);
        own.is_none_or(|track| track.sent_us <= section.opened_us + JITTER_US)
            && run
                .list_other_tracks(name)
                .any(|(_, track)| track.sent_us + wait_us >= section.opened_us)
            && !state.is_run_replaced(run, section)
    }));
    let has_waited = state.now_us - query.arrived_us >= wait_us;
    // An encoder that sends one request at a time cannot continue the other tracks during the wait.
    let is_lone = has_waited
        && query.previous_run.is_none()
        && !state.has_new_manifest_after(section.opened_us - JITTER_US);
    let since_us = section.opened_us - if is_lone { JITTER_US } else { 0 };
    let mut running = candidates
        .iter()
        .filter(|(_, run)| run.has_continued_after(name, since_us));
    match (running.next(), running.next()) {
        (Some(&(index, run)), None) => {
            let shift_us = compute_shift(state, query, run, fragment);
            match has_waited || (shift_us == 0 && !run.tracks.contains_key(name)) {
                true => Group::Existing {
                    run: index,
                    shift_us,
                },
                false => Group::Wait,
            }
        }
        _ if has_waited || candidates.is_empty() => Group::New,
        _ => Group::Wait,
    }
}

/// Timestamps that agree with the run's clock are kept. Others are aligned by their arrival.
fn compute_shift(state: &State, query: &Query, run: &Run, fragment: &Fragment) -> i64 {
    let own = run.tracks.get(query.track);
    let other_times = run
        .list_other_tracks(query.track)
        .map(|(_, track)| track)
        .max_by_key(|track| track.sent_us);
    let run_time_us = other_times.map_or(fragment.end_us, |track| {
        track.timeline.estimate_time_us(query.arrived_at_us) + track.shift_us
    });
    let offset_us = run_time_us - fragment.end_us;
    let previous_shift_us = own.map_or(0, |track| track.shift_us);
    let min_shift_us = own.map_or(-fragment.start_us, |track| {
        track.timeline.get_end_us() + track.shift_us - fragment.start_us
    });
    let agrees = (offset_us - previous_shift_us).abs() <= state.get_wait_us()
        || run_time_us.min(fragment.start_us) >= MIN_EPOCH_TIME_US;
    match agrees && previous_shift_us >= min_shift_us {
        true => previous_shift_us,
        false => offset_us.max(min_shift_us),
    }
}
