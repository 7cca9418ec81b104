//! Why a request was not carried out. Each text has the numbers and the next step.

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Invalid(String),
    #[error("the token is missing, unknown or revoked; ask for one with `tidewater tenant token`")]
    UnknownToken,
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    NotFound(String),
    /// Not as things stand.
    #[error("{0}")]
    Refused(String),
    /// It was confirmed, and no copy is left.
    #[error("{0}")]
    Lost(String),
    /// Not just now.
    #[error("{0}")]
    Unavailable(String),
    #[error("this controller does not lead just now; try another, or again in a moment")]
    NotLeader,
    #[error(
        "this controller runs alone, and the client's config lists {listed}; if it is the cluster's only \
         one, list only it in the config, and if it was to replace a head, see OPERATIONS.md"
    )]
    Alone { listed: usize },
}
