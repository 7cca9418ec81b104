# No timer gives up a file

## The problem

Two timers of 20 s stood for proof that a replay could not finish. One gave up on mail from a sender that was itself replaying, and lost a file of 64 MiB when that took 45 s.
The other gave up on a job whose store had failed, and lost the same file though the input came back after 30 s. Each had already gained exceptions for slow checkpoints and recoveries.

## Options

| option | verdict |
|---|---|
| Longer timers | Any length loses a 40-hour replay. |
| Give up when the mail or the input provably cannot come | Not built. A missing input can be put back, and credentials mended. For mail, the directory would need to know which message each replay lacks, and who could still make it. |
| **Wait, say why, and let a person hurry the job** | Chosen. Both timers go, with the event `Abort` and the test of whether a checkpoint was on its way. |

## The cost

Some jobs that failed by themselves after 20 s now wait until they are cancelled twice, and keep their quota meanwhile. It takes a job with files, and one of these:

- a crash, and a replay that needs an input which has changed for good;
- a call whose path lies in a mapping of such an input;
- a crash during a delivery that no checkpoint could hold, and a replay that needs a child's exit, or mail from a sender that has moved since its stop.

A job whose input changes without a crash still fails at once, since its threads are checkpointed where they wait.

## Tests

`promises/slow-senders-replay-is-given-up.py` and `promises/replay-outlasts-a-failed-store.py`. Both lose their file under 0.3.0.
