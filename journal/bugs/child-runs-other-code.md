# A spawned child ran something other than its function

**How it showed.** Under a wrapper script, every child ran the whole script again. A function in a shared library became whatever lay at its offset in the executable. A child's subprocess took itself for the child, and hung in `tw_main`.

**Found by.** Two independent testers, of the core and of clients' histories.

**Cause.** Spawning took a thread to be one static program. A child was born as the job's command, and a function was named by its offset alone.

**Fix.** In a job with an image, a parent's worker sends each child the spawner's executable, arguments, variables and folder, and the child begins as that. A spawn from a file that no child can have is refused. Both SDKs name a function by its file and offset. Each program that a thread executes gets a number, by which `tw_main` knows a subprocess, and from which Rust's channels take ports of their own.

**Test.** In `tests/cases`: `history/wrapper-script-runs-again-in-each-child.py`, `programs/child-begins-as-its-spawner.py`, `programs/spawn-from-a-plugin.py`, `core/spawn-from-a-library-runs-other-code.py` and `core/subprocess-of-a-child-hangs-in-tw-main.py`.

**Cost.** One more message for each spawn in a job with an image, and a copy of each process's arguments and variables in its thread's record.

**What failed.** Refusing every spawn after `execve` was not built, since `exec ./program` in a script has always worked.
