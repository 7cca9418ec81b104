# The mail of joined children came one message for each round trip

**How it showed.** A parent joined 32 children that had each sent it 30,000 small values, and then read them. That took over 35 s, where it had taken 4.

**Found by.** An independent tester.

**Cause.** [An earlier fix](crash-reorders-a-channel.md) made a receive from anyone take joined children's mail in the order of the joins. The inbox still gave its room to all senders in turn, so it filled with mail
that could not be taken yet. The stream that was due then brought only the one message that the thread waited for.

**Fix.** Once the thread has waited for that stream, only the stream's own bound applies to it.

**Test.** `promised_mail_does_not_take_a_round_trip_for_each_message_though_the_inbox_is_full` in `protocol::thread_io`, on simulated time. On real processes the job above now takes 4 s.

**Cost.** An inbox may hold 4 MiB more for each port on which its thread has waited for a joined child's mail.
