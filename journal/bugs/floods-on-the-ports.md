# Tenants together could keep the leader busy, and strangers could displace other people's handshakes

**How it showed.** By reading. Each tenant could have a tenth of the leader's time, so ten could have all of it. On the members' port, 512 connections from one
stranger closed a member's handshake that was under way. On the API's, so did one connection from each of 2,048 addresses.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** No limit covered all tenants. The members' port dropped the oldest handshake, whoever's it was, and the API did the same when all addresses had one.

**Fix.** All tenants together have half of the leader's time, and take turns at it. On the members' port the address with the most handshakes loses its oldest. On the API's, an address that has shown a
token before comes last among those with equally many.

**Tests.** `tenants_that_are_each_within_their_limit_cannot_together_keep_the_leader_busy`, `a_flood_of_handshakes_displaces_only_its_own` and
`a_flood_from_many_addresses_displaces_no_client_that_has_been_here_before`.

**Cost.** None in ordinary use. Until its handshake ends a newcomer looks like any stranger, so against a flood from hundreds of addresses only a firewall helps it.

**The rate of spawns** was measured and left alone. A tenant spawned and joined 600 children a second, as fast as it could, on three nodes with etcd. Another tenant's job of three
ranks and a checkpoint took 0.24 s and not 0.06, on CPUs that the two shared. A node has one request out at a time, and a tenant's part of that is bounded by its threads.
