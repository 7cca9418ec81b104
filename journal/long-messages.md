# Long and logged messages

**Problem.** A round trip and an all-reduce of 1 MiB took 2.5 and 2.0 times as long as under Open MPI over TCP. The target is 1.3, and it is missed.

**Profile,** of both workers in the round trip, with aws-lc: the kernel's sending 23% and receiving 12%, AES 11%, our copies 7%, the stream's hash 3%. Most of the rest is waiting.
One core hashes, copies, encrypts and sends each piece in turn, where Open MPI only sends it.

**Two attacks.** The first was [aws-lc](crypto-library.md). In the second, long packets no longer count towards a burst, which had left some to the control thread, and
MPI sends one header for each MiB in place of four. Microseconds, as the range of three runs in turn:

| | round trip | all-reduce of 4 ranks |
|---|---|---|
| on four cores of a busy VM: at first | 1,142 to 1,659 | 2,657 to 3,955 |
| with aws-lc | 1,182 to 1,418 | 2,475 to 3,785 |
| and the second change | 1,101 to 1,390 | 2,348 to 2,578 |
| the same binary again | 934 to 1,264 | 2,492 to 3,076 |
| Open MPI | 353 to 711 | 872 to 1,293 |
| on 32 cores with a busy host: with aws-lc | 2,547 to 2,949 | 3,488 to 5,001 |
| and the second change | 2,332 to 2,688 | 4,334 to 5,049 |
| Open MPI | 404 to 944 | 1,099 to 1,883 |

Neither gain is larger than the noise. A solver of 16 ranks took 1.23 to 1.47 times Open MPI's time with short halos, and 1.54 to 1.61 with wide ones. An earlier build,
which lacked the second change, huge pages and other work, took 1.03 to 1.22 and 1.43 to 1.45. The two builds' own times overlap, and the host's varied twofold.

Pieces of 63, 127 and 128 KiB were no better than 256. Encrypting from one buffer into another would save two copies, or about 4% by the profile, and was not measured.

**A logged round trip** took 2.5 ms, and 1.0 ms with the nodes' folders in memory. Each of its two ranks waits for a write to two disks. Nothing was changed.
