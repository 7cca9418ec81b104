# `drain` waited without a word

**How it showed.** In an independent audit, `drain` printed nothing while a thread on the node waited for a holder that was down, and while the node could reach no other.

**Found by.** A later independent audit.

**Cause.** It reported trouble only when the planner had no orders to give.

**Fix.** Its reply now says what is known to hold threads up: a node that cannot be reached, a thread that cannot be restored or saved, or a destination that cannot take the job. The command prints that once no thread
has left for three seconds, and goes on waiting.

**Test.** `tests/cases/promises/drain-says-why-it-waits.py`.

**Cost.** `Drained` has the new field `waiting`.
