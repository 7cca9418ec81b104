# A loop that started many short pthreads was refused

**How it showed.** A program started a detached pthread for each of 5,000 short tasks. Natively each ends at once. On Tidewater all but 1,023 failed with `EAGAIN`.

**Found by.** A later independent audit.

**Cause.** Starting a pthread does not end the turn, so none of them had run when the limit was reached.

**Fix.** At the limit the caller gives the others one turn, and then makes its call again. It does not do so sooner, since a new pthread may spin until its creator sets a flag.

At first that failed if several pthreads started others, since one could fill the room that another had waited for. Now room is kept for those that wait, and if another
waiter takes the last of it, they wait again.

**Test.** `tests/cases/programs/many-short-pthreads.py`.

**Cost.** The record has one more flag for each pthread. Up to 1,024 stacks are still charged meanwhile, which is 16 GiB unless the program asks for smaller ones.
