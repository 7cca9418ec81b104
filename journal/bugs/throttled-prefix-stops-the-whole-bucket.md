# One throttled prefix held up the whole bucket

**How it showed.** A job that published one line under another prefix never ended.

**Found by.** An independent tester of the connectors.

**Cause.** Parts kept their turns through every retry.

**Fix.** A part takes a turn for each attempt. Those that wait may hold 64 MiB of the leader's memory, and past that their files begin again.

**Test.** `tests/cases/connectors/throttled-prefix-stops-the-whole-bucket.py`.

**Cost.** That memory, for each tenant and store in trouble.
