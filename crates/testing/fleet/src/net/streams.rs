//! The open streams of an HTTP/2 connection.

use std::collections::VecDeque;

use super::message::ExchangeId;

pub struct Stream {
    pub exchange: ExchangeId,
    /// DATA bytes since the stream's last WINDOW_UPDATE.
    pub consumed_bytes: u32,
    pub has_head: bool,
}

/// Streams are stored in the order of their identifiers, which is about the order of their responses.
/// A hash map had a cache miss for each.
pub struct StreamTable {
    /// From the oldest open stream on.
    entries: VecDeque<Option<Stream>>,
    first_id: u32,
    open_count: usize,
}

impl StreamTable {
    pub fn new() -> Self {
        Self {
            entries: VecDeque::new(),
            first_id: 1,
            open_count: 0,
        }
    }

    pub fn get_open_count(&self) -> usize {
        self.open_count
    }

    /// Opens a stream for `exchange`, and returns its identifier.
    pub fn open_stream(&mut self, exchange: ExchangeId) -> u32 {
        self.entries.push_back(Some(Stream {
            exchange,
            consumed_bytes: 0,
            has_head: false,
        }));
        self.open_count += 1;
        self.first_id + 2 * (self.entries.len() as u32 - 1)
    }

    pub fn find_stream(&mut self, stream_id: u32) -> Option<&mut Stream> {
        self.find_entry(stream_id)?.as_mut()
    }

    pub fn remove_stream(&mut self, stream_id: u32) -> Option<Stream> {
        let stream = self.find_entry(stream_id)?.take()?;
        self.open_count -= 1;
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first_id += 2;
        }
        Some(stream)
    }

    /// Returns the identifiers above `stream_id` that are open.
    pub fn list_ids_after(&self, stream_id: u32) -> Vec<u32> {
        let entries = (self.first_id..).step_by(2).zip(&self.entries);
        entries
            .filter_map(|(id, entry)| (id > stream_id && entry.is_some()).then_some(id))
            .collect()
    }

    fn find_entry(&mut self, stream_id: u32) -> Option<&mut Option<Stream>> {
        let offset = (stream_id.checked_sub(self.first_id)).filter(|offset| offset % 2 == 0)?;
        self.entries.get_mut(offset as usize / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_keep_their_identifiers_when_they_close_in_any_order() {
        let mut table = StreamTable::new();
        assert_eq!([10, 11, 12].map(|id| table.open_stream(id)), [1, 3, 5]);
        for (stream_id, expected_exchange) in [
            (0, None),
            (2, None),
            (7, None),
            (3, Some(11)),
            (3, None),
            (1, Some(10)),
        ] {
            let stream = table.remove_stream(stream_id);
            assert_eq!(stream.map(|stream| stream.exchange), expected_exchange);
        }
        assert_eq!((table.open_stream(13), table.get_open_count()), (7, 2));
        assert_eq!(
            (table.list_ids_after(0), table.list_ids_after(5)),
            (vec![5, 7], vec![7])
        );
        assert_eq!(table.entries.len(), 2);
    }
}
