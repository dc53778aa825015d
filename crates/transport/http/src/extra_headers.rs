//! The request headers that only some handlers' configurations read. They are stored as one list,
//! so that a request without them costs nothing for each.

/// A header of [`ExtraHeaders`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExtraHeader {
    Origin,
    ForwardedFor,
    CacheToken,
}

/// For each header: the byte of its [`ExtraHeader`], its value and a line feed, which no value has.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExtraHeaders<'a>(pub(crate) &'a [u8]);

impl ExtraHeader {
    pub(crate) fn from_name(name: &[u8]) -> Option<Self> {
        let (header, expected): (_, &[u8]) = match name.len() {
            6 => (Self::Origin, b"origin"),
            15 => (Self::ForwardedFor, b"x-forwarded-for"),
            20 => (Self::CacheToken, b"livetier-cache-token"),
            _ => return None,
        };
        name.eq_ignore_ascii_case(expected).then_some(header)
    }

    pub(crate) fn append_to(self, list: &mut Vec<u8>, value: &[u8]) {
        list.push(self as u8);
        list.extend_from_slice(value);
        list.push(b'\n');
    }
}

impl<'a> ExtraHeaders<'a> {
    /// Iterates over the values of `header`, from the last to the first.
    pub fn iter_values(self, header: ExtraHeader) -> impl Iterator<Item = &'a [u8]> {
        let lines = self.0.rsplit(|&byte| byte == b'\n');
        lines.filter_map(move |line| line.strip_prefix(&[header as u8]))
    }

    /// Returns the last value of `header`.
    #[inline]
    pub fn find_value(self, header: ExtraHeader) -> Option<&'a [u8]> {
        self.iter_values(header).next()
    }
}
