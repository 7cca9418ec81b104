# Jobs' accounts

## The problem

Nodes counted CPU time only by tenant, and the leader kept a minute of it. Nobody could say what a job had cost.

## Counting

| option | verdict |
|---|---|
| Increments in each heartbeat | A lost reply or a new leader counts one twice, or never. |
| Totals that a new leader sums afresh, as for progress | It loses all that a dead node had counted. |
| **Totals for each session, saved every 5 s** | Taking the larger is safe to repeat. |

A trivial task ends between two heartbeats. So the sync that reports an exit, or lets go of a job, carries the totals too.

## Usage

Summing jobs' records would forget what `rm` removes, and could not cut a long job at the start of a period. Hourly buckets cannot answer `--since 1m`, and
grow for ever. So each tenant has a running total, saved by the second and thinned so that gaps stay under a sixty-fourth of their age. Its test keeps
20,000 hours in under 700 records.
