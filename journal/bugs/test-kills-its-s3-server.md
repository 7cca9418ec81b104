# A test killed its own S3 server

**How it showed.** A case that stored an object right after starting rclone found the server dead, in 2 of 79 starts on a busy core.

**Found by.** An independent test.

**Cause.** The cases have rclone read its folder again by SIGHUP. It can listen before it handles that signal, which then kills it.

**Fix.** `tests/cases/s3.py` starts it with SIGHUP ignored, and rclone still installs its handler. A signal that comes sooner is lost, when nothing is cached yet. The harness's server is sent no SIGHUP, and no Rust test starts one.

**Test.** None of its own, since it is a race inside rclone. Started in this way, it died in none of 208 starts.

**Cost.** None.
