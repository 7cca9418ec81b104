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
