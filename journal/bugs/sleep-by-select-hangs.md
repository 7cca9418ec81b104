# A pthread that slept with `select` or `poll` hung its rank

**How it showed.** A helper polled a flag between sleeps of 10 ms, and the main thread never ran again.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Only `nanosleep` and its kin ended a fibre's turn.

**Fix.** The one function that every sleep goes through now ends the turn. `times` and `getrusage` count as readings of the clock too.

**Test.** `tests/cases/programs/sleep-by-select.py`.

**Cost.** Fibres take their turns in another order, so an old log cannot be replayed, and the record's version was raised.
