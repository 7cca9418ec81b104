# A job whose rank had failed lost files in a crash

**How it showed.** A rank failed in a job that recovers as a whole, and a node died while another rank's file was on its way. `fetch` had only the last cut, and failed. In any
other job the same happened if the failed rank's own node died too.

**Found by.** A later independent audit.

**Cause.** A failed rank's exit was recorded at once, before its mail was safe, and a recorded exit cannot be taken back. So no replay could be fed and no cut
could be taken, and the job stopped without [catching up](cancel-after-a-crash-loses-files.md).

**Fix.** A failed rank is now treated like one that has finished. Its node reports the failure (`Op::Fail`), which settles the job's outcome at once, but the exit is recorded only when its
mail is safe. Until then it takes part in cuts, and is restored if it is lost. The directory's two exceptions for failures are gone.

**Tests.** `coupled-failure-loses-files.py` and `failed-rank-is-lost.py` in `tests/cases/promises`, and `a_failed_rank_is_restored_for_its_mail_while_others_catch_up`.

**Cost.** If other ranks have files, a job that recovers as a whole takes a cut before it stops, as it does for a cancel. Its ranks run on meanwhile, for at most 10 s if nothing is lost. The directory has a new op, and an entry can be `stopped` before `must_stop`.
