# aws-lc in place of ring

**Problem.** AES was 14% of a cold move's CPU, and 20% of a 1 MiB round trip. `ring` had been chosen because it builds with gcc alone.

**Measured.** Sealing with AES-128-GCM on one core of an AMD EPYC, three times each, in turn, in GB/s:

| library | 64 B | 16 KiB, a TLS record | 64 KiB, a direct link's frame |
|---|---|---|---|
| ring 0.17 | 0.78 to 0.79 | 5.9 to 6.0 | 6.0 to 6.1 |
| aws-lc-rs 1.20 | 0.52 to 0.53 | 11.2 to 11.4 | 12.3 to 12.6 |

**Decision.** aws-lc does TLS, certificates and direct links, and `ring` is no longer in the binary. The belief that it needs CMake
was out of date: it builds on a machine that has only gcc.

**Costs.** A small frame takes 40 ns longer, in a round trip of 25 µs. A first build takes about 100 s more of CPU.

**A trap.** As it comes, aws-lc seeds its generator from the CPU's jitter, and a process's first random number took 43 ms. Every run of
the command line would pay that. `.cargo/config.toml` builds it without, so it takes its seed from the kernel, as `ring` did.
