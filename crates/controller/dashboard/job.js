// The page of one job, array or task.

import { ask, badge, byId, cell, count, element, jobLink, link, place, reference, showFacts, size, span, stateCell, states } from "./common.js";
import { followLog } from "./log.js";

const page = byId("job");
const time = (seconds) => (seconds < 10 ? `${seconds.toFixed(2)} s` : span(seconds));
const date = (at) => at && new Date(at * 1000).toLocaleString();
const quoted = (word) => (/^[\w.,:=+%@/-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

function facts(job) {
  const now = job.ended_at === null && { threads: count(job.threads), nodes: count(job.nodes), memory: size(job.memory_bytes) };
  const tasks = Object.entries(job.tasks ?? {}).map(([state, number]) => [`tasks ${state}`, count(number)]);
  return {
    tenant: badge(job.tenant),
    state: element("span", job.state, job.state),
    "exit status": job.exit_status,
    ...Object.fromEntries(tasks),
    ...now,
    "CPUs for each rank": job.cpus > 1 ? count(job.cpus) : null,
    "ran for": time(job.running_s),
    "time limit": job.time_limit_s && time(job.time_limit_s),
    "CPU time": time(job.cpu_seconds),
    "threads' time": states(job.thread_time.total_s) || null,
    "in the last minute": states(job.thread_time.recent_threads) || null,
    "peak memory": size(job.peak_memory_bytes),
    moves: count(job.moves),
    submitted: date(job.submitted_at),
    started: date(job.started_at),
    ended: date(job.ended_at),
  };
}

function showTasks(array, offset, { tasks, next_offset }) {
  const figures = (task) => [time(task.running_s), time(task.cpu_seconds), size(task.peak_memory_bytes)];
  const row = (task) => element("tr", "", cell("", jobLink(task)), stateCell(task), ...figures(task).map((text) => cell("n", text)));
  const next = next_offset === null ? "" : link("next", { job: array.id, offset: next_offset });
  const range = `${count(offset + 1)} to ${count(offset + tasks.length)} of ${count(array.tasks.total)} `;
  page.querySelector("#tasks small").replaceChildren(range, next);
  page.querySelector("#tasks tbody").replaceChildren(...tasks.map(row));
}

export async function refreshJob() {
  const [asked, offset] = [location.hash, Number(place().get("offset"))];
  const job = await (await ask(`jobs/${encodeURIComponent(place().get("job"))}`)).json();
  const tasks = job.tasks && (await (await ask(`jobs/${job.id}/tasks?offset=${offset}`)).json());
  if (asked !== location.hash) return;
  const array = job.task === null ? [] : [" › ", link("its array", { job: job.id })];
  page.querySelector("nav").replaceChildren(link("The cluster", {}), ...array);
  page.querySelector("h2").replaceChildren(job.name, " ", element("small", "", reference(job)));
  byId("why").textContent = job.waiting ?? job.reason;
  byId("command").textContent = [job.program, ...job.args].map(quoted).join(" ");
  showFacts(byId("facts"), facts(job));
  byId("tasks").hidden = !tasks;
  if (tasks) showTasks(job, offset, tasks);
  page.hidden = false;
  followLog(reference(job));
}
