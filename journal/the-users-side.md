# The user's side: a client that repeats, and a local cluster that cannot leak

## A 40-hour `run` must outlive its controller

A stream of output over one long connection dies with the controller, and the client then cannot tell what
it has missed. So there are no streams. Every request is short and safe to repeat, and one loop in the
client repeats it at each controller in turn. Three things had to be made repeatable for that:

- A submission carries a key that the client draws, so a lost reply cannot make two jobs.
- Output is read in pages by an offset that survives a failover. Pages are binary, because output is any
  bytes, and JSON would mean base64.
- A move names where threads should *be*, and a drain is asked again until none is left.

How long to keep trying has no one right answer. A typo in an address should fail soon, and an outage
under a long job should not end `run` at all. A command gets 15 s to make contact, and once it has found its
job, 10 minutes for each outage. Giving up never cancels the job.

The client checks a controller's certificate for one fixed name, and connects wherever the config says.
Certificates for each host name were the alternative; they break under every tunnel and change of address.

## No process left behind

Tests, benchmarks and `dev` all start clusters, and all can be killed without warning, so cleaning up in a
destructor is not enough. Children get `PR_SET_PDEATHSIG`. The trap is that the kernel sends it when the
parent *thread* ends, and a fault injector restarts nodes from short-lived threads. So one thread that never
ends starts every child.

A controller's ports must be the same after a restart, or a waiting client loses it. Port 0 gives a port from
the range that outgoing connections use, where one could take it while the controller is down. They are drawn
from below that range, saved, and guarded against other local clusters by an abstract socket named after each.

`dev` waits 8 s before it restarts a dead node. At once would be kinder, but then nobody could watch a lease
run out and threads recover elsewhere, which is half the reason to kill one.

## Forcing 10,000 moves without racing the program

A program with fixed work may end before the moves do, and one that runs until told has no native output to
compare. So the test runs a fixed job again and again, moving its ranks until it ends, and adds up the moves
that the directory recorded. It also checks that no thread was restored, since a lost thread that ran again
would print the right answer too. It took 46 s, in a debug build on a shared machine at a load of 40.

One wrong guess: three hand moves of eight spinning threads seemed to take 7.8 s, and we went looking in the
move path. Timed alone, each took 18 to 58 ms. The test had spent its time before its first move, on a machine
at a load of 56, where it also queued behind other tests for the compiler.

## The operator's path, on separate machines

Four virtual machines of two cores, with a fifth as the operator's computer. The units in `deploy/` ran as the user
`tidewater` under systemd 252. It was process 1 of a namespace, not of the machine, so starting at boot was not tried.

Reading the old page as a newcomer found what was missing before any command ran:

- A head that is also a node had one path for two sets of credentials, and `certs node head-1` silently replaced the
  controller's. That is now refused.
- There was no unit for etcd, nothing made the user, and three controllers had no backup at all.
- **A thread's record had no version.** After an upgrade, postcard would have read an old checkpoint's registers and
  files as whatever the new types were. It has one now, and `--version` lists all four formats.

Then, under a four-rank MPI solver and eight counters:

| step | seen |
|---|---|
| new binary; each controller restarted; each node drained and restarted | drains of 0.13 to 0.27 s; every epoch explained by moves; none restored |
| each head stopped, copied and started, in turn | 1.0 to 1.5 s each, and its vote back within 6 s more; none restored |
| a head killed with five threads on it, wiped, and set up again | five restored; 8,072 lines with no slip; the solver's answer was Open MPI's |
| everything wiped, and the three archives unpacked | tenants, a token and old output were back; etcd was whole in 9 s |

The three archives were ten seconds apart and each had a different membership. That needed no new code: to
the members it is three old disks, and they rebuild from the best log. A `backup` command that dumps the catalog
was the other way. It would need no stop, but it would leave out the output, so it was not built. One controller's
backup and restore were tried in the same way.

After the rolling restart, three of the solver's ranks shared one node for 90 s while two nodes were empty.

## The dashboard on 1,000 real nodes

`dev --nodes 1000` on one machine of 8 cores, with 14 tenants and 2,744 busy threads. An overview was 245 to 285 KB and took
10 to 17 ms. Its saved replies were then shown in Chromium. Tiles are 19 pixels wide; two dead nodes and a drained one stand
out, and 142 nodes' worth of orders fold into one row that says why. One fault showed that made-up data had hidden: a node that threads have just left
is empty, so its dark mark was dark on dark. It has an outline now.
