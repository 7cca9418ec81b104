# Starts, clocks and acks

All figures are from a crowded virtual machine, so trust the ratios.

## A start

A job of 8,000 ranks that return at once, on two nodes. CPU for each thread, in µs:

| | worker | node | controller | the job took |
|---|---|---|---|---|
| 7a560f1 | 650 to 690 | 130 | 70 to 100 | 3.8 to 4.4 s |
| with the template | 280 to 310 | 70 | 60 | 1.7 s |

Over half of the worker's time was glibc's 44 CPUIDs. Each leaves the virtual machine, faults and raises a signal, which takes 9 µs.

| option | verdict |
|---|---|
| Let the first CPUIDs run natively | glibc would keep the core's number and the RDRAND bit, and it cannot work for a job whose machines differ. |
| Patch them | The instruction has two bytes, and a jump needs five. |
| Interpret that part of glibc | It needs an emulator. |
| Copy a thread that has reached `main` | By then it holds its rank and its random numbers. |
| **Repeat the changes between the first CPUID and the last** | Chosen. |

Words are compared in halves, since the stack holds pointers of which one half was overwritten. The first thread in a worker counts the traps, and the next two or three are samples.
Dynamically linked programs gain nothing, and nor do those with over 1 MiB of data. What is left is page faults (a quarter) and mapping and unmapping (a quarter).

## The clock

A system call raises a signal, so a reading took 2.27 µs. With a vDSO that calls the gate it takes 0.40. The vDSO has no name, so that no library tries to open it.
The runner's round after each call was half of the rest, so plain readings now skip it. In a later and more crowded run, the best of three were 3.87 µs for 7a560f1, 0.76 with the vDSO, and 0.24 with both.

## The runtime's own CPU

`perf` on a quarter of `spike` with threads of half the size, whose `overhead` was 0.131:

| part | of the overhead | what |
|---|---|---|
| the nodes' blocking threads | 38% | checkpoints, and the syncs of logs |
| the workers' control threads | 31% | nearly half is the bystander's messages |
| the nodes' session threads | 21% | wake-ups; no function of ours has 2% of it |
| pacing and moves | 10% | |

A wake-up costs about 45 µs here, so their number is what counts. A message on a stream of 50 a second woke control threads 3.9 times: for itself, for its ack's timer, for the ack, and for stale timers.
A stream that has lasted and has little outstanding now waits 80 ms for its ack, and not 10. That leaves 2.8 wake-ups, and 125 to 138 µs of control threads for each message, from 177 to 196.
The price is that the last message of such a stream, if it is lost and its receiver has not moved, is sent again after 150 ms, and not 50.

Not tried: letting the first runner sleep on the links itself, which would save one more wake-up for each message.
