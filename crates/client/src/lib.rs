//! A blocking client of the HTTPS API, which `docs/API.md` describes.
//!
//! Every request is safe to repeat, so the client repeats it, at each controller in turn, until
//! one answers or its patience runs out.
//!
//! ```no_run
//! use tidewater_client::{Client, Config, Launch};
//!
//! let client = Client::new(&Config::from_env()?)?;
//! let job = client.start(&Launch { ranks: 8, ..Launch::new("./solver") })?;
//! let status = client.wait(job.id)?.exit_status;
//! # Ok::<(), tidewater_client::Error>(())
//! ```

mod cache;
mod config;
mod download;
mod error;
mod estimates;
mod fetch_record;
mod http;
pub mod late;
mod launch;
mod lines;
mod mappings;
mod originals;
mod pack;
mod prefetch;
pub mod relinks;
mod routes;
mod s3;
pub mod sharing;
mod snapshot;
mod spool;
mod tcp;
mod upload;

pub use config::{CONFIG_VARIABLE, Config};
pub use error::Error;
pub use fetch_record::{FetchRecord, state_folder};
pub use http::{Client, RequestId};
pub use launch::{Launch, Upload, fresh_key};
pub use lines::Lines;
pub use mappings::Mappings;
pub use originals::Originals;
pub use routes::Output;
pub use snapshot::{Snapshot, Workspace};
