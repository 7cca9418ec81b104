//! Whom each kind of connection accepts: only this cluster's authority, and only TLS 1.3. The one
//! exception is the client of etcd, whose 3.4 and 3.5 releases may go no higher than TLS 1.2.

use crate::credentials::{Identity, MEMBER_NAME, Role};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WantsClientCert, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    ClientConfig, ConfigBuilder, DigitallySignedStruct, Error, RootCertStore, ServerConfig,
    SignatureScheme, SupportedProtocolVersion,
    version::{TLS12, TLS13},
};
use std::sync::Arc;
use tidewater_model::api::CONTROLLER_NAME;

pub(crate) struct Trust {
    pub identity: Identity,
    pub peer_client: Arc<ClientConfig>,
    pub peer_server: Arc<ServerConfig>,
    pub https_server: ServerConfig,
    pub controller_client: ClientConfig,
}

impl Trust {
    pub fn new(
        authority: CertificateDer<'static>,
        own: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Error> {
        let roots = roots(authority)?;
        let client = |name, versions: &[_]| {
            client(&roots, name, versions)?
                .with_client_auth_cert(vec![own.clone()], key.clone_key())
        };
        let server =
            || ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);

        let mut peer_client = client(MEMBER_NAME, &[&TLS13])?;
        peer_client.enable_secret_extraction = true;
        peer_client.resumption = Resumption::disabled();

        let members = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let mut peer_server = server()?
            .with_client_cert_verifier(members.build().map_err(general)?)
            .with_single_cert(vec![own.clone()], key.clone_key())?;
        peer_server.enable_secret_extraction = true;
        peer_server.send_tls13_tickets = 0;

        Ok(Self {
            identity: identity_of(&own)?,
            peer_client: Arc::new(peer_client),
            peer_server: Arc::new(peer_server),
            https_server: server()?
                .with_no_client_auth()
                .with_single_cert(vec![own.clone()], key.clone_key())?,
            controller_client: client(CONTROLLER_NAME, &[&TLS13, &TLS12])?,
        })
    }

    pub fn https_client(authority: CertificateDer<'static>) -> Result<ClientConfig, Error> {
        Ok(client(&roots(authority)?, CONTROLLER_NAME, &[&TLS13])?.with_no_client_auth())
    }
}

/// Meaningful only for a certificate that has been verified.
pub(super) fn identity_of(certificate: &CertificateDer<'_>) -> Result<Identity, Error> {
    Ok(Identity { role: role_of(certificate)?, name: name_of(certificate)?.into() })
}

/// The authority puts one attribute in a subject, which is the common name.
fn name_of(certificate: &CertificateDer<'_>) -> Result<String, Error> {
    let parsed = webpki::EndEntityCert::try_from(certificate).map_err(general)?;
    let read_attribute = |attribute: &mut yasna::BERReaderSeq| {
        attribute.next().read_oid()?;
        attribute.next().read_utf8string()
    };
    let name = yasna::parse_der(parsed.subject(), |subject| {
        subject
            .read_set(|set| set.next(&[yasna::tags::TAG_SEQUENCE])?.read_sequence(read_attribute))
    });
    name.map_err(|_| general("the certificate does not name a member"))
}

fn role_of(certificate: &CertificateDer<'_>) -> Result<Role, Error> {
    let parsed = ParsedCertificate::try_from(certificate)?;
    if verify_server_name(&parsed, &server_name(CONTROLLER_NAME)).is_ok() {
        return Ok(Role::Controller);
    }
    verify_server_name(&parsed, &server_name(MEMBER_NAME)).map(|()| Role::Node)
}

pub(super) fn server_name(reserved: &'static str) -> ServerName<'static> {
    ServerName::try_from(reserved).expect("the reserved names are valid DNS names")
}

/// AES-128-GCM comes first because it costs the least for each byte. The library would exchange keys
/// by P-384, which would be most of a handshake.
fn provider() -> Arc<CryptoProvider> {
    use aws_lc_rs::cipher_suite as suite;
    let cipher_suites = vec![
        suite::TLS13_AES_128_GCM_SHA256,
        suite::TLS13_AES_256_GCM_SHA384,
        suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
    ];
    let kx_groups = vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..aws_lc_rs::default_provider() })
}

fn roots(authority: CertificateDer<'static>) -> Result<Arc<RootCertStore>, Error> {
    let mut roots = RootCertStore::empty();
    roots.add(authority)?;
    Ok(Arc::new(roots))
}

fn client(
    roots: &Arc<RootCertStore>,
    name: &'static str,
    versions: &[&'static SupportedProtocolVersion],
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>, Error> {
    let inner = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider());
    let verifier = Named { name: server_name(name), inner: inner.build().map_err(general)? };
    Ok(ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(versions)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier)))
}

fn general(error: impl ToString) -> Error {
    Error::General(error.to_string())
}

/// The standard verification, against a reserved name instead of the address that was dialled.
#[derive(Debug)]
struct Named {
    name: ServerName<'static>,
    inner: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for Named {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _dialled: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.inner.verify_server_cert(certificate, intermediates, &self.name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
