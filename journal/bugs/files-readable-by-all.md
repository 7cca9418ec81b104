# Tenants' data was readable by every user of the machine

**How it showed.** Under a umask of 022, any user could read uploads, output and the embedded catalog, and the copy that `run` makes of its standard input.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Folders were made with the default mode.

**Fix.** Controllers and nodes make their folders with mode 700, and so does `run`. They also close what exists already inside their `--dir`:
its folders, and a single controller's catalog. etcd closes its own files. A `--dir` that exists keeps its mode. For a while it was closed too, so that
a controller that root started with `--dir /tmp` locked every other user out of that. The help for `dashboard` no longer suggests putting the token on a command line.

**Test.** `tests/cases/security/files-readable-by-all.py`.

**Cost.** A member that does not own such a folder or catalog, and so cannot close it, does not start.
