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
