# A 32-bit call ended a job early, with status 0

**How it showed.** `umask` by `int 0x80` is number 60, which in the 64-bit table is `exit`. An independent audit found it.

**Cause.** The kernel traps calls of both conventions, and the worker did not look at `si_arch`.

**Fix.** Such a call is read with its own numbers and registers. Common ones that take no address are answered, and the rest fail with `ENOSYS` and a notice. No address of a thread's fits in 32 bits.

**Test.** `a_32_bit_call_is_not_taken_for_the_64_bit_one_of_its_number`.
