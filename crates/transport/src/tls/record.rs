//! The TLS 1.3 record layer (RFC 8446, section 5), working in place on large buffers.
//!
//! ```text
//! | 23 | 3 3 | length:2 | plaintext, up to 16 KiB | type:1 | tag:16 |
//! |<------ header ----->|<---------- encrypted ----------->|
//! ```
//!
//! The two directions share nothing but the key schedule, so two threads can use them at once.
//! A nonce is the record's number under its key, and a key is replaced long before it wears out.
//! The tests check all this against rustls's own record layer.

use crate::error::invalid_data;
use aws_lc_rs::aead::{AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use parking_lot::Mutex;
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets, kernel::KernelConnection};
use std::{io, ops::Range, sync::Arc};

const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
pub(super) const HEADER_BYTES: usize = 5;
const MAX_BODY_BYTES: usize = MAX_PLAINTEXT_BYTES + 256;
const TAG_BYTES: usize = 16;
/// Half of what RFC 8446, section 5.5, allows for AES-GCM.
const RECORDS_PER_KEY: u64 = 1 << 23;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// The handshake message "my next record uses my next key; you need not change yours".
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];

type Secrets = (u64, ConnectionTrafficSecrets);

pub(super) trait KeySchedule: Send {
    fn next_to_seal(&mut self) -> Result<Secrets, rustls::Error>;
    fn next_to_open(&mut self) -> Result<Secrets, rustls::Error>;
}

impl<Side: Send> KeySchedule for KernelConnection<Side> {
    fn next_to_seal(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_tx_secret()
    }

    fn next_to_open(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_rx_secret()
    }
}

pub(super) fn pair(
    secrets: ExtractedSecrets,
    schedule: impl KeySchedule + 'static,
) -> io::Result<(Sealer, Opener)> {
    let schedule: Arc<Mutex<dyn KeySchedule>> = Arc::new(Mutex::new(schedule));
    let sealer = Sealer {
        key: Key::new(secrets.tx)?,
        schedule: schedule.clone(),
        records_per_key: RECORDS_PER_KEY,
    };
    let key = Key::new(secrets.rx)?;
    Ok((
        sealer,
        Opener { key, schedule, buffer: Vec::new(), sealed: 0..0, plain: 0..0, failed: false },
    ))
}

/// The length of the record that this header starts.
pub(super) fn body_bytes(header: &[u8; HEADER_BYTES]) -> io::Result<usize> {
    let length = usize::from(u16::from_be_bytes([header[3], header[4]]));
    if !(20..=APPLICATION_DATA).contains(&header[0]) || header[1] != 3 || length > MAX_BODY_BYTES {
        return Err(invalid_data("the peer does not speak TLS"));
    }
    Ok(length)
}

struct Key {
    cipher: Box<LessSafeKey>,
    iv: [u8; 12],
    records: u64,
}

impl Key {
    fn new((records, secrets): Secrets) -> io::Result<Self> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&AES_256_GCM, key, iv),
            _ => return Err(invalid_data("a cipher was agreed that was never offered")),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(invalid_data)?;
        let iv = iv.as_ref().try_into().map_err(invalid_data)?;
        Ok(Self { cipher: Box::new(LessSafeKey::new(key)), iv, records })
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        for (byte, count) in nonce[4..].iter_mut().zip(self.records.to_be_bytes()) {
            *byte ^= count;
        }
        self.records += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Encrypts one direction of a connection.
pub(crate) struct Sealer {
    key: Key,
    schedule: Arc<Mutex<dyn KeySchedule>>,
    records_per_key: u64,
}

/// A record whose plaintext is still being appended to the buffer that it was begun in.
#[must_use]
pub(crate) struct Draft {
    start: usize,
}

impl Draft {
    pub fn begin(wire: &mut Vec<u8>) -> Self {
        let start = wire.len();
        wire.extend([0; HEADER_BYTES]);
        Self { start }
    }

    /// How much more plaintext fits.
    pub fn room(&self, wire: &[u8]) -> usize {
        self.start + HEADER_BYTES + MAX_PLAINTEXT_BYTES - wire.len()
    }
}

impl Sealer {
    /// Appends one record to `wire`.
    pub fn seal_bytes(&mut self, plaintext: &[u8], wire: &mut Vec<u8>) {
        let draft = Draft::begin(wire);
        wire.extend_from_slice(plaintext);
        self.seal(draft, wire);
    }

    pub fn seal(&mut self, draft: Draft, wire: &mut Vec<u8>) {
        self.seal_as(APPLICATION_DATA, draft, wire);
        if self.key.records >= self.records_per_key {
            let draft = Draft::begin(wire);
            wire.extend(KEY_UPDATE);
            self.seal_as(HANDSHAKE, draft, wire);
            let secrets = self.schedule.lock().next_to_seal().expect("TLS 1.3 has a next key");
            self.key = Key::new(secrets).expect("the next key is of the same cipher");
        }
    }

