# A rename left a file's time of change

**How it showed.** A script renamed a prepared file over one that it had archived. `tar -g` left it out of the next archive, so the two restored the old contents, with status 0.

**Found by.** An independent tester of programs.

**Cause.** The worker knew one kind of change, which moved the times of modification and of change together. Calls that move only the second moved none.

**Fix.** A second list has those that await only a time of change. Like the first, it is dated at the next call that could show it, since a call that read the clock itself and then had to wait would log it twice.
A program then made 77 calls, natively on a tmpfs and as a job, and printed which times of 15 files each had moved. 33 differed: renames, links, unlinks, `chmod`, `chown`, new symbolic links, hard links to those, writes to a FIFO,
`fallocate` that keeps the size, and `utimensat` that sets nothing. None does now.

A large writable mapping took two unequal times to mean that the program had set one, and then did not date its file. After the fix any `chmod` would have passed for that, so it is now noted outright.

The same calls were then made on the user's own files, and 11 differed. Copying a file up had dated it, even for a write of nothing or a mapping that was never stored to. A call that then had to wait would also have logged
the clock where its replay might not. A hard link to one of the user's symbolic links was a separate link, and `copy_file_range` from one of the user's files failed.

**Wrong guess.** That `truncate` to the same length dates nothing, as on some older kernels. It does on this one, so the case leaves it out.

**Not done.** Reading moves no time of access. That would log a reading of the clock for each file that is read, and `noatime` is a common mount. `statfs` now says so.

**Test.** `tests/cases/programs/calls-date-files-as-on-linux.py` and `rename-leaves-the-change-time.py`.

**Cost.** One more entry in the log for each such call. `chmod` took 2.7 to 3.9 µs, and 2.7 to 3.2 before.
