//! The machine that a thread believes it is on: one name, and a repeatable source of
//! randomness.

use super::{USER_ID, fail};
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use tidewater_model::{Behaviour, EXTENT_SPACE, PAGE_BYTES, ThreadId};
use tidewater_protocol::chunks::{LARGEST_FILE_BYTES, RESIDENT_BYTES};

/// The memory that the first release told a thread without a cap of.
const NOMINAL_MEMORY_BYTES: u64 = 16 << 30;
/// What a thread is told of, unless its tenant has less.
const NOMINAL_STORAGE_BYTES: u64 = 16 * LARGEST_FILE_BYTES;

/// One unending stream for each thread of each job.
#[derive(Serialize, Deserialize)]
pub struct Random {
    key: [u8; 32],
    position: u64,
}

impl Random {
    pub fn new(seed: &[u8; 32], me: ThreadId) -> Self {
        Self { key: blake3::keyed_hash(seed, &me.0.to_le_bytes()).into(), position: 0 }
    }

    pub fn fill(&mut self, bytes: &mut [u8]) {
        let mut stream = blake3::Hasher::new_keyed(&self.key).finalize_xof();
        stream.set_position(self.position);
        stream.fill(bytes);
        self.position += bytes.len() as u64;
    }
}

pub(super) const HOST: &str = "tidewater";

impl Thread {
    /// Programs seed themselves from it, so each job starts at a random one. A thread's OS threads take the
    /// ids that follow, so the stride is the golden section, which keeps any number of ranks far apart.
    pub(super) fn pid(&self) -> u64 {
        const LOWEST: u64 = 1000;
        /// A prime that leaves room below Linux's highest id.
        const COUNT: u64 = 4_000_037;
        const STRIDE: u64 = 2_472_159;
        let nth = self.io.me().0 % COUNT;
        if !self.behaves_as(Behaviour::V2) {
            return LOWEST + nth;
        }
        let first = xxhash_rust::xxh3::xxh3_64(&self.program.job.seed) % COUNT;
        LOWEST + (first + nth * STRIDE) % COUNT
    }

    pub(super) fn getrandom(&mut self, into: u64, len: u64) -> Outcome {
        self.state.process.random.fill(self.space.bytes_mut(into, len)?);
        Ok(len)
    }

    pub(super) fn arch_prctl(&mut self, request: u64, value: u64) -> Outcome {
        const SET_FS: u64 = 0x1002;
        const GET_FS: u64 = 0x1003;
        match request {
            SET_FS if value < EXTENT_SPACE.end => self.state.registers.fs_base = value,
            GET_FS => self.space.put_words(value, &[self.state.registers.fs_base])?,
            _ => return fail(libc::EINVAL),
        }
        Ok(0)
    }

    pub(super) fn uname(&mut self, into: u64) -> Outcome {
        const FIELD_BYTES: usize = 65;
        let fields = ["Linux", HOST, "6.1.0", "#1", "x86_64", "(none)"];
        let text: String = fields.iter().map(|field| format!("{field:\0<FIELD_BYTES$}")).collect();
        self.space.put(into, text.as_bytes())?;
        Ok(0)
    }

    pub(super) fn sysinfo(&mut self, into: u64) -> Outcome {
        let (total, free) = self.memory_bytes();
        let (processes, unit_bytes) = (1, 1);
        self.space
            .put_words(into, &[0, 0, 0, 0, total, free, 0, 0, 0, 0, processes, 0, 0, unit_bytes])?;
        Ok(0)
    }

    pub(super) fn statfs(&mut self, node: &super::Node, into: u64) -> Outcome {
        const LONGEST_NAME_BYTES: u64 = 255;
        let special = self.special_file_system(node).filter(|_| self.behaves_as(Behaviour::V3));
        let ((total, free), names) = match self.behaves_as(Behaviour::V3) {
            _ if special.is_some() => ((0, 0), 0),
            true => (self.storage_bytes(), self.most_names() as u64),
            false => (self.memory_bytes(), 0),
        };
        let free_names = names.saturating_sub(self.state.process.tree.made.len() as u64);
        let (kind, total, free) =
            (special.unwrap_or(libc::TMPFS_MAGIC as u64), total / PAGE_BYTES, free / PAGE_BYTES);
        let known = [
            kind,
            PAGE_BYTES,
            total,
            free,
            free,
            names,
            free_names,
            0,
            LONGEST_NAME_BYTES,
            PAGE_BYTES,
        ];
        let mut words = [0; size_of::<libc::statfs>() / 8];
        words[..known.len()].copy_from_slice(&known);
        if self.behaves_as(Behaviour::V4) {
            /// Without it, the C library ignores the flags.
            const ARE_VALID: u64 = 0x20;
            words[known.len()] = ARE_VALID | libc::ST_NOATIME;
        }
        self.space.put_words(into, &words)?;
        Ok(0)
    }

    /// In all, and free.
    pub(super) fn memory_bytes(&self) -> (u64, u64) {
        let job = &self.program.job;
        let total = job.machine_bytes.or(job.spec.memory_cap_bytes).unwrap_or(NOMINAL_MEMORY_BYTES);
        (total, total.saturating_sub(self.space.used_bytes()))
    }

    /// The room for its files in all, and what they have left of it.
    fn storage_bytes(&self) -> (u64, u64) {
        let stored = self.program.job.storage_bytes.unwrap_or(u64::MAX).min(NOMINAL_STORAGE_BYTES);
        let total = stored + self.memory_for_files().min(RESIDENT_BYTES);
        let in_blocks: u64 =
            self.state.process.tree.contents.values().map(|it| it.capacity()).sum();
        let in_chunks = self.system.chunks.as_ref().map_or(0, |it| it.cache.stored_bytes());
        (total, total.saturating_sub(in_blocks + in_chunks))
    }

    /// A niceness is shown, but changes nothing.
    pub(super) fn priority(&mut self, which: u32, id: u64, new: Option<i32>) -> Outcome {
        let process = match which {
            libc::PRIO_USER if id == USER_ID => self.find_process(0)?.number,
            libc::PRIO_PROCESS | libc::PRIO_PGRP | libc::PRIO_USER => {
                self.find_process(id).map(|it| it.number).or(self.process_of_fibre(id))?
            }
            _ => return fail(libc::EINVAL),
        };
        let niceness = &mut self.system.processes.get_mut(process).settings.niceness;
        *niceness = new.unwrap_or(*niceness).clamp(-20, 19);
        Ok((20 - *niceness) as u64)
    }

    pub(super) fn put_user_ids(&mut self, addresses: [u64; 3]) -> Outcome {
        addresses
            .into_iter()
            .try_for_each(|at| self.space.put(at, &(USER_ID as u32).to_le_bytes()))?;
        Ok(0)
    }

    pub(super) fn getcpu(&mut self, cpu: u64, node: u64) -> Outcome {
        for (address, value) in
            [(cpu, self.current_cpu()), (node, 0)].into_iter().filter(|it| it.0 != 0)
        {
            self.space.put(address, &value.to_le_bytes())?;
        }
        Ok(0)
    }
}

/// There is one user and one group, so a call may name only those, or -1 for no change.
pub(super) fn keep_user(ids: &[u64]) -> Outcome {
    let is_kept = |id: &u64| [USER_ID as u32, u32::MAX].contains(&(*id as u32));
    if ids.iter().all(is_kept) { Ok(0) } else { fail(libc::EPERM) }
}
