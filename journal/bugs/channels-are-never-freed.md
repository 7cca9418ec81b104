# The SDK never freed a channel, or what was left in it

**How it showed.** A program that made a channel for each reply filled its worker with streams. Values that were unread when a `Receiver` was dropped were kept until the
thread's next send blocked for ever. A `Sender` inside such a value, or inside the result of a child that nobody joined, kept its own channel connected, so its receiver hung.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Every channel took a new port, and dropping a receiver did nothing to the mail on it. Results of detached children were thrown away without being decoded.

**Fix.** A dropped receiver decodes and drops what has arrived, and its port is used again once every sender's weight is back. Until then the port is a *leftover*, as a
detached child is. Making a channel and spawning each clear two leftovers. A wait for a channel or a child clears some after 100 ms, and all of them whenever the job stands still.

**Test.** `tests/cases/mpi/channels-are-never-freed.py`.

**Cost.** `channel::<T>` now needs `T: DeserializeOwned`, as receiving always did. Dropping a connected receiver is logged, and so is `join` while there are leftovers.

**A bug that the fix brought.** A wait with leftovers has a timeout, so a message that no node had room for made it hang, where it should have failed the job. Such a wait now counts as
one for ever. `a_receive_that_times_out_only_at_a_stall_still_needs_room_for_its_message` shows that.
