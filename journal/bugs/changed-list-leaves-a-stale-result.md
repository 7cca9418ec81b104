# A changed list leaves an array's stale results

**How it showed.** After a sample was added at the head of a list, each old `b.txt` stayed, and a later job read it.

**Found by.** An independent tester of the clients.

**Cause.** A task never replaces what another index published. A changed list cannot be told from a rerun of some tasks that all write one name, where replacing would lose a result.

**Fix.** The latest result takes the name, and the one that had it is [kept](../published-names.md).

**Test.** `tests/cases/clients/changed-list-leaves-a-stale-result.py`.
