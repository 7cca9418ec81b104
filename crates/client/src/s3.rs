//! Finds the user's S3 settings in the usual variables.

use crate::Error;
use tidewater_model::objects::{Credentials, S3Config};

pub fn s3_config_from_env() -> Result<S3Config, Error> {
    let first_of = |names: &[&str]| {
        names.iter().flat_map(|name| std::env::var(format!("AWS_{name}"))).find(|it| !it.is_empty())
    };
    let region = first_of(&["REGION", "DEFAULT_REGION"]).unwrap_or("us-east-1".into());
    let endpoint = first_of(&["ENDPOINT_URL_S3", "ENDPOINT_URL", "ENDPOINT"])
        .unwrap_or_else(|| format!("https://s3.{region}.amazonaws.com"));
    let credentials = match (first_of(&["ACCESS_KEY_ID"]), first_of(&["SECRET_ACCESS_KEY"])) {
        (Some(access_key_id), Some(secret_access_key)) => Some(Credentials {
            access_key_id,
            secret_access_key,
            session_token: first_of(&["SESSION_TOKEN"]),
        }),
        (None, None) => None,
        _ => {
            let why = "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither for a public bucket";
            return Err(Error::Invalid(why.into()));
        }
    };
    Ok(S3Config { endpoint, region, credentials })
}
