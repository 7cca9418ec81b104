# Tenants' data was readable by every user of the machine

**How it showed.** Under a umask of 022, any user could read uploads, output and the embedded catalog, and the copy that `run` makes of its standard input.

**Cause.** Folders were made with the default mode.

**Fix.** Controllers and nodes make their folders with mode 700, and so does `run`. They also close those that exist already: a controller's
or an etcd member's `--dir`, and the folders in a node's. The help for `dashboard` no longer suggests putting the token on a command line.

**Test.** `tests/cases/security/files-readable-by-all.py`.

**Cost.** A member that does not own such a folder, and so cannot close it, does not start.
