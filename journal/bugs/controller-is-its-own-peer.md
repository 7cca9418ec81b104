# A controller took itself for one more controller

**How it showed.** With `--advertise` and `--peers` spelling a head's name differently, as the unit in `deploy/` does where host names are fully qualified, a leader with a full disk never gave way. By reading, its disk also counted as two copies.

**Found by.** An independent tester.

**Cause.** A controller left itself out of `--peers` by comparing strings.

**Fix.** It also leaves out any name that resolves to the address on which it listens.

**What is left.** A name that reaches it only through address translation, or that does not resolve as it starts, needed [another fix](translated-address-counts-a-disk-twice.md).

**Test.** `tests/cases/control/controller-is-its-own-peer.py`.

**Cost.** A controller looks its peers' names up as it starts.
