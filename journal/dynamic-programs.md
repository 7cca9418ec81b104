# Dynamic programs

## The problem

Tidewater ran only static PIEs, and none of the 887 programs in a Debian `/usr/bin` is one. An independent audit, trying it as a
new user would, had bwa, minimap2, samtools and every script refused.

## The choices

| question | chosen | rejected |
|---|---|---|
| Who loads libraries? | The program's own loader, so `dlopen`, symbol versions and thread-locals need nothing from us. | A loader in the worker would have to match each C library's private interface. |
| Whose libraries? | The user's, at their own paths, so `$ORIGIN` and `ld.so.cache` hold. | A node's may differ from the next node's, and a thread points into them. |
| How are they found? | `ldd`, which is the distribution's own search. | The program's `PT_INTERP` would run any file on the user's machine. A search of our own would drift from glibc's. |
| How do they travel? | As inputs with reserved names, and a manifest. Uploads, copies, checksums and the catalog are unchanged. | One archive would send libc again with every program. |
| How does a thread start? | By `execve`, as its first step. Scripts and later calls use the same code, and it can wait for memory. | Loading at birth would be a second loader, which could not block. |
| Where is the code? | In *windows* onto the worker's cache of checked blocks. | In a prototype, copying took samtools 15 ms and 5.6 MiB a thread, against 3.3 ms and 257 KiB. |
| And without userfaultfd? | Each worker copies a library into its cache for good, and threads map that. | A copy for each thread would be scanned, moved and uncharged there, while the record must be the same on every node. |

Every readable window is executable, and RELRO is ignored as it is for static programs, so a library takes two mappings and not five.
A window is never writable, since a scan skips mappings that it does not track. `mprotect` turns one into a charged copy first.

## What failed

**Zeros in a library.** The first version mapped a window in place and then registered it, as a landing does with the program's code.
But the node may be pre-copying pages that the thread has just freed at those addresses. A read between the two calls makes the kernel
fill the cache's hole with zeros, for every thread of the worker. This was found by reading the cache's invariant. Four runs with real
moves and checkpoints never hit it, but with a reader that kept to one address, three of three lost a page.

- Mapping it `PROT_NONE` first would not help, since `/proc/PID/mem` reads through that.
- A handshake would make the worker wait for each of the node's reads.
- So the window is mapped and registered elsewhere, and moved in by `mremap`. The kernel keeps the registration only if someone reads
  an event about the move, so such a worker has one more kernel thread, which does only that.

**Mappings grow after birth.** The node judged a worker by the mappings that its threads had, and in the prototype 3,000 samtools threads
failed their job. Now the manifest counts the libraries, and a thread counts for them from its birth. One that outgrows a full worker by
`dlopen` is handed back, and restored once there is room. 819 threads of 100 libraries finish on two nodes that hold 596, either way.
Threads that all need one another still need enough nodes.

## The figures

They are from a busy 32-core virtual machine, with two nodes.

| median of 20, with its files cached | `run`, until it returns | native |
|---|---|---|
| a static program | 27 ms | 2 ms |
| `true` | 39 ms | 2 ms |
| `samtools --version-only` | 57 ms | 3 ms |

| a static program, median of 15 | before | after |
|---|---|---|
| `write`; `open` and `close`; `mmap`, `mprotect` and `munmap` | 2.7, 6.1, 18.5 µs | 2.6, 6.1, 18.7 µs |
| `run` of 1 thread, and of 500 | 30, 263 ms | 29, 267 ms |

**`bwa mem` misses the aim of 1.05 times its native CPU time.** With the nodes' own time, the medians of four series of 5 to 20 runs
were 1.08, 1.19, 1.17 and 1.24 times native. The first had runs of 8 s and the others of 2 to 3 s, and only the first two had cores
of their own. Native runs alone varied by up to 40%. In a profile, 6% of the samples lay outside bwa and its libraries. How much of
the cost is due to dynamic linking is not known, since no static bwa was measured.

## What is left

- The loader reads the time-stamp counter, so it is always [logged](time-stamp-counter.md) for such threads, which slows their messages.
- Every start hashes the whole image and asks `ldd` about all its code. That takes seconds for a conda environment.
