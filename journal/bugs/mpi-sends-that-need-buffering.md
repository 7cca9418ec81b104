# MPI programs that count on buffering hung beside a poll, or stood still for minutes

**How it showed.** A rank sent 256 KiB and then a word, and its receiver polled for the word. That is wrong by the standard, but it ran until [MPI had flow control](mpi-sends-are-all-eager.md), and then hung.
Eight ranks that each sent a long message to every other before they received stood still for minutes.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A send went without its receive only if a chase proved a cycle, or if the whole job had stood still for 20 seconds. A rank that polls is neither blocked nor still.
And a standstill let go only one pair of ranks' messages, so the job stood still again for each pair.

**Fix.** A sender says when an offer holds it up. A receiver that then polls in vain, and receives nothing from that sender for three seconds, takes the payload into its heap at
1 MB a second (`engine/overflow.rs`). A right program can look just the same, so this stops at 64 MiB for each rank, and is given up if the memory is refused.

A standstill proves that the program is wrong. Every frame now passes that on, with the length of the message, and a rank that has heard it lets such sends go as soon as they stall.
All times are read from the logged clock, so a replay decides the same.

A receiver that waits for a rank that polls needed [another fix](mpi-send-behind-a-poll.md).

**Test.** `tests/cases/mpi/unsafe-send-beside-a-poll.py` and `all-send-first.py`.

**Cost.** A right program that polls for a long time while messages wait for it may take 64 MiB more for each rank. The frames between ranks changed, but they are private to the library.
