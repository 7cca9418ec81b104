# An ended job's unfinished lines were joined

**How it showed.** Three ranks each printed `12` with no newline, and the output was `121212`.

**Found by.** Its authors, by reading.

**Cause.** At the end, the client wrote all that it had held back, with nothing between.

**Fix.** A newline parts one thread's unfinished line from the next thread's. The last gets none, so a lone thread's bytes are unchanged.

**Test.** `tests/cases/clients/unfinished-lines-are-joined.py`.

**Cost.** The merged output has bytes that no thread wrote.
