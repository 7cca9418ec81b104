//! What a job is, and how its threads end.

use crate::{Behaviour, CpuNeed, Digest, JobId, JobRef, Task, TenantId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// The variable of a job that names the input which is rank 0's standard input. If it names none,
/// the user had a standard input that was not sent, and rank 0 fails if it reads it.
pub const STDIN_VARIABLE: &str = "TIDEWATER_STDIN";
/// The names that it gives to a copy of the user's own standard input, if that was a file and if it
/// was a pipe. Neither is shown in the job's folder.
pub const STDIN_FILE_NAME: &str = ".stdin";
pub const STDIN_PIPE_NAME: &str = ".stdin-pipe";
/// Why a thread ends if it reads a standard input that its user has and did not send.
pub const STDIN_WAS_NOT_SENT: &str = "it read its standard input, which was not sent; run it with \
                                      `--stdin -` to wait for that, or with `< /dev/null`";

/// What a user asked to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    /// The program's file name. It is `argv[0]` unless a manifest or a view gives that.
    pub name: String,
    pub program: Digest,
    /// An array's tasks all share this list and the next two.
    pub args: Arc<[String]>,
    pub env: Arc<[(String, String)]>,
    pub inputs: Arc<[Input]>,
    pub ranks: u64,
    /// Caps each thread and reserves nothing.
    pub memory_cap_bytes: Option<u64>,
    /// `None` still allows the checkpoints that trim logs.
    pub checkpoint_every: Option<Duration>,
    /// With `None` the job begins by recovering thread by thread, and changes as its ranks behave.
    pub recovery: Option<Recovery>,
    /// It has [inputs in users' stores](crate::objects), for whose list a node asks the leader.
    pub has_remote_inputs: bool,
    /// Its files go to a store, which takes no links.
    #[serde(default)]
    pub publishes: bool,
    /// How many cores of one node each rank may use at once.
    pub cpus: u32,
}

/// What rolls back when one of a job's threads is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Recovery {
    /// That thread alone. Its peers keep their messages for it, and wait for their logs to send.
    #[default]
    Thread,
    /// Every rank. Messages cost no more than their transfer, but no rank can spawn meanwhile.
    Job,
}

/// An immutable file that the job's threads can read at the relative path `name`, or a part of its [image](crate::image).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    pub name: String,
    pub digest: Digest,
    pub bytes: u64,
    /// The job sees the files that are [packed](crate::pack) in it instead, and `name` is only for messages.
    pub is_pack: bool,
}

/// A node holds no more threads of a job whose programs are at fixed addresses.
pub const MOST_FIXED_THREADS: u64 = 512;

/// An admitted job: all that a node needs to give birth to any of its threads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub tenant: TenantId,
    pub spec: JobSpec,
    /// With a thread's id, seeds that thread's randomness.
    pub seed: [u8; 32],
    pub cpu: CpuNeed,
    /// The memory that a thread is charged from its birth.
    pub birth_bytes: u64,
    /// The least size of a thread's first extent.
    pub home_bytes: u64,
    pub behaviour: Behaviour,
    /// Set if it is a task of an array, by whose id users know it.
    pub task: Option<Task>,
    /// The memory that each thread is told its machine has. The first release set none.
    pub machine_bytes: Option<u64>,
    /// The storage that its tenant had left when it was admitted, if that has a limit.
    pub storage_bytes: Option<u64>,
    /// The part of `birth_bytes` that is only reserved. A thread asks before it uses that, and is never refused.
    pub reserved_bytes: u64,
}

impl Job {
    /// What a thread takes before it has used its reserve.
    pub fn bare_bytes(&self) -> u64 {
        self.birth_bytes.saturating_sub(self.reserved_bytes)
    }

    /// What a thread takes once it has exited, apart from its mail. Its pages are freed by then, however
    /// large its program's statics were, so at most its record and a kernel process are left.
    pub fn exited_bytes(&self) -> u64 {
        self.bare_bytes().min(9 << 20)
    }

    /// How users name it.
    pub fn reference(&self) -> JobRef {
        self.task.map_or(self.id.into(), |it| JobRef { job: it.array, task: Some(it.index) })
    }
}

/// How a thread ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Exit {
    /// As a shell would report it: the exit code, or 128 plus the signal.
    pub status: u8,
    /// Why, if the thread did not choose to end: "stack overflow", say.
    pub reason: Option<String>,
}

impl JobSpec {
    /// Whether its rank's OS threads run in parallel. Such a rank is its job's only thread, and is never replayed.
    pub fn is_wide(&self) -> bool {
        self.cpus > 1
    }

    /// The value of [`STDIN_VARIABLE`].
    pub fn stdin_name(&self) -> Option<&str> {
        self.env.iter().find(|(name, _)| name == STDIN_VARIABLE).map(|(_, file)| file.as_str())
    }

    /// The sizes of the inputs that hold the executables and libraries of its [image](crate::image).
    pub fn code_sizes(&self) -> impl Iterator<Item = u64> {
        self.inputs.iter().filter(|input| crate::image::is_code(&input.name)).map(|it| it.bytes)
    }

    /// Whether it may execute programs that are linked at fixed addresses. Each thread then has a process to itself.
    pub fn has_fixed_programs(&self) -> bool {
        self.inputs.iter().any(|input| input.name == crate::image::FIXED)
    }

    /// Whether it sees its user's files at their own paths, and not a folder of inputs.
    pub fn has_view(&self) -> bool {
        self.inputs.iter().any(|input| input.name == crate::workspace::VIEW)
    }

    /// About how much the arguments, the environment and the list of inputs take in a leader's memory,
    /// which is more than in a record.
    pub fn description_bytes(&self) -> u64 {
        /// A `String`, and the least that an allocator gives it.
        const TEXT_OVERHEAD_BYTES: usize = 56;
        let env = self.env.iter().flat_map(|(name, value)| [name, value]);
        let texts = self.args.iter().chain(env).chain(self.inputs.iter().map(|input| &input.name));
        (texts.map(|text| text.len() + TEXT_OVERHEAD_BYTES).sum::<usize>() + 40 * self.inputs.len())
            as u64
    }
}
