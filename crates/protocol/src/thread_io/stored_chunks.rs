//! What a thread's log has of its [chunks](crate::chunks).

use super::log::Entry;
use super::{Effects, ThreadIo};
use crate::chunks::{ChunkId, Flush, NoRoom};
use std::task::{Poll, ready};

impl ThreadIo {
    /// To be called before the thread has any chunk. A child that runs inline is spawned anew instead.
    pub fn try_use_chunks(&mut self, fx: &mut Effects) -> Poll<()> {
        if self.is_inline() {
            self.step(fx, |io, fx| io.fail_inline(0, fx));
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// The answer to a flush. A replay takes it from the log, and so uses the chunk that is stored already.
    pub fn try_collect(
        &mut self,
        flush: &Flush,
        fx: &mut Effects,
    ) -> Poll<Result<ChunkId, NoRoom>> {
        let checksum = flush.checksum as u32;
        self.call(fx, |io, fx| {
            let fresh = || flush.answer.clone().map(|answer| Entry::Flushed { checksum, answer });
            let Some(entry) = ready!(io.replayed(fx)).or_else(fresh) else { return Poll::Pending };
            match io.commit(entry) {
                Entry::Flushed { checksum: logged, answer } if logged == checksum => {
                    Poll::Ready(answer)
                }
                Entry::Flushed { .. } => {
                    io.diverged(io.me(), "wrote other bytes to a file", fx);
                    Poll::Pending
                }
                _ => io.asked_otherwise(fx),
            }
        })
    }

    /// Asks for a checkpoint that nothing waits for.
    pub fn suggest_checkpoint(&mut self, fx: &mut Effects) {
        self.step(fx, |io, fx| io.saves.ask(false, &mut fx.events));
    }
}
