//! A player of a live stream, reduced to the timing of its requests and its buffer.

use std::time::Duration;

pub const PART_DURATION: Duration = Duration::from_micros(333_333);
pub const PARTS_PER_SEGMENT: u64 = 6;
/// A part has 1 s to reach a player, of which this is left when the edge publishes it.
const MAX_LAG: Duration = Duration::from_millis(900);
const CATCH_UP_DURATION: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Profile {
    /// Requests each part before it exists.
    Hints,
    /// Requests each part once a playlist names it.
    NoHints,
    WholeSegments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Hello,
    Entry,
    /// A playlist that has at least this many parts.
    Playlist(u64),
    /// The part with this index, or the segment that starts with it.
    Media(u64),
}

#[derive(Clone, Copy, Debug)]
pub enum Response {
    Hello,
    Entry(Result<(), Refused>),
    /// The number of published parts.
    Playlist(Result<u64, Refused>),
    Media(Result<(), Refused>),
}

#[derive(Clone, Copy, Debug)]
pub struct Refused;

/// All times count from the publication of part 0.
#[derive(Clone, Debug)]
pub struct Player {
    pub profile: Profile,
    pub has_stalled: bool,
    pub was_refused: bool,
    /// The parts that arrived over [`MAX_LAG`] after their publication, once it had caught up.
    pub late_part_count: usize,
    /// Its last reload was refused.
    pub is_retrying: bool,
    /// The number of parts in its newest playlist.
    pub known_count: u64,
    pub arrival_time: Duration,
    /// From its arrival until it played.
    pub join_duration: Option<Duration>,
    /// The next part to load, once it has a playlist.
    cursor: Option<u64>,
    /// The part at which playback starts or resumes.
    start_index: u64,
    /// By how much its playhead trails the start of a part's interval, once it plays.
    latency: Option<Duration>,
    is_loading: bool,
}

impl Player {
    pub fn new(profile: Profile) -> Self {
        Self {
            profile,
            has_stalled: false,
            was_refused: false,
            late_part_count: 0,
            is_retrying: false,
            known_count: 0,
            arrival_time: Duration::ZERO,
            join_duration: None,
            cursor: None,
            start_index: 0,
            latency: None,
            is_loading: false,
        }
    }

    /// Continues a playback that joined another server `join_age` after a publication.
    pub fn resume_playback(&mut self, published_count: u64, join_age: Duration) {
        self.cursor = Some(published_count - published_count % self.get_step());
        self.latency = Some(PART_DURATION * (self.get_hold_back() - 1) as u32 + join_age);
    }

    pub fn has_joined(&self) -> bool {
        self.latency.is_some()
    }

    /// Returns the number of parts in each of its media requests.
    pub fn get_step(&self) -> u64 {
        match self.profile {
            Profile::WholeSegments => PARTS_PER_SEGMENT,
            _ => 1,
        }
    }

    /// Returns the requests that follow `response`, each with its delay.
    pub fn handle_response(
        &mut self,
        response: Response,
        now: Duration,
    ) -> Vec<(Duration, Request)> {
        self.detect_stall(now);
        let step = self.get_step();
        let (delay, request) = match response {
            Response::Hello if !self.has_joined() => (Duration::ZERO, Request::Entry),
            Response::Hello | Response::Entry(Ok(())) => (Duration::ZERO, Request::Playlist(0)),
            Response::Entry(Err(Refused)) => (RETRY_DELAY, Request::Entry),
            Response::Playlist(Err(Refused)) => (RETRY_DELAY, Request::Playlist(0)),
            Response::Playlist(Ok(count)) => {
                self.known_count = count - count % step;
                if self.cursor.is_none() {
                    self.start_index = self.known_count - self.get_hold_back();
                    self.cursor = Some(self.start_index - self.start_index % PARTS_PER_SEGMENT);
                }
                match self.profile {
                    Profile::WholeSegments => (PART_DURATION * step as u32, Request::Playlist(0)),
                    _ => (Duration::ZERO, Request::Playlist(count + 1)),
                }
            }
            Response::Media(Err(Refused)) => {
                self.is_loading = false;
                return Vec::new();
            }
            Response::Media(Ok(())) => {
                self.is_loading = false;
                if let (1, Some(index), Some(duration)) = (step, self.cursor, self.join_duration) {
                    let publication_time = PART_DURATION * index as u32;
                    let is_due =
                        publication_time > self.arrival_time + duration + CATCH_UP_DURATION;
                    self.late_part_count += usize::from(is_due && now > publication_time + MAX_LAG);
                }
                self.cursor = self.cursor.map(|index| index + step);
                if !self.has_joined() && self.cursor >= Some(self.start_index + 2) {
                    self.latency = Some(now - PART_DURATION * self.start_index as u32);
                    self.join_duration = Some(now - self.arrival_time);
                }
                return Vec::from_iter(self.request_media());
            }
        };
        self.is_retrying = delay == RETRY_DELAY;
        self.was_refused |= self.is_retrying;
        let media = (!self.is_retrying).then(|| self.request_media()).flatten();
        [(delay, request)].into_iter().chain(media).collect()
    }

    /// A stall adds to the latency, since the player skips nothing.
    pub fn detect_stall(&mut self, now: Duration) {
        if let (Some(latency), Some(cursor)) = (&mut self.latency, self.cursor)
            && now > *latency + PART_DURATION * cursor as u32
        {
            self.has_stalled = true;
            *latency = now - PART_DURATION * cursor as u32;
        }
    }

    fn get_hold_back(&self) -> u64 {
        3 * self.get_step()
    }

    fn request_media(&mut self) -> Option<(Duration, Request)> {
        let end = self.known_count + u64::from(self.profile == Profile::Hints);
        let index = self
            .cursor
            .filter(|&index| index < end && !self.is_loading)?;
        self.is_loading = true;
        Some((Duration::ZERO, Request::Media(index)))
    }
}
