# On NFS, a renamed folder was still used under its old name

**How it showed.** After `mv out kept` on another machine, the next job replaced `kept/result`. A job also read an input folder that had been renamed away. Both were shown on a model of Linux's NFS client, and not on real NFS.

**Found by.** An independent tester of the stores.

**Cause.** A client keeps a name until its folder is opened, and nodes opened the folders on a path only if it seemed absent.

**Fix.** They always do so before they list, read, prepare a folder or choose a file's name.

**Test.** In `tests/cases/connectors`: `rerun-publishes-in-a-renamed-folder.py`, `job-reads-an-input-that-was-renamed-away.py`.

**Cost.** One more call to the server for each folder on the path, with each range that is read and each file that is published.
