# `--input ../proc` listed the job's processes

**How it showed.** A glob in that folder found `cpuinfo`, and none of the user's files.

**Found by.** An independent tester of the clients.

**Cause.** The job's folder is `/job`, so `../proc` is `/proc`, whose own listing came first.

**Fix.** An input folder there is listed instead.

**Test.** `tests/cases/clients/input-named-proc-lists-processes.py`.

**Cost.** `ps` finds no process in such a job. `../bin` and its like are still listed together with the image, and `tests/cases/clients/input-from-above-mixes-with-the-image.py` is expected to fail. Only a deeper folder for the job would end that, but `/job` is documented.
