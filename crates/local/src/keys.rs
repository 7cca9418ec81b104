//! The folder of a cluster's secrets: its authority, its administrator's token, and a folder of
//! credentials for each member. Only its owner can enter it.

use anyhow::{Context, Result, ensure};
use std::{
    fs::{self, DirBuilder, File},
    io::Write,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};
use tidewater_client::Config;
use tidewater_transport::{Authority, Credentials, Role};

const AUTHORITY: &str = "authority";
const TOKEN: &str = "admin.token";

pub struct Keys {
    dir: PathBuf,
    authority: Authority,
}

impl Keys {
    /// Makes whatever is missing, and replaces nothing.
    pub fn open_or_create(dir: &Path) -> Result<Self> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
        made.with_context(|| format!("cannot make {}", dir.display()))?;
        if !dir.join(TOKEN).exists() {
            let [high, low]: [u128; 2] = rand::random();
            write_durably(&dir.join(TOKEN), &format!("{high:032x}{low:032x}\n"))?;
        }
        match Authority::create(dir.join(AUTHORITY)) {
            Err(error) if error.kind() != std::io::ErrorKind::AlreadyExists => Err(error.into()),
            _ => Self::open(dir),
        }
    }

    pub fn open(dir: &Path) -> Result<Self> {
        Ok(Self { dir: dir.into(), authority: Authority::load(dir.join(AUTHORITY))? })
    }

    pub fn admin_token_file(&self) -> PathBuf {
        self.dir.join(TOKEN)
    }

    /// Issues new credentials, and returns their folder. `hosts` are for the sake of programs
    /// that check host names, such as etcd.
    pub fn issue(&self, role: Role, name: &str, hosts: &[String]) -> Result<PathBuf> {
        let plain = name.starts_with(char::is_alphanumeric)
            && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
        ensure!(
            plain && ![AUTHORITY, TOKEN].contains(&name),
            "`{name}` cannot name a member; use letters, digits, dots and dashes"
        );
        let dir = self.dir.join(name);
        ensure!(
            Credentials::load(&dir).map_or(true, |old| old.role() == role),
            "{} holds credentials for another role; choose another name, such as {name}-node",
            dir.display()
        );
        let saved = self.authority.issue_for_hosts(role, name, hosts)?.save(&dir);
        saved.with_context(|| format!("cannot write {}", dir.display()))?;
        Ok(dir)
    }

    /// The administrator's client config, for controllers at these URLs.
    pub fn admin_config(&self, controllers: Vec<String>) -> Result<Config> {
        let file = self.admin_token_file();
        let token = fs::read_to_string(&file).with_context(|| file.display().to_string())?;
        Ok(Config { controllers, token: token.trim().into(), ca: self.authority.ca_pem().into() })
    }
}

/// The file appears whole or not at all, and only its owner can read it.
pub fn write_durably(path: &Path, text: &str) -> Result<()> {
    let draft = path.with_added_extension("new");
    let write = || {
        let mut options = File::options();
        let mut file = options.write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
