//! The limits that a process sets itself. Those on descriptors, files' sizes, memory and [CPU time](super::cpu_limits) bind, and the rest are only shown.

use super::{fail, files::MOST_DESCRIPTORS};
use crate::thread::{Outcome, Thread};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

impl Thread {
    /// The soft limit and the hard one.
    pub(super) fn limits(&self, resource: u32) -> [u64; 2] {
        match resource {
            _ if let Some(set) = self.system.processes.running.settings.limits.get(&resource) => {
                *set
            }
            libc::RLIMIT_STACK => {
                [self.state.process.soft_stack_bytes, self.space.stack_room_bytes()]
            }
            libc::RLIMIT_NOFILE => [MOST_DESCRIPTORS.into(); 2],
            libc::RLIMIT_CORE => [0; 2],
            _ => [libc::RLIM_INFINITY; 2],
        }
    }

    pub(super) fn prlimit(&mut self, id: u64, resource: u32, new: u64, old: u64) -> Outcome {
        let (process, limits) = (self.find_process(id)?.number, self.limits(resource));
        if resource > libc::RLIMIT_RTTIME {
            return fail(libc::EINVAL);
        } else if process != self.system.processes.running.number {
            return self.unsupported("`prlimit` on another process", libc::EPERM);
        } else if new != 0 {
            let [soft, hard] = self.space.words(new)?;
            // A program is refused only if it would count on more than there is.
            let most = if resource == libc::RLIMIT_CORE { hard } else { limits[1] };
            if soft > hard {
                return fail(libc::EINVAL);
            } else if soft > most {
                return self.unsupported("raising a limit", libc::EPERM);
            }
            if resource == libc::RLIMIT_CPU && soft != limits[0] && self.behaves_as(Behaviour::V3) {
                self.system.additions.cpu_check = super::cpu_limits::CpuCheck::DueSince(0);
                self.note_next_expiry();
            }
            self.system.processes.running.settings.limits.insert(resource, [soft, hard.min(most)]);
        }
        self.put_if_wanted(old, &limits)
    }

    fn binding_limit(&self, resource: u32) -> u64 {
        if self.behaves_as(Behaviour::V3) { self.limits(resource)[0] } else { libc::RLIM_INFINITY }
    }

    /// How much may be written from `offset` on. If nothing, the call fails.
    pub(super) fn room_in_file(&mut self, offset: u64) -> Outcome {
        let limit = self.binding_limit(libc::RLIMIT_FSIZE);
        if offset >= limit && limit != libc::RLIM_INFINITY {
            self.raise(libc::SIGXFSZ);
            return fail(libc::EFBIG);
        }
        Ok(limit - offset)
    }

    /// As [`Self::afford`], for private memory that the running process maps.
    pub(super) fn afford_mapping(&mut self, bytes: u64, fx: &mut Effects) -> Outcome<()> {
        let limit = self.binding_limit(libc::RLIMIT_AS).min(self.binding_limit(libc::RLIMIT_DATA));
        if bytes > 0 && limit != libc::RLIM_INFINITY && self.space.snapshot_bytes() + bytes > limit
        {
            return fail(libc::ENOMEM);
        }
        self.afford(bytes, fx)
    }
}
