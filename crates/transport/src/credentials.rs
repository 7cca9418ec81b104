//! A cluster's certificate authority, and what it issues to each node and controller.
//!
//! Members trust the authority, never a host name, because addresses change. A member's role is a
//! reserved DNS name in its certificate, so any TLS stack (etcd's too) can insist on it. Its
//! name is the certificate's common name.

use crate::error::invalid_data;
use crate::tls::Trust;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::{ClientConfig, ServerConfig};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::{fmt, fs, path::Path, sync::Arc};
use tidewater_model::api::CONTROLLER_NAME;

/// In every certificate that an authority issues. Only a controller's has [`CONTROLLER_NAME`].
pub(crate) const MEMBER_NAME: &str = "member.tidewater";

const AUTHORITY_KEY_FILE: &str = "ca.key";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Node,
    Controller,
}

/// Who a member is, by its certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub role: Role,
    pub name: Arc<str>,
}

/// Whoever holds this can admit members. No running part needs it.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Makes an authority that lives only in memory.
    pub fn generate() -> io::Result<Self> {
        let key = new_key()?;
        let certificate_pem = Self::params().self_signed(&key).map_err(invalid_data)?.pem();
        Ok(Self { certificate_pem, issuer: Issuer::new(Self::params(), key) })
    }

    /// Makes an authority in `dir`. It never replaces one, since that would lock out every member.
    pub fn create(dir: impl AsRef<Path>) -> io::Result<Self> {
        let dir = dir.as_ref();
        if dir.join(AUTHORITY_KEY_FILE).exists() {
            let text = format!("{} already holds a certificate authority", dir.display());
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, text));
        }
        let authority = Self::generate()?;
        write(dir, Credentials::CA_FILE, &authority.certificate_pem, 0o644)?;
        write(dir, AUTHORITY_KEY_FILE, &authority.issuer.key().serialize_pem(), 0o600)?;
        Ok(authority)
    }

    pub fn load(dir: impl AsRef<Path>) -> io::Result<Self> {
        let dir = dir.as_ref();
        let key = KeyPair::from_pem(&read(dir, AUTHORITY_KEY_FILE)?).map_err(invalid_data)?;
        let certificate_pem = read(dir, Credentials::CA_FILE)?;
        Ok(Self { certificate_pem, issuer: Issuer::new(Self::params(), key) })
    }

    /// What clients need in order to recognise the cluster.
    pub fn ca_pem(&self) -> &str {
        &self.certificate_pem
    }

    pub fn issue(&self, role: Role, name: &str) -> io::Result<Credentials> {
        self.issue_for_hosts(role, name, &[])
    }

    /// Also names `hosts`, for programs that do check host names: browsers, curl and etcd's peers.
    pub fn issue_for_hosts(
        &self,
        role: Role,
        name: &str,
        hosts: &[String],
    ) -> io::Result<Credentials> {
        if let Some(host) = hosts.iter().find(|host| host.to_lowercase().ends_with(".tidewater")) {
            return Err(invalid_data(format!("the host name {host} is reserved for roles")));
        }
        let reserved: &[&str] = match role {
            Role::Node => &[MEMBER_NAME],
            Role::Controller => &[MEMBER_NAME, CONTROLLER_NAME, "localhost", "127.0.0.1", "::1"],
        };
        let names = reserved.iter().map(|name| name.to_string()).chain(hosts.iter().cloned());
        let mut params = CertificateParams::new(names.collect::<Vec<_>>()).map_err(invalid_data)?;
        params.distinguished_name.push(DnType::CommonName, name);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(invalid_data)?;
        Credentials::new(self.certificate_pem.clone(), certificate.pem(), key.serialize_pem())
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Tidewater cluster authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        params
    }
}

/// The library's default is P-384, which slows every handshake.
fn new_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(invalid_data)
}

/// One member's certificate and key, and the authority that it trusts.
#[derive(Clone)]
pub struct Credentials(Arc<Parts>);

struct Parts {
    ca_pem: String,
    certificate_pem: String,
    key_pem: String,
    trust: Trust,
}

impl Credentials {
    pub const CA_FILE: &str = "ca.pem";
    pub const CERTIFICATE_FILE: &str = "cert.pem";
    pub const KEY_FILE: &str = "key.pem";

    fn new(ca_pem: String, certificate_pem: String, key_pem: String) -> io::Result<Self> {
        let certificate = parse::<CertificateDer>(&certificate_pem)?;
        let key = parse::<PrivateKeyDer>(&key_pem)?;
        let trust = Trust::new(parse(&ca_pem)?, certificate, key).map_err(invalid_data)?;
        Ok(Self(Arc::new(Parts { ca_pem, certificate_pem, key_pem, trust })))
    }

    pub fn load(dir: impl AsRef<Path>) -> io::Result<Self> {
        let read = |name| read(dir.as_ref(), name);
        Self::new(read(Self::CA_FILE)?, read(Self::CERTIFICATE_FILE)?, read(Self::KEY_FILE)?)
    }

    pub fn save(&self, dir: impl AsRef<Path>) -> io::Result<()> {
        write(dir.as_ref(), Self::CA_FILE, &self.0.ca_pem, 0o644)?;
        write(dir.as_ref(), Self::CERTIFICATE_FILE, &self.0.certificate_pem, 0o644)?;
        write(dir.as_ref(), Self::KEY_FILE, &self.0.key_pem, 0o600)
    }

    pub fn role(&self) -> Role {
        self.0.trust.identity.role
    }

    pub fn name(&self) -> &str {
        &self.0.trust.identity.name
    }

    pub fn ca_pem(&self) -> &str {
        &self.0.ca_pem
    }

    /// For a controller's HTTPS port. Clients show tokens, not certificates.
    pub fn https_server_config(&self) -> ServerConfig {
        self.0.trust.https_server.clone()
    }

    /// For clients of that port: accepts this cluster's controllers, at any address.
    pub fn https_client_config(ca_pem: &str) -> io::Result<ClientConfig> {
        Trust::https_client(parse(ca_pem)?).map_err(invalid_data)
    }

    /// Shows this certificate, and accepts only a controller's. Used to reach etcd.
    pub fn controller_client_config(&self) -> ClientConfig {
        self.0.trust.controller_client.clone()
    }

    pub(crate) fn trust(&self) -> &Trust {
        &self.0.trust
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("role", &self.role()).finish_non_exhaustive()
    }
}

fn parse<T: PemObject>(pem: &str) -> io::Result<T> {
    T::from_pem_slice(pem.as_bytes())
        .map_err(|error| invalid_data(format!("unreadable certificate or key: {error}")))
}

fn read(dir: &Path, name: &str) -> io::Result<String> {
    let path = dir.join(name);
    fs::read_to_string(&path).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
    })
}

/// Replaces the file whole or not at all, and durably.
fn write(dir: &Path, name: &str, text: &str, mode: u32) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let draft = dir.join(format!("{name}.new"));
    let mut file =
        fs::File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, dir.join(name))?;
    fs::File::open(dir)?.sync_all()
}
