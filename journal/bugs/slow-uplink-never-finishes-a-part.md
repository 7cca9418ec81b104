# A slow uplink never finished a part

**How it showed.** Over 4 Mbit/s, the 16 parts of a result were all given up after 188 s, though each was moving, and began again together.

**Found by.** An independent test.

**Cause.** A request had a fixed time, as if it had 64 KiB/s to itself.

**Fix.** The body is handed over in pieces, and the time counts from the last that was taken. Megabytes can then still lie in the socket's buffer, so the time also grows by as long as the body has been moving.

**Test.** `tests/cases/connectors/slow-uplink-never-finishes-a-part.py`, and `a_request_that_has_stopped_is_given_up`.

**Cost.** A server that falls silent after a slow body is given up later. The leader still gives a call 15 minutes, which 16 parts pass below about 1.2 Mbit/s. And a small body is in the buffer at once, so many of those still time out together, as `slow-uplink-gives-up-small-files.py` shows. Both are known issues.
