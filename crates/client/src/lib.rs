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

mod config;
mod download;
mod error;
mod estimates;
mod http;
mod image;
mod input_files;
mod input_names;
mod launch;
mod lines;
mod pack;
mod routes;
mod s3;
mod spool;

pub use config::{CONFIG_VARIABLE, Config};
pub use error::Error;
pub use http::Client;
pub use input_files::InputPaths;
pub use input_names::{JOB_FOLDER, join as join_path, path_from};
pub use launch::{Launch, Upload, fresh_key};
pub use lines::Lines;
pub use routes::Output;
