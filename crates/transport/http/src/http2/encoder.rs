//! Encodes response headers with the dynamic table of HPACK (RFC 7541).
//!
//! A server repeats a few fields in every response. Each thread numbers them, so a connection stores
//! one byte for each instead of a copy of the table.

use std::cell::RefCell;

use http::{HeaderName, HeaderValue, header};

use super::hpack::{self, MAX_TABLE_SIZE};
use crate::ResponseHead;
use crate::session::Date;

const MAX_SHARED_FIELDS: usize = 23;
const DATE_ID: FieldId = FieldId(MAX_SHARED_FIELDS as u8);
/// The names whose values repeat.
const SHARED_NAMES: [HeaderName; 6] = [
    header::ACCEPT_RANGES,
    header::ACCESS_CONTROL_ALLOW_ORIGIN,
    header::CACHE_CONTROL,
    header::CONTENT_ENCODING,
    header::CONTENT_TYPE,
    header::VARY,
];
/// Section 4.1.
const ENTRY_OVERHEAD: usize = 32;

/// Identifies a name and value on one thread.
#[derive(Clone, Copy, Debug)]
pub struct FieldId(u8);

/// The state of one connection's table.
///
/// It refers only to its newest entries, which fit in the table together, so it need not follow
/// the client's evictions. When the next entry would not fit, it forgets all of them.
pub struct Encoder {
    /// For each [`FieldId`], the `entry_count` after its insertion, or 0.
    entry_numbers: [u8; MAX_SHARED_FIELDS + 1],
    entry_count: u8,
    table_size: u16,
    max_table_size: u16,
    needs_size_update: bool,
    /// The [`Date::second`] of the entry for [`DATE_ID`].
    date_second: u64,
}

impl FieldId {
    /// Returns `None` for a field that is not expected to repeat.
    pub fn assign(name: &HeaderName, value: &HeaderValue) -> Option<Self> {
        thread_local! {
            static FIELDS: RefCell<Vec<(HeaderName, HeaderValue)>> = RefCell::default();
        }
        FIELDS.with_borrow_mut(|fields| {
            let position = fields
                .iter()
                .position(|field| field.0 == name && field.1 == value);
            let index = position.unwrap_or(fields.len());
            if position.is_none() && index < MAX_SHARED_FIELDS && SHARED_NAMES.contains(name) {
                fields.push((name.clone(), value.clone()));
            }
            (index < fields.len()).then_some(Self(index as u8))
        })
    }
}

impl Default for Encoder {
    fn default() -> Self {
        Self {
            entry_numbers: Default::default(),
            entry_count: 0,
            table_size: 0,
            max_table_size: MAX_TABLE_SIZE as u16,
            needs_size_update: false,
            date_second: 0,
        }
    }
}

impl Encoder {
    /// Applies SETTINGS_HEADER_TABLE_SIZE. The table never grows again, so one size update
    /// acknowledges any sequence of settings (section 4.2).
    pub fn limit_table_size(&mut self, size: u32) {
        self.max_table_size = size.min(self.max_table_size.into()) as u16;
        self.needs_size_update = true;
        self.forget_entries();
    }

    /// Appends the header block of `head` to `block`.
    pub fn encode_head(&mut self, head: &ResponseHead, date: &Date, block: &mut Vec<u8>) {
        if std::mem::take(&mut self.needs_size_update) {
            hpack::encode_size_update(self.max_table_size.into(), block);
        }
        hpack::encode_status(head.status(), block);
        for ((name, value), id) in head.headers().iter().zip(head.field_ids()) {
            self.encode_field(*id, name.as_str(), value.as_bytes(), block);
        }
        if let Some(length) = head.get_length_header() {
            hpack::encode_content_length(length, block);
        }
        if std::mem::replace(&mut self.date_second, date.second) != date.second {
            self.entry_numbers[usize::from(DATE_ID.0)] = 0;
        }
        self.encode_field(Some(DATE_ID), "date", date.text.as_bytes(), block);
    }

    #[inline]
    fn encode_field(&mut self, id: Option<FieldId>, name: &str, value: &[u8], block: &mut Vec<u8>) {
        match id.map_or(0, |id| self.entry_numbers[usize::from(id.0)]) {
            0 => self.encode_literal(id, name, value.trim_ascii(), block),
            number => hpack::encode_dynamic_index((self.entry_count - number).into(), block),
        }
    }

    fn encode_literal(
        &mut self,
        id: Option<FieldId>,
        name: &str,
        value: &[u8],
        block: &mut Vec<u8>,
    ) {
        let size = name.len() + value.len() + ENTRY_OVERHEAD;
        let Some(id) = id.filter(|_| size <= self.max_table_size.into()) else {
            return hpack::encode_field(name, value, block);
        };
        if self.table_size + size as u16 > self.max_table_size {
            self.forget_entries();
        }
        self.table_size += size as u16;
        self.entry_count += 1;
        self.entry_numbers[usize::from(id.0)] = self.entry_count;
        hpack::encode_inserted_field(name, value, block);
    }

    fn forget_entries(&mut self) {
        (self.entry_numbers, self.entry_count, self.table_size) = Default::default();
    }
}
