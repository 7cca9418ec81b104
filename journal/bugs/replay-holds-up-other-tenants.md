# Another tenant's replay could keep a request for memory waiting for ever

**How it showed.** It was found by reading. In a cluster whose memory was full, an allocation or a new job was neither granted nor refused for as long as another tenant's worker said that it was replaying.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A request waits if it would fit once peaks have been given back, or once lost threads have been restored. Both rest on a worker's word, and neither had a deadline.

**Fix.** A request waits for *other* tenants' peaks and lost threads for five minutes, as it does for a node that is down (`ledger::waits`). It is then judged as if they were using that memory, which they have the quota to do.
The time is counted for the request and not for the replay, so a row of short replays gains nothing. A tenant's own replays are still waited for without limit, since they decide whether a request within its quota fits.

**Test.** `another_tenants_replay_keeps_a_request_waiting_only_for_a_while` and `so_does_another_tenants_thread_that_is_never_restored`.

**Cost.** In a full cluster, a request that an honest replay of over five minutes crowds out is now refused. A new leader counts the five minutes afresh. No format changed.
