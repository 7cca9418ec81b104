# Two campaigns with one seed deleted each other's history

**How it showed.** `faults/planted-p1` failed with "history.jsonl: No such file or directory".

**Found by.** CI.

**Cause.** A campaign's folder was named by its seed, and emptied as it began. The four planted bugs all have seed 1, and run side by side when there are cores for it. One could also have been judged on another's history.

**Fix.** Each campaign makes a folder of its own, and prints its name.

**Test.** The four `faults/planted-*` steps, started at once.

**Cost.** Old campaigns' folders stay in `target/bench` until they are deleted.
