#!/usr/bin/env python3
"""A cluster with one controller is killed in mid-job under the first release. Under this build every job must finish as it would have."""
import signal

from mid_job import check_upgrade
from past_releases import FIRST

check_upgrade(FIRST, heads=1, how=signal.SIGKILL)
