# A preemption left a sender behind a receive

**How it showed.** One pthread computed, took a mutex and sent. A second worked under that mutex, and a third received. The job hung, though it had finished before [long turns were preempted](spin-that-counts.md).

**Found by.** An independent tester.

**Cause.** A receive that waits holds up all fibres, so it only looked while another fibre's last turn had been ended early. But a preemption also delays fibres that meet the locks which it leaves held, and those had no mark.

**Fix.** Once a thread has been preempted, its receives only look whenever any other fibre is ready (`Fibres::is_one_delayed`). That follows from the checkpoint and the log, so a replay does the same.
Turns that are cut short by many calls had the same gap. There, a fibre that begins to wait for others while one is cut short now counts as cut short too, until its next turn.

**Test.** `tests/cases/programs/preemption-strands-a-sender.py` and `cut-turn-strands-a-sender.py`.

**Cost.** The record changed. In a thread that has been preempted, two pthreads that both receive now poll in turn, which uses the core and the log. That was not measured, and was [mended later](two-receivers-hold-a-sender-back.md).
