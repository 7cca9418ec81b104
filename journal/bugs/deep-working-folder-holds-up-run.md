# A deep working folder held up `run`

**How it showed.** `tests/cases/tenants/deep-output-folders-stop-the-leader.py` failed in six runs of six with its folders in memory, on a crowded host. A trivial job took 0.3 s, and then over 30.

**Wrong guesses.** That it was the load, and then that a node's main thread was spinning. The job had never been admitted.

**Cause.** The case's store lies in the client's working folder. Once it was 1,500 deep, the client asked of each folder above each folder whether any above that holds keys.

**Fix.** That is asked only of a name that looks like a key's.

Listing such a tree still takes 1.3 s of CPU, mostly for the kernel's walks of long paths. A client that got a small part of a core so failed the case again, in two runs of two.
The case is about the leader, so its other tenant now works in an empty folder.

**Test.** None, since only a time would show it.

**Cost.** None.
