#!/usr/bin/env python3
"""A thread has a result of 30 MiB. It makes and deletes a large file beside that, and then one in /tmp. With CONTROL=1 it makes none in /tmp."""
from steps_rig import CONTROL, judge

judge("200MiB", "w result 30 w big 40 u big" + ("" if CONTROL else " w /tmp/x 40 u /tmp/x"), 30)
