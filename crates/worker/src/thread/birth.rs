//! Starts a thread as the kernel starts a process, but with nothing that depends on the machine.
//!
//! ```text
//! stack pointer ▶ argc │ argv… 0 │ envp… 0 │ auxv… 0 0 │ random bytes │ strings │ ◀ the image
//! ```
//!
//! There is no vDSO among the auxiliary values, since its address differs between workers.

use super::{Budget, Next, Program, State, Thread, linux};
use crate::cpu::Registers;
use crate::program::FIRST_STACK_BYTES;
use crate::space::{Backing, Space};
use std::{collections::BTreeSet, io, iter};
use tidewater_model::{Extent, Job, PAGE_BYTES, ThreadId};
use tidewater_protocol::thread_io::ThreadIo;

const RANDOM_BYTES: usize = 16;
const AUXILIARY_COUNT: usize = 14;

impl Thread {
    pub fn birth(
        program: &'static Program,
        backing: Backing,
        extents: Vec<Extent>,
        mut io: ThreadIo,
    ) -> io::Result<Self> {
        let home = *extents.first().ok_or_else(|| io::Error::other("it has no extent"))?;
        let (job, image) = (&program.job, &program.files.image);
        let start = Start::new(job, io.me());
        let stack_bytes = FIRST_STACK_BYTES + start.bytes() / PAGE_BYTES * PAGE_BYTES;
        let mut space = Space::load(&program.files, backing, home, stack_bytes)?;

        let base = space.image_base();
        let mut process = linux::Process::new(job, io.me(), base + image.end);
        let mut random = [0; RANDOM_BYTES];
        process.random.fill(&mut random);
        let stack_pointer = start.write(program, &mut space, random);
        io.set_size(job.birth_bytes);
        let state = State {
            registers: Registers::at_entry(base + image.entry, stack_pointer),
            next: Next::Resume,
            budget: Budget::new(job.birth_bytes),
            process,
            notices: Vec::new(),
            noticed: BTreeSet::new(),
        };
        let mut thread = Self::assemble(program, io, space, state, extents);
        if program.files.may_read_counter {
            thread.watch_counter();
        }
        Ok(thread)
    }
}

struct Start {
    args: Vec<String>,
    env: Vec<String>,
}

impl Start {
    fn new(job: &Job, me: ThreadId) -> Self {
        let spec = &job.spec;
        // Ours come first, so that they win.
        let rank = me.rank().map(|rank| format!("TIDEWATER_RANK={rank}"));
        let ours = rank.into_iter().chain([format!("TIDEWATER_SIZE={}", spec.ranks)]);
        let theirs = spec
            .env
            .iter()
            .filter(|(name, _)| !matches!(&name[..], "TIDEWATER_RANK" | "TIDEWATER_SIZE"));
        Self {
            args: iter::once(&spec.name).chain(&spec.args).cloned().collect(),
            env: ours.chain(theirs.map(|(name, value)| format!("{name}={value}"))).collect(),
        }
    }

    fn table_bytes(&self) -> u64 {
        8 * (1 + self.args.len() + 1 + self.env.len() + 1 + 2 * AUXILIARY_COUNT) as u64
    }

    fn bytes(&self) -> u64 {
        let strings: usize = self.args.iter().chain(&self.env).map(|text| text.len() + 1).sum();
        (self.table_bytes() + (RANDOM_BYTES + strings) as u64).next_multiple_of(16)
    }

    /// Returns the first stack pointer.
    fn write(&self, program: &Program, space: &mut Space, random: [u8; RANDOM_BYTES]) -> u64 {
        let (base, image) = (space.image_base(), &program.files.image);
        let table_at = base - self.bytes();
        let data_at = table_at + self.table_bytes();
        let (mut table, mut data) = (vec![self.args.len() as u64], random.to_vec());
        for list in [&self.args, &self.env] {
            for text in list {
                table.push(data_at + data.len() as u64);
                data.extend(text.bytes().chain([0]));
            }
            table.push(0);
        }
        let auxiliary: [_; AUXILIARY_COUNT] = [
            [libc::AT_PHDR, base + image.headers_at],
            [libc::AT_PHENT, size_of::<libc::Elf64_Phdr>() as u64],
            [libc::AT_PHNUM, image.header_count],
            [libc::AT_PAGESZ, PAGE_BYTES],
            [libc::AT_ENTRY, base + image.entry],
            [libc::AT_UID, linux::USER_ID],
            [libc::AT_EUID, linux::USER_ID],
            [libc::AT_GID, linux::USER_ID],
            [libc::AT_EGID, linux::USER_ID],
            [libc::AT_SECURE, 0],
            [libc::AT_CLKTCK, linux::TICKS_PER_SECOND],
            [libc::AT_RANDOM, data_at],
            [libc::AT_EXECFN, table[1]],
            [libc::AT_NULL, 0],
        ];
        table.extend(auxiliary.as_flattened());
        let written = space.put_words(table_at, &table).and(space.put(data_at, &data));
        written.expect("the stack was sized for them");
        table_at
    }
}
