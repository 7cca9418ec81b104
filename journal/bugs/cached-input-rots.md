# Jobs computed from a damaged copy of an input

**How it showed.** One bit flipped in a node's copy of an input between two jobs. The second printed a wrong sum and succeeded. If the copy was deleted instead, every job that used it there failed, with a reason that blamed the program.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A node checked each file once, and believed it for as long as the file was in use and half an hour more.

**Fix.** A job begins to use a file only after a check that began after it asked, and jobs that ask together share one check. Files in use are read back about once a minute, or at 16 MiB/s if that is slower. A job whose file is found damaged while in use fails, because nobody can tell which of its checkpoints were computed from the damage. A worker that finds a file missing has it fetched again.

At first that missed damage under a job that ended, or left the node, before the next reading. Now a node reads a job's files back once more when the job has left it (`node::file_use`), and each
sync lists the jobs for which it has yet to do so. The leader holds a job's success for as long as a live node lists it (`controller::state::file_checks`). A new leader waits to hear from every node.

[Workers now check what they read](rotten-input-and-a-dead-node.md), [and what they map](mapped-input-rots.md), [even without userfaultfd](input-rots-without-userfaultfd.md). So no job fails for damage any more, and no node reads files back when a job leaves.
The leader still holds a success until each node has let go of the job (`controller::state::held_successes`).

**Tests.** `cached-input-rots.py` and `input-rots-in-a-short-job.py` in `tests/cases/control`.

**Cost.** A node hashes a job's program and inputs whenever the job comes to it or leaves it, which takes about half a second for each gigabyte that is in memory. A job succeeds later by that time, and by one more
commit to the catalog. A sync has two new fields.
