# On a full disk the reserve can be too small for an etcd member to join again

This bug is open.

**How it showed.** An etcd member was restarted on a disk with 128 MiB free, which is what small jobs leave of the reserve. With a database of 24 MiB it joined again. With one of 81 MiB it ran out of room
again and again, until room was made. On a disk of 400 MiB, whose reserve is 50 MiB, it fails with any catalog. The other two members carry on, and nothing is lost.

**Found by.** An independent tester.

**Cause.** A member that restarts joins as a new one, and keeps its former data until it votes. So it needs room for a second database and for a log file of 61 MiB. The reserve does not depend on the catalog's size.

**Fix.** None has been tried. A reserve that grows with the catalog does not help if the disk filled first. Dropping the former data would always make enough room, but a rebuild may need that data, so that change needs
care. Until then, make room on the disk, or give the member a file system of its own.

**Test.** `tests/cases/control/reserve-is-too-small-for-etcd.py`, which is expected to fail.

**Cost.** None.
