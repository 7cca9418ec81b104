# A deep path got an honest worker killed

**How it showed.** A program went 25 folders down, and wrote a file 5,000 bytes from the top. Its node killed the worker as hostile 25 times, and no file was delivered.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Each argument was bounded, but not the path that it made with the current folder.

**Fix.** A whole path of 4,096 bytes or more fails with `ENAMETOOLONG` and a notice. So does a part of over 255 bytes, without the notice, as on Linux.

**Test.** `tests/cases/programs/deep-folders.py`.

**Cost.** None.
