# A lone static program missed the files beside it

**How it showed.** `run tool/solve` read the working folder's `settings` by `dirname(argv[0])`, and found none by `/proc/self/exe`. The job succeeded.

**Found by.** An independent test.

**Cause.** Only a manifest said where a program lies, and a lone static program has none. So its `argv[0]` was its base name, and the link led to itself.

**Fix.** The view says where it lies, and gives the `argv[0]` that a manifest would. The folders on the way are listed, and the job's program stands for the file there. Otherwise a detached job would have failed as it opened or executed the path that it is now told, as Rust does for a backtrace. Jobs of V1 to V3 have no view, and keep their answers.

**Test.** `tests/cases/clients/static-program-misses-the-file-beside-it.py` and `tests/cases/clients/static-program-opens-its-own-file.py`.

**Cost.** The listings of those folders. A program whose path is not UTF-8 is still told none, and nor is one that the client library submits with no workspace.
