//! The errors that the server answers without its handler.

use http::StatusCode;

/// The cause of such an error. It indexes [`Statistics::rejections`](crate::Statistics::rejections).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    MalformedRequest,
    HeadTooLarge,
    /// The handler reset a response that an HTTP/1.0 client had not begun to receive.
    InterruptedResponse,
    /// The connection was shed before a document had been sent on it.
    Shed,
}

impl Rejection {
    pub const ALL: [Self; 4] = [
        Self::MalformedRequest,
        Self::HeadTooLarge,
        Self::InterruptedResponse,
        Self::Shed,
    ];

    /// Returns a label for metrics.
    pub fn get_reason(self) -> &'static str {
        match self {
            Self::MalformedRequest => "malformed_request",
            Self::HeadTooLarge => "head_too_large",
            Self::InterruptedResponse => "interrupted_response",
            Self::Shed => "shed",
        }
    }

    /// Returns the status code and the body.
    pub(crate) fn describe(self) -> (StatusCode, &'static str) {
        match self {
            Self::MalformedRequest => (
                StatusCode::BAD_REQUEST,
                "the request line or a header is malformed, or Host is missing or repeated\n",
            ),
            Self::HeadTooLarge => (
                StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
                "the request's head exceeds 32 KiB or has too many headers\n",
            ),
            Self::InterruptedResponse => (
                StatusCode::SERVICE_UNAVAILABLE,
                "the response was interrupted before its length was known\n",
            ),
            Self::Shed => (
                StatusCode::SERVICE_UNAVAILABLE,
                "the server is overloaded, and has shed this connection\n",
            ),
        }
    }
}
