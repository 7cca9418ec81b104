# A pair of sockets hid or dropped its bytes

**How it showed.** `FIONREAD` gave 0, `SHUT_RD` dropped what was queued, and an edge-triggered epoll missed a reply. A child that sent 90 kB before it was joined hung.

**Found by.** An independent tester of ordinary programs.

**Cause.** A socket gave up its pipe at a shutdown, with that pipe's bytes and count of edges. Each pipe held 64 KiB.

**Fix.** `SHUT_RD` stops the peer's writing instead, and a socket keeps its count of edges. A close with unread bytes gives the peer `ECONNRESET`. A pipe of a pair grows to 256 KiB when it must.

**Test.** `tests/cases/programs/socket-pair-hides-its-bytes.py`, `tests/cases/programs/socket-pair-holds-a-third-of-linuxs.py`, `tests/cases/programs/calls-answer-as-on-linux.py`.

**Cost.** A pair that fills is charged up to 384 KiB more.
