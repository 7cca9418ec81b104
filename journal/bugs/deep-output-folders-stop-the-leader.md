# Deep output folders stopped the leader

**How it showed.** Four jobs each published 2,500 files that lay 1,500 folders deep. No tenant's job started or ended for minutes, and `cancel --force` hung.

**Found by.** An independent tester of the guards between tenants, at 8d25f939.

**Cause.** Choosing a name kept a copy of every prefix, and compared paths part by part. That ran on the threads that commit.

**Fix.** Only files' names are kept, as text, and a folder is known by the files in it. Choosing and listing names give up the deciding thread first. A tree of parts was not built, since it would take about 40 times the names' bytes.

**Test.** `tests/cases/tenants/deep-output-folders-stop-the-leader.py`.

**Cost.** None.
