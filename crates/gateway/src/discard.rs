//! Every reason for which a part can leave the spool, or not enter it, without being uploaded.

use serde::{Deserialize, Serialize};

use crate::health::{Failure, FailureReason};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum DiscardReason {
    /// The origins have the part from this gateway.
    AlreadyPublished,
    /// Another writer has published the time at which the part's segment starts.
    Covered,
    StreamDeleted,
    StreamEnded,
    /// The part arrived after its position was declared a gap, or after its period ended.
    Late,
    /// An earlier part of its segment is not in the stream, so it would not decode.
    MissingPredecessor,
    /// The part's file is corrupt or has been removed. Holds the cause.
    Corrupt(String),
    /// The stream's definition or a limit of the origins excludes the part. Holds the cause.
    Incompatible(String),
}

impl DiscardReason {
    /// Returns the result of a request whose part of `track` is discarded for this reason.
    pub fn to_result(&self, track: &str) -> Result<(), Failure> {
        Err(match self {
            Self::AlreadyPublished | Self::Covered => return Ok(()),
            Self::StreamDeleted => FailureReason::StreamDeleted.with_message(
                "the stream was deleted while this encoder was running; restart the encoder to create it again",
            ),
            Self::StreamEnded => FailureReason::Incompatible
                .with_message("the stream has ended; delete the stream or use another name"),
            Self::Late => FailureReason::Late.with_message(format!(
                "a segment of track {track:?} arrived after the stream had continued without it"
            )),
            Self::MissingPredecessor => FailureReason::Late.with_message(format!(
                "a segment of track {track:?} cannot be published, because the media before it is lost"
            )),
            Self::Corrupt(cause) => FailureReason::Storage
                .with_message(format!("a spooled part of track {track:?} is lost: {cause}")),
            Self::Incompatible(cause) => FailureReason::Incompatible.with_message(cause),
        })
    }
}
