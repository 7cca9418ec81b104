# Random sequences of calls differed from Linux

**How it showed.** 1,279 of the first 1,500 sequences differed, some only in documented ways. A descriptor of a removed folder reached a new one of that name. A process's signals came before an OS thread's own. `ulimit -f` did not bind, `O_TRUNC` opened a folder, and an empty append moved the position. Renaming, `truncate`, `pread` and `copy_file_range` gave other errors.

**Found by.** A comparison of seeded sequences with native runs.

**Cause.** Each call had been written from its manual.

**Fix.** Each gives Linux's answer. Lowered limits on memory bind too, and one on CPU time gets a notice. The first process has a living parent, since watchdogs took it for an orphan.

**Test.** `tests/cases/programs/random-calls-match-linux.py`. `SEEDS` makes it longer.

**Cost.** None that was measured.

**What failed.** A folder still has one link, as on btrfs, since counting would list it at each `stat`.
