//! The one task behind a connection: writes its outbox, reads its frames, and notices silence.
//!
//! TCP would take minutes to give up on a peer that is cut off, would never give up on one that is
//! paused, and backs off for so long that a healed partition goes unnoticed. So the end that asks
//! expects to hear something, and the end that answers acknowledges whatever it hears.
//!
//! Silence is counted in ticks that this task really ran, so a process that was itself paused or
//! starved does not blame its peers. A connection with nothing outstanding has no timer ticking.

use super::frame::{Assembler, Frame};
use super::outbox::Outbox;
use crate::pace::Meter;
use crate::tls::Channel;
use std::{io, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(250);
/// What a burst has added to the buffer for sending goes at the next tick.
const KEPT_WIRE_BYTES: usize = 4 << 10;

/// What one end of a connection expects of the other.
pub(crate) enum Watch<'a> {
    /// Gives up after `patience` without a word since it wrote, and probes while `awaiting` holds.
    /// Closes after `idle` with nothing to do.
    Asking { patience: Duration, idle: Duration, awaiting: &'a (dyn Fn() -> bool + Sync) },
    /// Closes after `idle` without a word.
    Answering { idle: Duration },
    /// Speaks on every tick, and gives up after `patience` without a word.
    Mutual { patience: Duration },
}

#[derive(Default)]
struct Pulse {
    /// We have heard something, and have not written since.
    owing: bool,
    /// For how many ticks the peer has owed us a word.
    silent_ticks: Option<u32>,
}

enum Verdict {
    Speak,
    Listen,
    /// Nothing is owed either way. Close if that lasts this long.
    Rest(Duration),
}

impl Pulse {
    fn heard(&mut self) {
        *self = Self { owing: true, silent_ticks: None };
    }

    fn wrote(&mut self) {
        *self = Self { owing: false, silent_ticks: self.silent_ticks.or(Some(0)) };
    }

    fn tick(&mut self, watch: &Watch) -> io::Result<Verdict> {
        Ok(match *watch {
            Watch::Asking { patience, .. } if self.silent_ticks.is_some() => {
                // The peer may think that an earlier reply, which crossed our write, settled it.
                if self.count_silence(patience)? == 3 { Verdict::Speak } else { Verdict::Listen }
            }
            Watch::Asking { awaiting, .. } if awaiting() => Verdict::Speak,
            Watch::Answering { .. } if self.owing => Verdict::Speak,
            Watch::Asking { idle, .. } | Watch::Answering { idle } => Verdict::Rest(idle),
            Watch::Mutual { patience } => self.count_silence(patience).map(|_| Verdict::Speak)?,
        })
    }

    fn count_silence(&mut self, patience: Duration) -> io::Result<u32> {
        let ticks = self.silent_ticks.unwrap_or(0) + 1;
        self.silent_ticks = Some(ticks);
        if TICK * ticks > patience {
            let text = format!("the peer has been silent for {patience:?}");
            return Err(io::Error::new(io::ErrorKind::TimedOut, text));
        }
        Ok(ticks)
    }
}

/// The tick nearest to `wait` from now. All of a process's connections tick together, so that one
/// wake-up serves them all.
fn tick_after(wait: Duration) -> Instant {
    static FIRST_TICK: std::sync::LazyLock<Instant> = std::sync::LazyLock::new(Instant::now);
    let ticks = (FIRST_TICK.elapsed() + wait).div_duration_f64(TICK).round();
    *FIRST_TICK + TICK.mul_f64(ticks)
}

/// Returns `Ok` when the connection is closed for being idle.
pub(crate) async fn pump(
    mut channel: Channel,
    outbox: &Outbox,
    watch: Watch<'_>,
    meter: &Meter,
    mut deliver: impl FnMut(Frame),
) -> io::Result<()> {
    // Keeps the backlog in the outbox, where calls can overtake it.
    socket2::SockRef::from(&channel.socket).set_tcp_notsent_lowat(128 << 10)?;
    let outcome = exchange(&mut channel, outbox, watch, meter, &mut deliver).await;
    if outcome.is_err() {
        // Otherwise the kernel would deliver stale frames, long after their successors.
        let _ = socket2::SockRef::from(&channel.socket).set_linger(Some(Duration::ZERO));
    }
    outcome
}

async fn exchange(
    Channel { socket, sealer, opener, .. }: &mut Channel,
    outbox: &Outbox,
    watch: Watch<'_>,
    meter: &Meter,
    deliver: &mut impl FnMut(Frame),
) -> io::Result<()> {
    let (mut reader, mut writer) = socket.split();
    let mut assembler = Assembler::default();
    let (mut wire, mut written) = (Vec::new(), 0);
    let (mut pulse, mut resting) = (Pulse::default(), false);
    let mut timer = std::pin::pin!(sleep(TICK));
    loop {
        while opener.open_next()? {
            assembler.feed(opener.take_plaintext(), deliver)?;
        }
        if written == wire.len() {
            wire.clear();
            written = 0;
            outbox.seal_batch(sealer, &mut wire);
        }
        tokio::select! {
            bytes = writer.write(&wire[written..]), if written < wire.len() => {
                written += bytes.inspect(|&bytes| meter.sent.add(bytes))?;
                pulse.wrote();
            }
            bytes = reader.read(opener.space()) => {
                opener.received(bytes.inspect(|&bytes| meter.received.add(bytes))?)?;
                pulse.heard();
            }
            () = outbox.filled.notified(), if written == wire.len() => {}
            () = &mut timer => {
                if resting && wire.is_empty() && outbox.is_empty() {
                    return Ok(());
                }
                opener.shrink();
                wire.shrink_to(KEPT_WIRE_BYTES);
                // A write that cannot even start is owed an answer too.
                if written < wire.len() {
                    pulse.wrote();
                }
                let mut wait = TICK;
                resting = false;
                match pulse.tick(&watch)? {
                    Verdict::Speak if wire.is_empty() => sealer.seal_bytes(&[], &mut wire),
                    Verdict::Speak | Verdict::Listen => {}
                    Verdict::Rest(idle) => (resting, wait) = (true, idle),
                }
                timer.as_mut().reset(tick_after(wait));
                continue;
            }
        }
        if resting {
            resting = false;
            timer.as_mut().reset(tick_after(TICK));
        }
    }
}
