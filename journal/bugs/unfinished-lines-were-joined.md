# `logs` and the dashboard showed lines that no rank had printed

**How it showed.** Four ranks printed through stdio's buffer. `logs` of the running job ended with a number made of all their unfinished lines. The dashboard had lines with one rank's label and another's digits.

**Found by.** An independent tester of the clients.

**Cause.** `logs` wrote out what it had held back whenever it stopped reading, even if the job went on. The dashboard joined records without regard to their authors.

**Fix.** `logs` writes unfinished lines only once the job has ended. The dashboard keeps each thread's apart, and shows them last, each on a line of its own.

**Test.** In `tests/cases/clients`: `logs-joins-unfinished-lines.py` and `dashboard-splices-ranks-lines.py`.

**Cost.** None. When a job ends, its unfinished lines still follow one another with nothing between them, since output gains no bytes.
