# `fetch` left out harmless links

**How it showed.** Links that dangled, looped or led to another rank's file were left out, and a test had been changed to expect that.

**Found by.** A review of the changes to tests.

**Cause.** [The guard against links to private files](fetched-link-sends-a-private-file.md) allowed only a thread's own results and inputs.

**Fix.** A link may lead to another thread's result in its task, or to a free name in the output folder. That name may be no dot file, and in a folder of the user's it must lie below the link's own, so that sending the link's folder never sends more. Another task's result is no target, since a task that failed to write its own would seem to have one.

**Test.** `tests/cases/files/links-folders-and-times-are-dropped.py` expects the dangling and the looping link again. Also `tests/cases/clients/link-to-another-ranks-file-is-dropped.py`.

**Cost.** Links that lead out, and a detached job's links to inputs, are still left out: `clients/links-that-lead-out-are-dropped.py` is expected to fail. If such an input is not in the output folder, its link dangles, with a notice.
