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

## Writers run by themselves

**The problem.** Three whole runs in a row had 4, 2 and 2 failures among 1,330 steps, nearly always in different ones. Mending each would not end that, since the tail is long.
Seven of the eight looked like slow syncs, and one was shown to be: a tenant that took 30 checkpoints in 15 s takes 37 if each sync is delayed by up to 100 ms, under 0.3.0 too.
Longest-first order had put the steps with the most deadlines beside a heavy writer and six busy ones.

| option | verdict |
|---|---|
| Mark each step `quiet` as it fails | That was the rule so far, and it finds one step in each run. |
| Scratch folders in memory | Still rejected: syncs would cost nothing, and tmpfs answers differently about mappings and holes. |
| Start steps only while a probe's syncs are quick | Steps that have started go on writing, and runs would not be alike. Dropped on paper. |
| Run a failed step again | It would hide real races, such as two that these runs found. |
| **Three phases: all that slow syncs could fail, four busy writers at a time, and each heavy writer alone** | Chosen. No step's limits, load or seed change. |

At first the writers went first, as they always had. Then nothing was known of most steps for half an hour, so now they go last.
With the saved times the queue takes 54 minutes on 32 cores, where it took 35. Alone, the heavy writers took 743 s in all against 907, and the busy ones 3,675 against 4,615.
Beside them, a probe that synced 4 KiB ten times a second never waited over 0.3 s, while the disk took up to 680 MB/s.

**The result.** Both whole runs since then passed: one in 74 minutes on 16 cores of a crowded machine, and one from a fresh clone in 55 on 32, with the builds.
Two runs cannot show that chance failures are gone, and [some tests were mended](flaky-tests.md) between them.

**A wrong guess** was that the table knew the writers. Nine steps that write over 4 GiB had lines that said nothing of it, or none. One writes 30 GiB in half a minute, and made the probe wait 0.7 s.
They now run with the writers. The shortest cases, which come last and start many clusters at once, still fill the disk for two minutes, with syncs of 7 ms at the median.

**The cost,** beside the time, is that no test runs on a saturated disk by accident any more. That a slow disk under etcd can end a leader's term is avoided here, and not mended.
