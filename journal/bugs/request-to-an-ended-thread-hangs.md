# A `Sender` inside a request to a thread that had ended was never dropped

**How it showed.** A request held a `Sender` for its answer, and went to a server that had returned but was not [joined](request-to-a-joined-child-hangs.md). The wait for the answer never ended, where std gives `RecvError`.

**Found by.** An independent tester.

**Cause.** The runtime throws away mail for a thread that has ended, so that sender's weight never came back to its channel.

**Fix.** The channel's receiver keeps the account (`sdk::loans`). It is told when one of its senders is put in a value for another thread, and again when that thread decodes it. While it waits in vain it asks whether
that thread has ended (`sdk::watches`), and then takes back the weight of what was never decoded.

**Test.** `tests/cases/mpi/request-to-an-ended-thread-hangs.py`, and `forwarded-requests-outlive-a-server.py`, in which the requests come from third threads and a node crashes.

**Cost.** A sender inside a channel's value costs two more small messages, of which one stays in its thread if that also has the receiver. The end is noticed when the job next stands still, or else within two minutes.
A type whose `Serialize` hides a sender in bytes of its own must have them decoded by the thread to which they are sent. Programs must be built again to get the fix. Nothing was measured.
