#!/usr/bin/env python3
"""Private views beside shared ones or after many stores, `mincore` and system time must answer as they do natively."""
from linux_corners import compare

compare("private-view-beside-a-shared-one", "mixed-views", "woken-writer", "much-stored-view", "scattered-and-saved", "scattered-and-unread", "mincore", "system-time")
