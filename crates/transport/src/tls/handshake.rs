//! Drives a rustls handshake, and takes over its keys.
//!
//! rustls is fed exactly one record at a time, so no byte that follows the handshake is left in it.

use super::record::{self, HEADER_BYTES, KeySchedule, Opener, Sealer};
use super::trust::{Trust, identity_of, server_name};
use crate::credentials::{Identity, MEMBER_NAME};
use crate::error::invalid_data;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{CommonState, ExtractedSecrets};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Far more than two of our certificates need, and little for a stranger to tie up.
const MAX_HANDSHAKE_BYTES: usize = 32 << 10;

pub(super) struct Established {
    pub peer: Identity,
    pub sealer: Sealer,
    pub opener: Opener,
}

pub(super) async fn as_client(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    trust: &Trust,
) -> io::Result<Established> {
    let side = UnbufferedClientConnection::new(trust.peer_client.clone(), server_name(MEMBER_NAME));
    shake(socket, side.map_err(invalid_data)?).await
}

pub(super) async fn as_server(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    trust: &Trust,
) -> io::Result<Established> {
    let side = UnbufferedServerConnection::new(trust.peer_server.clone());
    shake(socket, side.map_err(invalid_data)?).await
}

async fn shake<S: Side>(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    mut side: S,
) -> io::Result<Established>
where
    KernelConnection<S::Data>: KeySchedule + 'static,
{
    let (mut incoming, mut outgoing, mut received) = (Vec::new(), Vec::new(), 0);
    loop {
        advance(&mut side, &mut incoming, &mut outgoing)?;
        socket.write_all(&outgoing).await?;
        outgoing.clear();
        if !side.common().is_handshaking() {
            break;
        }
        let mut header = [0; HEADER_BYTES];
        socket.read_exact(&mut header).await?;
        let body_bytes = record::body_bytes(&header)?;
        received += HEADER_BYTES + body_bytes;
        if received > MAX_HANDSHAKE_BYTES {
            return Err(invalid_data("the TLS handshake is too long"));
        }
        incoming.extend(header);
        let start = incoming.len();
        incoming.resize(start + body_bytes, 0);
        socket.read_exact(&mut incoming[start..]).await?;
    }
    let certificate = side.common().peer_certificates().and_then(<[_]>::first);
    let certificate = certificate.ok_or_else(|| invalid_data("the peer showed no certificate"))?;
    let peer = identity_of(certificate).map_err(invalid_data)?;
    let (secrets, schedule) = side.into_keys().map_err(invalid_data)?;
    let (sealer, opener) = record::pair(secrets, schedule)?;
    Ok(Established { peer, sealer, opener })
}

/// Runs rustls until it needs more input or has finished.
fn advance(side: &mut impl Side, incoming: &mut Vec<u8>, outgoing: &mut Vec<u8>) -> io::Result<()> {
    loop {
        let UnbufferedStatus { discard, state } = side.process(incoming);
        let waiting = match state.map_err(invalid_data)? {
            ConnectionState::EncodeTlsData(mut data) => {
                if let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut []) {
                    let start = outgoing.len();
                    outgoing.resize(start + size.required_size, 0);
                    data.encode(&mut outgoing[start..]).map_err(invalid_data)?;
                }
                false
            }
            ConnectionState::TransmitTlsData(data) => {
                data.done();
                false
            }
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => true,
            _ => return Err(invalid_data("the peer broke off the TLS handshake")),
        };
        incoming.drain(..discard);
        if waiting {
            return Ok(());
        }
    }
}

/// What rustls offers on both its connection types, though not through a trait.
trait Side {
    type Data;
    fn process<'c, 'i>(&'c mut self, bytes: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data>;
    fn common(&self) -> &CommonState;
    fn into_keys(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Data>), rustls::Error>;
}

macro_rules! side {
    ($connection:ty, $data:ty) => {
        impl Side for $connection {
            type Data = $data;

            fn process<'c, 'i>(
                &'c mut self,
                bytes: &'i mut [u8],
            ) -> UnbufferedStatus<'c, 'i, $data> {
                self.process_tls_records(bytes)
            }

            fn common(&self) -> &CommonState {
                self
            }

            fn into_keys(
                self,
            ) -> Result<(ExtractedSecrets, KernelConnection<$data>), rustls::Error> {
                self.dangerous_into_kernel_connection()
            }
        }
    };
}

side!(UnbufferedClientConnection, ClientConnectionData);
side!(UnbufferedServerConnection, ServerConnectionData);