    fn seal_as(&mut self, content_type: u8, draft: Draft, wire: &mut Vec<u8>) {
        wire.push(content_type);
        let (header, body) = wire[draft.start..].split_at_mut(HEADER_BYTES);
        assert!(body.len() <= MAX_PLAINTEXT_BYTES + 1, "a record of {} bytes", body.len());
        let [high, low] = ((body.len() + TAG_BYTES) as u16).to_be_bytes();
        header.copy_from_slice(&[APPLICATION_DATA, 3, 3, high, low]);
        let nonce = self.key.next_nonce();
        let tag = self.key.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        wire.extend_from_slice(tag.expect("a record is far below the cipher's limit").as_ref());
    }
}

/// Buffers and decrypts the other direction.
pub(crate) struct Opener {
    key: Key,
    schedule: Arc<Mutex<dyn KeySchedule>>,
    buffer: Vec<u8>,
    /// Received, and not yet opened.
    sealed: Range<usize>,
    /// Opened, and not yet consumed.
    plain: Range<usize>,
    /// A record was refused. Reading on would splice together what came before and after it.
    failed: bool,
}

impl Opener {
    /// A quiet connection keeps a small buffer, and a busy one grows to this.
    const MAX_BUFFER_BYTES: usize = 256 << 10;
    const MIN_BUFFER_BYTES: usize = 2 << 10;

    /// Where to receive more. Call it only once `open_next` has found no whole record.
    pub fn space(&mut self) -> &mut [u8] {
        assert!(self.plain.is_empty(), "unread plaintext would be overwritten");
        if self.sealed.end == self.buffer.len() {
            let grown = 2 * self.buffer.len();
            self.buffer.resize(grown.clamp(Self::MIN_BUFFER_BYTES, Self::MAX_BUFFER_BYTES), 0);
        }
        self.buffer.copy_within(self.sealed.clone(), 0);
        self.sealed = 0..self.sealed.len();
        &mut self.buffer[self.sealed.end..]
    }

    /// Lets go of a buffer that has grown, if it is empty. Otherwise every lasting connection would
    /// come to hold the largest, one burst after another.
    pub fn shrink(&mut self) {
        if self.buffer.len() > Self::MIN_BUFFER_BYTES
            && self.sealed.is_empty()
            && self.plain.is_empty()
        {
            (self.buffer, self.sealed, self.plain) = (Vec::new(), 0..0, 0..0);
        }
    }

    /// Notes that a read into `space` returned `bytes`.
    pub fn received(&mut self, bytes: usize) -> io::Result<()> {
        if bytes == 0 {
            let text = "the peer closed the connection";
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, text));
        }
        self.sealed.end += bytes;
        Ok(())
    }

    /// Opens the next record, if it is all here. Its plaintext replaces what was unread.
    pub fn open_next(&mut self) -> io::Result<bool> {
        if self.failed {
            return Err(invalid_data("an earlier TLS record was refused"));
        }
        self.try_open_next().inspect_err(|_| self.failed = true)
    }

    fn try_open_next(&mut self) -> io::Result<bool> {
        self.plain = 0..0;
        loop {
            let sealed = &mut self.buffer[self.sealed.clone()];
            let Some((header, rest)) = sealed.split_first_chunk_mut() else { return Ok(false) };
            let Some(body) = rest.get_mut(..body_bytes(header)?) else { return Ok(false) };
            let start = self.sealed.start + HEADER_BYTES;
            self.sealed.start = start + body.len();
            let nonce = self.key.next_nonce();
            let opened = self.key.cipher.open_in_place(nonce, Aad::from(header), body);
            let opened = opened.map_err(|_| invalid_data("a TLS record was damaged or forged"))?;
            // Zeros after the content type are padding.
            let length = opened.iter().rposition(|&byte| byte != 0);
            let length = length.ok_or_else(|| invalid_data("a TLS record has no type"))?;
            match (opened[length], &opened[..length]) {
                (APPLICATION_DATA, _) if length <= MAX_PLAINTEXT_BYTES => {
                    self.plain = start..start + length;
                    return Ok(true);
                }
                (HANDSHAKE, message) if message == KEY_UPDATE => {
                    let secrets = self.schedule.lock().next_to_open().map_err(invalid_data)?;
                    self.key = Key::new(secrets)?;
                }
                (ALERT, &[_, code]) => {
                    let alert = rustls::AlertDescription::from(code);
                    return Err(invalid_data(format!("the peer refused us: {alert:?}")));
                }
                _ => return Err(invalid_data("an unexpected TLS record")),
            }
        }
    }

    pub fn unopened_bytes(&self) -> usize {
        self.sealed.len()
    }

    pub fn plaintext(&self) -> &[u8] {
        &self.buffer[self.plain.clone()]
    }

    pub fn take_plaintext(&mut self) -> &[u8] {
        &self.buffer[std::mem::take(&mut self.plain)]
    }

    pub fn consume(&mut self, bytes: usize) {
        assert!(bytes <= self.plain.len());
        self.plain.start += bytes;
    }
}

#[cfg(test)]
mod tests;
