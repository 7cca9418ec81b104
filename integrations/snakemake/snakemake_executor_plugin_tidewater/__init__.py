"""`snakemake --executor tidewater` runs each job, Snakemake's own part included, under an attached `tidewater run`.

A job sees the workflow's files at their true paths, and its changes are here once `run` has exited. So Snakemake
may assume a shared file system. Only its records and its cache of sources are not shared: this process alone writes those.
"""

# Snakemake's packages declare no types.
# mypy: disable-error-code="import-not-found, import-untyped"

import os
import shlex
import shutil
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_executor_plugins.executors.base import SubmittedJobInfo
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor
from snakemake_interface_executor_plugins.settings import CommonSettings, SharedFSUsage
from snakemake_interface_executor_plugins.utils import format_cli_arg, join_cli_args

from . import flags

common_settings = CommonSettings(
    non_local_exec=True,
    implies_no_shared_fs=False,
    job_deploy_sources=False,
    pass_envvar_declarations_to_cmd=False,
    auto_deploy_default_storage_provider=False,
)

SOURCES_IN_JOB = "/tmp/snakemake-sources"
# A check only asks this machine whether a process has exited.
SECONDS_BETWEEN_CHECKS = 0.1


class Executor(RemoteExecutor):  # type: ignore[misc]
    def __post_init__(self) -> None:
        self.next_seconds_between_status_checks = SECONDS_BETWEEN_CHECKS
        self._runs: dict[Any, subprocess.Popen[bytes]] = {}
        for name in flags.not_utf8(os.environ):
            self.logger.warning(f"Jobs do not get the variable {name!a}, since it is not UTF-8.")

    def run_job(self, job: Any) -> None:
        if not shutil.which("tidewater"):
            raise WorkflowError("there is no `tidewater` on PATH; install its client")
        script = self.get_jobscript(job)
        self.write_jobscript(job, script)
        environment = os.environ | self.envvars()
        # What is on PATH counts as installed software, and this environment may not have been activated.
        environment["PATH"] += os.pathsep + os.path.dirname(sys.executable)
        steps = list(job.jobs) if job.is_group() else [job]
        read = [path for step in steps for path in (*step.input, *self._sources(step))]
        written = [str(path) for step in steps for path in (*step.output, *step.log, step.benchmark) if path]
        resources = flags.for_resources(dict(job.resources.items()))
        words = [
            *("tidewater", "run", "--queue", "--stdin=/dev/null", f"--name={job.name}"),
            *(f"--input={script}", "--apply-in=.snakemake"),
            *flags.for_files(Path.cwd(), map(str, read), written),
            *flags.for_variables(environment),
            *resources,
            *flags.for_threads(job.threads, resources),
            *("/bin/sh", "--", script),
        ]
        # In a session of its own, it gets a Ctrl-C only through `cancel_jobs`. A second one would hurry it.
        self._runs[job] = subprocess.Popen(words, env=environment, stdin=subprocess.DEVNULL, start_new_session=True)
        self.report_job_submission(SubmittedJobInfo(job))

    async def check_active_jobs(self, active_jobs: list[SubmittedJobInfo]) -> AsyncIterator[SubmittedJobInfo]:
        for submitted in active_jobs:
            status = self._runs[submitted.job].poll()
            if status is None:
                yield submitted
                continue
            del self._runs[submitted.job]
            if status == 0:
                self.report_job_success(submitted)
            else:
                self.report_job_error(submitted, msg=f"`tidewater run` exited with status {status}. ")

    def cancel_jobs(self, active_jobs: list[SubmittedJobInfo]) -> None:
        # `active_jobs` lacks those that are being checked at this moment.
        runs = list(self._runs.values())
        for run in runs:
            run.send_signal(signal.SIGINT)
        for run in runs:
            run.wait()

    def get_job_exec_prefix(self, job: Any) -> str:
        sources = shlex.quote(str(self.workflow.sourcecache.runtime_cache_path))
        return f"cp -RpT {sources} {SOURCES_IN_JOB} && cd {shlex.quote(str(self.workflow.workdir_init))}"

    def get_job_args(self, job: Any) -> str:
        # A job reads the Snakefile again, so it must have the workflow's own cores, if there are any.
        # With "all" it may see fewer processors, and Snakemake would lower the rule's `threads` to that.
        return f"{super().get_job_args(job)} --cores {job.threads if self.cores == 'all' else self.cores}"

    def additional_general_args(self) -> str:
        shared = set(self.workflow.storage_settings.shared_fs_usage) - {SharedFSUsage.PERSISTENCE, SharedFSUsage.SOURCE_CACHE}
        return str(join_cli_args([
            format_cli_arg("--shared-fs-usage", shared or "none"),
            format_cli_arg("--runtime-source-cache-path", SOURCES_IN_JOB),
            format_cli_arg("--conda-prefix", self.workflow.persistence.conda_env_path),
            "--quiet rules progress host",
        ]))

    def _sources(self, step: Any) -> Iterator[object]:
        yield self.workflow.sourcecache.runtime_cache_path
        yield self.workflow.main_snakefile
        for path in self.workflow.configfiles:
            # It was read either before a `workdir` or after it.
            yield from (path, Path(self.workflow.workdir_init, path))
        if not Path.cwd().is_relative_to(Path(self.workflow.basedir).resolve()):
            yield self.workflow.basedir
            return
        # That folder holds all results and perhaps all data, so only the workflow's own parts are named.
        yield from (it.get_path_or_uri(secret_free=True) for it in self.workflow.included)
        if script := step.rule.script or step.rule.notebook:
            yield Path(str(step.rule.basedir), str(script))
