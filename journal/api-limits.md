# Limits on the API

A flood of connections now displaces only its own, a tenant's requests are charged for the time that they took, and a tenant's
moves give way to the planner. [SECURITY.md](../SECURITY.md) lists the limits.

## The problem

A review found one lock-out by trying it, and three more holes by reading. Each was then shown by a test in `hostile/api.rs`.

| attack | before |
|---|---|
| 5,000 idle connections, with or without a token | The controller stopped accepting at 4,096, for the administrator too. |
| Eight uploads of one digest at once, under a limit of 32 MiB | 218 MiB were on the disk, since a digest was counted once. |
| A "program" of 400 MiB of zeros | The controller grew to 422 MiB before it looked at the first byte. |
| A borrower that keeps asking for moves | It was still on the owner's machines after 240 s. Each request pinned its job and cancelled the planner's orders. |

Looking for their siblings found more. A job's arguments, up to 256 KiB, stayed in the catalog for 14 days, so 8,000 short jobs would fill
etcd. Each question about a file that did not exist cost memory for half an hour. Asking for a file kept it on the disks even when its
tenant had no room for it. A tenant's listing of jobs or threads ran under the lock that every heartbeat needs, as often as it liked.

## Choices

The options that lost fell on paper.

- **Connections.** A shorter timeout only raises the rate that an attacker needs, and a limit for each address fails where all users
  log in to one machine. So nothing is refused. When the table is full, the party with the most connections loses its oldest.
- **Time, not counts.** A limit of so many requests a second must be set for the dearest request, and a listing costs a thousand times what
  a poll does. Likewise a limit of so many moves a second means nothing while threads differ in size by 10,000 times. So both are charged
  afterwards for the time that they took, against one token bucket. It needs no model of cost, and follows the machine's speed.
- **Wait, do not refuse.** A script that hits a limit gets slower and stays right, and no client needs new code.
- **No pin for tenants.** Refusing only the move of no threads would have left the move of one. Any pin that a tenant can renew holds off a
  handover, so a tenant's move pins nothing. The price is that the planner may undo it a moment later.
- **The catalog** has a limit apart from `--max-storage`, which is sized for disks and is often hundreds of times the whole catalog.

## Measured

A client moved 200 idle threads back and forth between two nodes as fast as it could, in a debug build on a busy machine. The administrator
made 1,180 moves a second. A tenant made 841, 216, 198 and then 100 a second in four windows of ten seconds, as its burst ran out. The limit on the
leader's time has a unit test of its bucket, and has not been measured under a flood.
