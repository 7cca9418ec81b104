# A static program's threads failed their job by passing `vm.max_map_count` together

**How it showed.** Two ranks on one node each protected 17,000 pages. The job failed, though another node was empty.

**Found by.** A developer, by reading.

**Cause.** Only a thread that loads libraries was handed back for want of mappings.

**Fix.** So is any thread that the kernel refuses a mapping in a crowded worker, if it would fit alone. Asking that other threads be counted at that moment failed in three runs of six, since one that has just left keeps its mappings for a while.

**Test.** `tests/cases/scale/static-threads-outgrow-their-worker.py`.

**Cost.** That thread goes back to its checkpoint. A job that fits on no set of nodes now tries again and again, where it used to fail.
