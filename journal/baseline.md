# The baseline

The baseline is commit `dee073c`, the first at which the spike ran from start to finish with every answer
right. It did so at the first attempt.

```
cargo xtask bench spike-cold --json FILE      # seed 1818355479
```

Tier: real bytes, on one 32-core VM with links shaped to 1 Gbit/s. **The machine was very busy**: several builds
and test suites ran beside it, at a load average of 60 to 80, so the nodes got about half of their CPUs. These
figures say that it works, and little about how fast.

| figure | as printed then | the same trace, with the harness corrected |
|---|---|---|
| `handover_s` | never | never; the borrower was packed after 30.7 s |
| `floor_s` | 10.45 (7.3 GiB displaced) | the same |
| `share_s` | never kept; first reached after 34.0 s | the same |
| `regrow_s` | 15.5 (13 machines, 6, 13) | the same |
| `useful_work` | 1.139 | at most 0.573 |
| `pause_p99_ms`, `pause_max_ms` | 296, 1,024 | the same |
| `bystander_p99_ms`, quiet | 60, 24 | 68, 24 |
| `bystander_logged_p99_ms` | 127 | 145 |
| `share_error` | 0.52 | the same |
| `threads`, `threads_moved` | 2,103, 2,715 | the same |
| `bytes_moved`, `bytes_replicated` | 20 GiB, 2.9 GiB | the same |
| `wrong_answers` | 0 of 302 | the same |

## That commit's harness has two faults

- Its `useful_work` is too high, by up to a factor of two: see [the native rate](spike-workload.md#the-native-rate).
- It never saw the borrower's memory leave, though the workers were gone. It asked that every vacated node's own
  process be, at one moment, within 32 MiB of its size before the spike. Checkpoints of the *arriving* tenant had grown
  them by up to 290 MiB. Now each node need be seen clear only once, and has more slack.

So measure the baseline's binary with the present harness, which also gives both sides the same yardstick:

```
git worktree add ../baseline baseline && (cd ../baseline && cargo build --release)
cargo xtask bench spike-cold --binary ../baseline/target/release/tidewater
```

One such run, given priority over the machine's other work (load average near 240), seed 3377048093:

| `floor_s` | `share_s` | `useful_work` | `pause_p99_ms` | `bystander_p99_ms` | `share_error` | `wrong_answers` |
|---|---|---|---|---|---|---|
| 10.84 | 46.9 (first at 0.30) | at most 0.80 | 221 | 35 (quiet 12) | 0.169 | 0 of 321 |

The borrower had not begun to move 14 s into the spike, and was on seven machines by 30 s. Yet `packed_s`, and so
`handover_s`, was again never reached. The trace was not kept; the likely cause is the same growth of the nodes'
processes. The test was not loosened further. `emptied_s` was added, which heeds the workers' memory alone.
The baseline has still to be measured on a quiet machine.
