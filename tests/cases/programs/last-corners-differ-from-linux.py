#!/usr/bin/env python3
# Expected to fail.
"""The calls that still answer otherwise than Linux's do."""
from linux_corners import compare

compare("private-view-beside-a-shared-one", "much-stored-view", "two-protections", "mincore", "system-time")
