//! What a job wants of its attached client, and the client's answers.

use crate::Digest;
use crate::late::Want;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Wants {
    /// All that threads are waiting for.
    pub wants: Vec<Want>,
    /// Pass it as `seen` to wait for another want.
    pub serial: u32,
    pub has_ended: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Supply {
    pub want: Want,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Answer {
    /// The upload that has the contents.
    Sent {
        #[serde(with = "super::hex")]
        #[schema(value_type = String)]
        digest: Digest,
        /// It is an executable or a library.
        is_code: bool,
    },
    /// Why not, and what to do. It fails whichever job or task wants the file.
    Refused(String),
}
