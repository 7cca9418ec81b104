# Chance failures of the cases that are new in 0.4.0

**Problem.** The suite runs once, on a host that takes 5 to 40% of the CPU, and its newest cases had run only a few times each.
So 60 ordinary ones and 72 that are expected to fail were run under several kinds of trouble, on four cores that builds also used, and were read.
Those that run alone or write gigabytes were left out, and so were those about stopping nodes.

| trouble | runs of ordinary cases | runs of marked cases | failed |
|---|---|---|---|
| 35% of every core taken, in bursts of 10 ms | 60 | 5 | none |
| The same in bursts of 100 ms, with syncs of up to 250 ms | 69 | 67 | `restored-logs-pass-for-memory-taken-unasked`, once |
| Every few seconds one process, or all, frozen for 1 to 2 s | 148 | 48 | none |
| The same, with slow syncs | 30 | 0 | none |
| Each of a case's first 30 commands begun 1 to 3 s late | 59 | 68 | none |

A marked case counts as failed only if it could not tell. The slow syncs did not reach etcd. No fault of the product showed.
The first two cases below were found by reading and a pause at one chosen line, and were mended before most of these runs.

| case | cause | change | does it still find its bug? |
|---|---|---|---|
| `core/first-round-commits-dismissed-holders` | Rank 1 kept silent for 3, 10 or 30 s, each longer try being for a slower set-up. But a sleep of 10 s is noted in the log as it begins, which began the round. So only the first try could work, and a pause of 3 s gave `missed`. | It waits for a message that never comes, which is not noted. It passes with pauses of 3 and 12 s. | Yes, on 0.3.0, with and without the pause. |
| `security/output-passes-storage` | Forty jobs waited for one that slept 4 s and had to be suspended in that time. Otherwise the first filled the storage, and a later one was refused. A pause of 8 s showed it, and so did one run on crowded cores with no pause. | They queue behind a job that never ends, until the limit on threads is raised. It passes with a pause of 10 s. | Yes, 3 runs in 3, on a build that counts neither grants nor unconfirmed output: 2.6 to 2.7 MiB, where the old form gave 2.3 and 2.4. |
| `mail/restored-logs-pass-for-memory-taken-unasked` | It makes 72 million calls and replays them, and had 300 and 240 s for those. On crowded cores the replay ran out of time. In a second such run its worker was seen to compute, and it just passed. | After those times it waits on while the node computes, until that has had the CPU which they stood for. The verdict is the same. | Yes, on 0.3.0. |

**Wrong guesses.**

- That the first case needs rank 2 to answer within its pause of 0.5 s, or must end before a stopped worker is killed. It passes with rank 2 stopped from the start, and with 30 s more, though such a run may not reach the bug.
- That `submission-from-before-an-outage-runs-again` could take the end of an upload for the submission. The client uses one connection until then, and no reply comes during the upload.
- That `crash-counts-void-output-against-the-quota` depends on when its kill lands. It passes with 2, 5 and 7.7 s more.
- That leaving out the count of unconfirmed output would bring the second case's bug back. Grants now cover that, and both forms of the case pass.

**Left as it is.** `fault-is-overtaken-by-a-later-exit` would fail if its dying thread lost its core between two instructions, while another computed for 100 ms. That did not show.
`starved/checkpoints-eat-shares` allows for steal but not for other programs, so it fails if one takes a fifth of its cores.
