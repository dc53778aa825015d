//! The sequences of requests under a reused run name that equal a valid sequence of other runs. No
//! gateway can assign both correctly.

use super::input::{Input, Receipt};
use crate::{
    encoder::{EncodedFragment, Run},
    media::SECOND_US,
    scenario::Scenario,
};

/// A request that is due waits this long for a rival.
const JITTER_US: i64 = 300_000;

/// One track of a run, as one gateway has received it.
#[derive(Clone, Copy)]
struct Sender<'a> {
    input: &'a Input<'a>,
    run: &'a Run,
    track: usize,
    gateway: usize,
}

/// Returns the name of such a sequence in the gateways' input, if there is one.
pub fn find_ambiguous_sequence(scenario: &Scenario, input: &Input) -> Option<&'static str> {
    let links = (0..scenario.gateway_count)
        .flat_map(|gateway| (0..scenario.runs[0].tracks.len()).map(move |track| (gateway, track)));
    links.into_iter().find_map(|(gateway, track)| {
        let runs = scenario.runs.iter();
        let runs = runs.filter(|run| run.settings.gateways.contains(&gateway));
        let senders = Vec::from_iter(runs.map(|run| Sender {
            input,
            run,
            track,
            gateway,
        }));
        senders.iter().find_map(|&sender| {
            let mut rivals = (senders.iter()).filter(|other| !std::ptr::eq(other.run, sender.run));
            (sender.repeats_start().then_some("a repeated start"))
                .or_else(|| rivals.find_map(|&rival| sender.find_confusion(rival)))
        })
    })
}

impl Sender<'_> {
    fn find_confusion(self, rival: Self) -> Option<&'static str> {
        let mut previous_us = None;
        for (fragment, receipt) in self.list_arrivals() {
            let has_section = self.list_sections().any(|section| {
                section.time_us <= receipt.time_us && self.is_kept(section, receipt.time_us)
            });
            let silent_since_us = previous_us.replace(receipt.time_us);
            let (own, other) = (&self.run.settings, &rival.run.settings);
            if !has_section && own.reuses_name && own.encoder == other.encoder {
                return Some("media without its section, under the name of another run");
            }
            if !rival.may_have_sent(self, fragment, receipt) {
                continue;
            }
            // An earlier request can have shown that another encoder is running.
            let is_first = silent_since_us
                .is_none_or(|time_us| self.input.has_crash(self.gateway, time_us..receipt.time_us));
            if !has_section && is_first {
                return Some("media without its section");
            }
            let section_us = self.list_sections().map(|section| section.time_us).min();
            let silence_us = receipt.time_us - silent_since_us.or(section_us).unwrap_or(0);
            if silence_us >= 3 * self.run.settings.segment_us {
                return Some("media of an expired run");
            }
        }
        let is_lone = |section: &Receipt| {
            let interval_us = section.time_us..section.time_us + 2 * self.run.settings.segment_us;
            let mut own = self.list_arrivals();
            let mut others = rival.list_arrivals();
            !own.any(|(_, receipt)| interval_us.contains(&receipt.time_us))
                && others.any(|(_, receipt)| receipt.time_us > section.time_us)
                && rival
                    .list_sections()
                    .any(|other| other.time_us < section.time_us)
        };
        (!rival.run.settings.has_manifest && self.list_sections().any(is_lone))
            .then_some("a section without media")
    }

    /// Whether this run can have sent `fragment` of `owner` at the time of `receipt`: it has begun,
    /// is not behind that decode time, and its own fragment for that time has not arrived.
    fn may_have_sent(self, owner: Self, fragment: &EncodedFragment, receipt: &Receipt) -> bool {
        let Some(start_us) = self.list_sections().map(|section| section.time_us).min() else {
            return false;
        };
        let ticks_us = owner.get_decode_time_us(fragment.samples.start);
        let is_locked = self.run.settings.is_locked;
        let is_own_earlier = self.list_arrivals().any(|(own, own_receipt)| {
            own.segment_number == fragment.segment_number
                && own_receipt.time_us <= receipt.time_us + JITTER_US
                && self.is_kept(own_receipt, receipt.time_us)
        });
        start_us <= receipt.time_us + self.run.settings.segment_us
            && (is_locked || ticks_us <= receipt.time_us - start_us + JITTER_US)
            && !is_own_earlier
    }

    /// Whether the section arrives again, and then the first segment: as after a restart of an encoder
    /// with a file or a test pattern as its input.
    fn repeats_start(self) -> bool {
        let arrivals = self.list_arrivals();
        let Some(first_us) = arrivals.map(|(_, receipt)| receipt.time_us).min() else {
            return false;
        };
        let mut sections = self
            .list_sections()
            .filter(|section| section.time_us > first_us);
        !self.run.settings.has_manifest
            && sections.any(|section| {
                self.list_arrivals().any(|(fragment, receipt)| {
                    fragment.samples.start == 0 && receipt.time_us + JITTER_US >= section.time_us
                })
            })
    }

    fn is_kept(self, receipt: &Receipt, time_us: i64) -> bool {
        (self.input.find_loss(receipt)).is_none_or(|lost_at_us| lost_at_us > time_us)
    }

    fn get_decode_time_us(self, sample_index: usize) -> i64 {
        let track = &self.run.tracks[self.track];
        sample_index as i64 * track.sample_ticks * SECOND_US / track.timescale
    }

    fn list_sections(&self) -> impl Iterator<Item = &Receipt> {
        let receipts = self.input.tracks[self.run.settings.id][self.track]
            .section
            .iter();
        receipts.filter(|receipt| receipt.gateway == self.gateway)
    }

    /// Lists the arrivals of fragments in the order of time.
    fn list_arrivals(&self) -> impl Iterator<Item = (&EncodedFragment, &Receipt)> {
        let receipts = &self.input.tracks[self.run.settings.id][self.track].fragments;
        let fragments = self.run.tracks[self.track].fragments.iter().zip(receipts);
        let arrivals = fragments.flat_map(|(fragment, receipts)| {
            receipts.iter().map(move |receipt| (fragment, receipt))
        });
        let mut arrivals =
            Vec::from_iter(arrivals.filter(|(_, receipt)| receipt.gateway == self.gateway));
        arrivals.sort_by_key(|(_, receipt)| receipt.time_us);
        arrivals.into_iter()
    }
}
