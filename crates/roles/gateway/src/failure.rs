//! The causes for which a request is refused, or media does not reach the viewers.

use livetier_cmaf::CmafError;

/// Why a request was refused, or why media was not published.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    pub reason: FailureReason,
    pub message: String,
}

/// The label `reason` of `livetier_gateway_failures_total`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum FailureReason {
    InvalidToken,
    UnknownPath,
    InvalidInput,
    Interrupted,
    MissingInit,
    TooLarge,
    Overloaded,
    Storage,
    /// The media does not fit the stream on the origins.
    Incompatible,
    StreamEnded,
    /// The run has other bytes for this initialization section or decode time.
    RunReused,
    /// A request without a run name fits several runs.
    AmbiguousRun,
    /// The run began before the stream's deletion.
    StreamDeleted,
    /// A named run keeps sending media before the end of its recording.
    TimePassed,
    /// A segment has no key frame at its start.
    MissingKeyFrame,
    OriginUnavailable,
    /// The spool has fragments, and has not advanced for a long time.
    Stalled,
    /// A track has no input, while others have.
    SilentTrack,
}

impl FailureReason {
    pub fn with_message(self, message: impl ToString) -> Failure {
        Failure {
            reason: self,
            message: message.to_string(),
        }
    }

    /// Returns the HTTP status of a request that fails for this reason.
    pub fn to_status(self) -> u16 {
        match self {
            Self::InvalidInput | Self::Interrupted => 400,
            Self::InvalidToken => 401,
            Self::UnknownPath => 404,
            Self::Incompatible
            | Self::StreamEnded
            | Self::RunReused
            | Self::AmbiguousRun
            | Self::StreamDeleted
            | Self::TimePassed
            | Self::SilentTrack
            | Self::MissingKeyFrame => 409,
            Self::MissingInit => 412,
            Self::TooLarge => 413,
            Self::Overloaded | Self::OriginUnavailable | Self::Stalled => 503,
            Self::Storage => 507,
        }
    }
}

impl From<CmafError> for Failure {
    fn from(error: CmafError) -> Self {
        match error {
            CmafError::TooLarge { .. } => FailureReason::TooLarge.with_message(error),
            _ => FailureReason::InvalidInput.with_message(error),
        }
    }
}
