#!/usr/bin/env python3
"""A cluster with three controllers and etcd is stopped in mid-job under 0.3.0. It has pipelines, large files, a queue, a suspended job and one
that is publishing. Under this build every job must finish as it would have."""
import signal

from mid_job import check_upgrade
from past_releases import THIRD

check_upgrade(THIRD, heads=3, how=signal.SIGTERM)
