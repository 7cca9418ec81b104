# A folder that was moved to another volume stopped all publishing there

**How it showed.** The job waited for ever for the old file system, and its rerun for the first one's upload.

**Found by.** An independent tester of the connectors.

**Cause.** A job's file system was fixed once, and an open upload held its name on any other too.

**Fix.** When no node has the old one, the folder is proved to be shared anew, if it cannot be a bare mount point: it exists though it lay inside the mount, or something is mounted there again. An upload holds a name only on its own file system.

**Test.** `tests/cases/connectors/larger-volume-stops-publishing-for-a-week.py`.

**Cost.** The job publishes all its files again.
