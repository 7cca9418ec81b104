//! An S3 server, for scenarios whose jobs name `s3://` URLs. It is rclone, and each bucket is a folder.

use anyhow::{Context, Result, ensure};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::{path::Path, thread, time::Duration};
use tidewater_client::fresh_key;
use tidewater_model::objects::{Credentials, S3Config};

pub struct S3Server {
    pub config: S3Config,
    process: Child,
}

impl S3Server {
    /// It keeps to the calling thread's cores.
    pub fn start(ip: IpAddr, buckets: &Path) -> Result<Self> {
        const ADVICE: &str = "the S3 server did not start; it needs rclone 1.69 or later";
        std::fs::create_dir_all(buckets)?;
        let address = TcpListener::bind((ip, 0))?.local_addr()?;
        let (access_key_id, secret_access_key) = (fresh_key(), fresh_key());
        let process = Command::new("rclone")
            .args(["serve", "s3", "--config=", "--quiet", &format!("--addr={address}")])
            .arg(buckets)
            .env("RCLONE_AUTH_KEY", format!("\"{access_key_id},{secret_access_key}\""))
            .stdin(Stdio::null())
            .spawn()
            .context(ADVICE)?;
        let credentials =
            Some(Credentials { access_key_id, secret_access_key, session_token: None });
        let config = S3Config {
            endpoint: format!("http://{address}"),
            region: "us-east-1".into(),
            credentials,
        };
        let mut server = Self { config, process };
        while TcpStream::connect(address).is_err() {
            ensure!(server.process.try_wait()?.is_none(), ADVICE);
            thread::sleep(Duration::from_millis(50));
        }
        Ok(server)
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
