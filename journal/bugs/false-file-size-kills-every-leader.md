# One false file size exhausted every controller in turn

**How it showed.** A worker that had been taken over delivered a hole of 2^62 bytes, with `--output`. Each of three leaders passed 1.5 GiB within seconds.

**Found by.** An independent tester of the guards between tenants, at 8d25f939.

**Cause.** Only the worker held a file to 1 TiB. A hole costs no storage, and the publisher lists a whole part, which grows with the file. The duty to publish is on record.

**Fix.** The controller checks a file's size before it publishes or serves it, so a record that is already stored is refused too. Publishing then fails the job. Without `--output` the job keeps its own status, and `fetch` fails.

**Test.** `tests/cases/tenants/false-file-size-kills-every-leader.py`.

**Cost.** None.
