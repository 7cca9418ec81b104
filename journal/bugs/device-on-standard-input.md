# A device on standard input read as empty

**How it showed.** `tidewater run ./program < /dev/urandom` gave the program no bytes, and exited 0.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** `run` took every character device for a terminal.

**Fix.** Only a terminal and `/dev/null` are empty. Standard input is uploaded whole, and another device may never end, so it is not sent, and a rank that reads it fails with advice.

**Test.** `tests/cases/promises/stdin-device-is-empty.py`.

**Cost.** None.
