# Plugins passed for absent

**How it showed.** `entry_points` listed nothing in a job, which succeeded with another answer.

**Found by.** An independent tester of the clients.

**Cause.** The metadata of packages that were not imported was neither shipped nor withheld.

**Fix.** A source that names a group brings its plugins. Every package's `METADATA` and `entry_points.txt` go with a job that could read them, so a plugin of a computed group fails the job by name.

**Test.** `tests/cases/clients/plugins-by-entry-point-pass-for-absent.py`.

**Cost.** Two small files for each installed package, and one more search of each source.
