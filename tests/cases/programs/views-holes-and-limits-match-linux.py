#!/usr/bin/env python3
"""Private, fixed and overlong mappings, holes, folders' links, `statfs`, a limit on CPU time and the vDSO must answer as they do natively."""
from linux_corners import compare

compare("writable-private-view", "fixed-view", "past-the-end", "private-view-past-the-end", "copy-from-a-protected-file",
        "holes", "links", "statfs", "cpu-limit", "rewound-proc-file", "vdso-keeps-vectors")
