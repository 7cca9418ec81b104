# One queue for the test suite

**The problem.** `cargo xtask test` took 50 minutes on 32 cores. Its steps ran in series, and most only wait. Nothing kept other checkouts off the cores of a test that judges shares.

## What the steps use

All of this was measured on 16 cores with a load average of 90 to 170, so the times are too long. The CPU times should hold.

| steps | time, added up | CPU |
|---|---|---|
| 319 cases | 10,400 s | 2,500 s |
| the audit's 58 cases that do not judge shares | 4,600 s | 3,800 s |
| the build of the tests, with its dependencies built | 490 s | 1,600 s |
| the release build, likewise | 244 s | 830 s |

A case uses a quarter of a core, where the old runner set three aside. Few use over 2 GiB, and one uses 29. The disk is scarcer than memory:
each of the audit's storms writes 4 to 5 GiB in a minute, and `restore_with_no_room` over 20 GiB.

**A wrong measure.** `write_bytes` in `/proc/PID/io` gave 5 to 18 times `wchar` for nodes that sync small records, probably because it counts all of each large page that was touched.
`wchar` includes sockets. The runner takes the lesser.

## The options

| question | chosen | rejected, without being built |
|---|---|---|
| Where do ordinary steps run? | On all the cores that are not kept for exclusive steps, under shared locks. | Cores of their own: a case needs several for a second and then none. Moving running steps as exclusive ones come and go: nodes read their affinity, and some cases set their own. |
| Do tests start while others still build? | No. | Builds take every core, and the tests have time limits. |
| How is the disk shared? | Writers go first, and the heaviest in turn. Fault campaigns wait until they are done. | Scratch folders in memory: syncs would cost nothing, which changes what the tests test. |
| What runs the tests in Rust? | Their own binaries, a module at a time. | nextest has a queue of its own, which knows nothing of the cases, the audit or the locks. |
| Do the cases that call cargo share a folder? | No. Each build is about 20 s of CPU. | They would queue for its lock inside their time limits. |

**Which cores are kept.** At first half were kept for as long as any exclusive step waited. Played on 32 cores with the saved times, the queue took 1,181 s, since
16 cores stood idle while the campaigns waited for the disk. Keeping only what can soon be used gave 1,063 s. The same play, which is now a test, found that the first rule never ended
on a small machine: a step that waited for a quiet disk kept every core from the writers.

**Crowding fails tests.** Under that load the audit's `big_mail` and `hot_heap` passed their limit of 90 s for a job. The other 56 and all the cases held.
So each step declares a quarter more than it used, and at least half a core.
Those two have cores to themselves: on idle ones `hot_heap` takes 57 s and 2.3 cores, where the crowded run had shown 0.4.
