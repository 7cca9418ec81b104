# `checkpoint()` never returned if a coupled rank exited at once

**How it showed.** With `--recovery job`, 255 ranks returned from `main` at once and rank 0 called `checkpoint()`. In about half the runs it waited for ever.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A rank was born by one command and told its job's kind of recovery by the next, and could run to its end in between. It then said that it held no
mail, like a thread that recovers alone. Its node never saved it again, so no cut could commit. Output could slip out ahead of its round in the same way.

**Fix.** `Command::Birth` carries the job's `Progress`, so there is no such moment.

**Test.** `tests/cases/mail/early-exit.py`.

**Cost.** None. The protocol between a node and its workers changed.
