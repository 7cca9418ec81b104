# A leader whose disk failed its syncs led for ever

**How it showed.** The leader's disk took writes into its cache, and failed every sync, as a thin volume does when it runs out. Every job that printed hung.

**Found by.** An independent tester.

**Cause.** The trial by which a leader decides to give way never synced. The probe for a hung disk did, but its outcome was thrown away.

**Fix.** The trial also fails while the last probe has failed. So such a leader gives way, and such a follower does not count as one that could take over.

**Test.** `tests/cases/control/leader-cannot-sync.py`.

**Cost.** None is known. It was not measured.
