// The jobs, and the reasons for moves.

import { badge, byId, cell, count, element, jobLink, size, span, stateCell } from "./common.js";

const MOST_JOBS = 300;
const RATE_OVER_S = 10;

// Each running job's recent progress. Programs report no total, so a rate is all that can be shown.
let trails = new Map();

function progress(job) {
  const trail = trails.get(job.id) ?? [];
  const [first, last] = [trail[0], trail.at(-1)];
  if (!job.progress) return [];
  if (trail.length < 2 || last.at === first.at) return [count(job.progress)];
  const rate = Math.max(0, last.progress - first.progress) / (last.at - first.at);
  return [count(job.progress), element("span", "faint", ` +${count(rate)}/s`)];
}

const nameCells = (job) => [cell("", jobLink(job)), cell("", badge(job.tenant)), cell("words", job.name.slice(0, 60))];

function jobRow(job) {
  const width = job.cpus > 1 ? ` × ${count(job.cpus)} CPUs` : "";
  const figures = [count(job.threads) + width, count(job.nodes), size(job.memory_bytes)].map((text) => cell("n", text));
  return element("tr", "", ...nameCells(job), stateCell(job), ...figures, cell("n", ...progress(job)), cell("n", count(job.moves)));
}

// How many of its tasks have yet to start. A plain job counts as one.
export const queued = (job) => job.tasks?.queued ?? Number(job.started_at === null && job.ended_at === null);

export function showQueue(jobs, now) {
  const row = (job) => {
    const why = cell("words", job.waiting ?? "they start as its running tasks end");
    return element("tr", "", ...nameCells(job), cell("n", count(queued(job))), cell("n", span(now - job.submitted_at)), why);
  };
  byId("queue").replaceChildren(...jobs.filter(queued).slice(0, MOST_JOBS).map(row));
}

export function showJobs(jobs, now) {
  const running = jobs.filter((job) => job.started_at !== null && job.ended_at === null).sort((a, b) => b.threads - a.threads);
  const ended = jobs.filter((job) => job.ended_at !== null).sort((a, b) => b.ended_at - a.ended_at);
  const recent = (job) => (trails.get(job.id) ?? []).filter((point) => point.at > now - RATE_OVER_S);
  trails = new Map(running.map((job) => [job.id, [...recent(job), { at: now, progress: job.progress }]]));
  byId("jobs").replaceChildren(...running.slice(0, MOST_JOBS).concat(ended).map(jobRow));
}

// One plan gives many orders for one reason, which are shown as one row.
function gather(decisions) {
  const groups = new Map();
  for (const decision of decisions.toReversed()) {
    const key = `${Math.floor(decision.decided_at)} ${decision.tenant} ${decision.reason}`;
    if (!groups.has(key)) groups.set(key, { ...decision, threads: 0, from: new Set(), to: new Set() });
    const group = groups.get(key);
    group.threads += decision.threads;
    group.from.add(decision.from);
    group.to.add(decision.to);
  }
  return [...groups.values()];
}

export function showDecisions(decisions, now) {
  const names = (nodes) => (nodes.size === 1 ? [...nodes][0] : `${nodes.size} nodes`);
  const row = (group) => {
    const route = cell("", `${names(group.from)} → ${names(group.to)}`);
    route.title = `${[...group.from].join(", ")} → ${[...group.to].join(", ")}`;
    const when = cell("faint", `${span(now - group.decided_at)} ago`);
    return element("tr", "", when, cell("", badge(group.tenant)), cell("n", count(group.threads)), route, cell("words", group.reason));
  };
  byId("decisions").replaceChildren(...gather(decisions).map(row));
}
