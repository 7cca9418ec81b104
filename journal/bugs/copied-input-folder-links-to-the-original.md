# A copy of an input folder linked back to the original

**How it showed.** After `cp -a ../template case`, `case/sub/params` read the template's value.

**Found by.** An independent tester of the clients.

**Cause.** Under an input's second name, every target with `..` was made absolute.

**Fix.** Only a link that climbs out of its input is.

**Test.** `tests/cases/clients/copied-input-folder-links-to-the-original.py`.

**Cost.** None.
