//! A timeline in which only some streams are *loaded*. It knows the others by epoch and name only,
//! and [`Timeline::streams`] omits them. An edge loads the streams that its viewers request.

use std::sync::Arc;

use crate::{ApplyError, Epoch, Record, Stream, Timeline};

impl Timeline {
    /// Whether the stream with `epoch` exists, but is not loaded.
    pub fn is_unloaded(&self, epoch: Epoch) -> bool {
        self.unloaded_names.contains_key(&epoch)
    }

    /// Returns the name of the stream with `epoch`, loaded or not.
    pub fn find_name(&self, epoch: Epoch) -> Option<&Arc<str>> {
        let loaded = self.get_stream(epoch).map(|stream| &stream.name);
        loaded.or_else(|| self.unloaded_names.get(&epoch))
    }

    /// Returns the epoch of the stream called `name`, loaded or not.
    pub fn find_epoch(&self, name: &str) -> Option<Epoch> {
        self.epochs.get(name).copied()
    }

    /// Iterates over the names of all streams, loaded or not.
    pub fn iter_names(&self) -> impl Iterator<Item = &Arc<str>> {
        let loaded = self.streams().map(|stream| &stream.name);
        loaded.chain(self.unloaded_names.values())
    }

    /// Like [`Self::to_tail`], with only the streams for which `is_loaded` holds.
    pub fn to_partial_tail(&self, is_loaded: impl Fn(Epoch) -> bool) -> Self {
        let (loaded, unloaded): (Vec<_>, Vec<_>) =
            self.streams().partition(|stream| is_loaded(stream.epoch));
        let mut unloaded_names = self.unloaded_names.clone();
        unloaded_names.extend(
            unloaded
                .iter()
                .map(|stream| (stream.epoch, stream.name.clone())),
        );
        Self {
            sequence: self.sequence,
            streams: (loaded.iter().map(|stream| (stream.epoch, stream.to_tail()))).collect(),
            unloaded_names,
            epochs: self.epochs.clone(),
            steering: self.steering.clone(),
            forks: self.forks.clone(),
        }
    }

    /// Loads `stream`, which must be as of this timeline's sequence, if it is unloaded.
    pub fn load_stream(&mut self, stream: Stream) {
        if self.unloaded_names.remove(&stream.epoch).is_some() {
            self.streams.insert(stream.epoch, stream);
        }
    }

    /// Keeps only the name of the stream with `epoch`, and returns the rest.
    pub fn unload_stream(&mut self, epoch: Epoch) -> Option<Stream> {
        let stream = self.streams.remove(&epoch)?;
        self.unloaded_names.insert(epoch, stream.name.clone());
        Some(stream)
    }

    /// Advances to `sequence`. The skipped records must be [local](Record::find_local_epoch) to unloaded streams.
    pub fn skip_to(&mut self, sequence: u64) {
        self.sequence = self.sequence.max(sequence);
    }

    /// Like [`Self::apply_record`], but a created stream is not loaded. Returns whether `record` was
    /// applied, instead of skipped as local to an unloaded stream.
    pub fn apply_selected_record(&mut self, record: &Record) -> Result<bool, ApplyError> {
        match *record {
            _ if (record.find_local_epoch()).is_some_and(|epoch| self.is_unloaded(epoch)) => {
                self.sequence += 1;
                return Ok(false);
            }
            Record::StreamDeleted { epoch }
                if let Some(name) = self.unloaded_names.remove(&epoch) =>
            {
                if self.find_epoch(&name) == Some(epoch) {
                    self.epochs.remove(&name);
                }
                self.sequence += 1;
            }
            Record::StreamCreated { epoch, .. } => {
                self.apply_record(record)?;
                self.unload_stream(epoch);
            }
            _ => self.apply_record(record)?,
        }
        Ok(true)
    }
}

impl Record {
    /// Returns the stream that this record changes, unless it matters to a timeline that has not loaded it.
    pub fn find_local_epoch(&self) -> Option<Epoch> {
        match self {
            Self::StreamCreated { .. } | Self::StreamDeleted { .. } => None,
            _ => self.epoch(),
        }
    }
}
