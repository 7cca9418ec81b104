# Ending turns after many calls broke programs whose pthreads receive mail

**How it showed.** [That fix](timer-pthread-never-runs.md) caused two bugs, which a review found before it was released.

- Two OS threads received from one port. `tidewater::recv` could return an empty message in place of a real one, and `tw_port_recv_alloc` a wrong length. Either could wait for ever.
- Each rank started a pthread that waited for a message, and then made some hundreds of calls before it sent its own. The job hung, or the receive timed out.

It had also left a case open: a pthread whose only calls were Tidewater's own, such as `tw_progress` or `MPI_Iprobe`, still kept its turn for ever.

**Found by.** A review of an earlier fix.

**Cause.** A long message is received in two calls, with an allocation between them. The turn could now end there, and the second call took for granted that the same message was still next.
A receive that waits holds up all pthreads, and the receiver now got a turn before the sender had finished its own.

**Fix.** The second call asks the same question as the first, and is repeated until it has taken a message. No receive waits while another pthread's turn has been cut short (`linux::receiving`). It looks, which is logged,
and if nothing has come it gives way and is made again. Its timeout runs meanwhile. Calls at the gate count towards the end of a turn as system calls do.

**Test.** `tests/cases/programs/pthreads-and-mail.py`.

**Cost.** The record has two more fields for each pthread. A long message from anyone, or with a timeout, takes a second entry in the log. A receive beside a busy pthread takes one or two in each turn.
