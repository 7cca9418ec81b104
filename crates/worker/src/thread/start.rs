//! The stack that a program starts with: as the kernel makes it, but with nothing that depends on the machine.
//!
//! ```text
//! stack pointer ▶ argc │ argv… 0 │ envp… 0 │ auxv… 0 0 │ random bytes │ strings │ ◀ the stack's end
//! ```

use super::{Program, linux};
use crate::cpu::vdso;
use crate::program::{FIRST_STACK_BYTES, Image, SLURM_JOB_VARIABLE};
use crate::space::Space;
use std::iter;
use tidewater_model::{Behaviour, INDEX_VARIABLE, Job, PAGE_BYTES, ThreadId};

const SLURM_INDEX_VARIABLE: &str = "SLURM_ARRAY_TASK_ID";
const RANDOM_BYTES: usize = 16;
/// There is one more after `execve`, and one for a vDSO.
const AUXILIARY_COUNT: usize = 14;

pub struct Start {
    pub args: Vec<Vec<u8>>,
    pub env: Vec<Vec<u8>>,
    /// What was given to `execve`, if that starts the program.
    pub path: Option<Vec<u8>>,
    pub has_vdso: bool,
}

/// Programs seed themselves from addresses, so those differ from job to job.
pub fn random_for_layout(job: &Job, nth: u64) -> Option<u64> {
    (job.behaviour >= Behaviour::V3).then(|| xxhash_rust::xxh3::xxh3_64_with_seed(&job.seed, !nth))
}

/// What is left unused at a stack's end. It is the same in all of a job's threads, as their [template](super::template) needs.
pub fn padding_bytes(job: &Job) -> u64 {
    random_for_layout(job, u64::MAX - 1).map_or(0, |it| it % (PAGE_BYTES / 16) * 16)
}

/// They are decimal, since scripts do sums with them.
fn slurm_ids(job: &Job) -> impl Iterator<Item = String> {
    let own = [SLURM_JOB_VARIABLE, "SLURM_JOBID"].map(|name| format!("{name}={}", job.id.0));
    own.into_iter().chain(job.task.map(|it| format!("SLURM_ARRAY_JOB_ID={}", it.array.0)))
}

impl Start {
    pub fn of_job(Program { job, files, .. }: &Program, me: ThreadId) -> Self {
        let spec = &job.spec;
        let name = files.inputs.lone_program().map_or(&spec.name, |it| &it.first_argument);
        // Ours come first, so that they win.
        let rank = me.rank().map(|rank| format!("TIDEWATER_RANK={rank}"));
        let ours = rank.into_iter().chain([format!("TIDEWATER_SIZE={}", spec.ranks)]);
        let theirs = spec
            .env
            .iter()
            .filter(|(name, _)| !matches!(&name[..], "TIDEWATER_RANK" | "TIDEWATER_SIZE"))
            .filter(|(name, _)| job.task.is_none() || name != INDEX_VARIABLE);
        let index = job.task.map(|task| format!("{INDEX_VARIABLE}={}", task.index));
        // A script that was written for Slurm would otherwise take the same sample in every task.
        let is_slurms = job.task.filter(|_| job.behaviour >= Behaviour::V4);
        let theirs = theirs.filter(|(name, _)| is_slurms.is_none() || name != SLURM_INDEX_VARIABLE);
        let index = index
            .into_iter()
            .chain(is_slurms.map(|it| format!("{SLURM_INDEX_VARIABLE}={}", it.index)));
        let wants_ids = |(name, value): &(String, String)| {
            name == SLURM_JOB_VARIABLE && value.is_empty() && job.behaviour >= Behaviour::V4
        };
        let index =
            index.chain(spec.env.iter().filter(|it| wants_ids(it)).flat_map(|_| slurm_ids(job)));
        let theirs = theirs.filter(|it| !wants_ids(it));
        let env = ours.chain(theirs.map(|(name, value)| format!("{name}={value}"))).chain(index);
        Self {
            args: iter::once(name).chain(&*spec.args).cloned().map(Vec::from).collect(),
            env: env.map(Vec::from).collect(),
            path: None,
            has_vdso: job.behaviour >= Behaviour::V2,
        }
    }

    /// How much stack the program needs to begin with.
    pub fn stack_bytes(&self) -> u64 {
        FIRST_STACK_BYTES + self.bytes() / PAGE_BYTES * PAGE_BYTES
    }

    fn table_bytes(&self) -> u64 {
        let auxiliary_count =
            AUXILIARY_COUNT + usize::from(self.path.is_some()) + usize::from(self.has_vdso);
        8 * (1 + self.args.len() + 1 + self.env.len() + 1 + 2 * auxiliary_count) as u64
    }

    fn bytes(&self) -> u64 {
        let texts = self.args.iter().chain(&self.env).chain(&self.path);
        let strings: usize = texts.map(|text| text.len() + 1).sum();
        (self.table_bytes() + (RANDOM_BYTES + strings) as u64).next_multiple_of(16)
    }

    /// Returns the first stack pointer, for the `image` at `base`. Without a loader, `loader_base` is 0.
    pub fn write(
        &self,
        space: &mut Space,
        stack_end: u64,
        process: &mut linux::Process,
        (image, base): (&Image, u64),
        loader_base: u64,
    ) -> u64 {
        let table_at = stack_end - self.bytes();
        let data_at = table_at + self.table_bytes();
        let (mut table, mut data) = (vec![self.args.len() as u64], vec![0; RANDOM_BYTES]);
        process.random.fill(&mut data);
        let mut place = |text: &Vec<u8>| {
            let address = data_at + data.len() as u64;
            data.extend(text.iter().chain(&[0]));
            address
        };
        for list in [&self.args, &self.env] {
            table.extend(list.iter().map(&mut place).chain([0]));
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
            [libc::AT_EXECFN, self.path.as_ref().map_or(table[1], place)],
            [libc::AT_NULL, 0],
        ];
        table.extend(self.path.iter().flat_map(|_| [libc::AT_BASE, loader_base]));
        table.extend(
            self.has_vdso.then_some([libc::AT_SYSINFO_EHDR, vdso::ADDRESS]).iter().flatten(),
        );
        table.extend(auxiliary.as_flattened());
        let written = space.put_words(table_at, &table).and(space.put(data_at, &data));
        written.expect("the stack was sized for them");
        table_at
    }
}
