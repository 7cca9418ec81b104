# On a full disk the reserve can be too small for an etcd member to join again

**How it showed.** An etcd member was restarted on a disk with 128 MiB free, which is what small jobs leave of the reserve. With a database of 24 MiB it joined again. With one of 81 MiB it ran out of room again and again. On a disk of 400 MiB, whose reserve is 50 MiB, it failed with any catalog.

**Found by.** An independent tester.

**Cause.** A member that restarts joins as a new one, and kept its former data until it voted. So it needed room for a second database and for log files of 61 MiB.

**Fix.** It deletes its former spare log file. If the disk is still short, and a majority of the members has committed a write without it, it gives up the former data and keeps only the position of its log. That position still counts towards the disks that a rebuild needs, but nothing is rebuilt from it. A reserve that grows with the catalog would not help if the disk filled first.

**Test.** `tests/cases/control/reserve-is-too-small-for-etcd.py`.

**Cost.** On a full disk there is no third copy of the catalog while the member joins. Another writer could still take the room in the moment before etcd does.
