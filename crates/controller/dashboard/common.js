// What every panel shares. Tenants choose many of the words shown, so text never passes through HTML.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children);
  return made;
}

export class Refusal extends Error {}

export async function ask(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const reply = await fetch(`v1/${path}`, { headers, signal: AbortSignal.timeout(20000) });
  if (reply.ok) return reply;
  throw Object.assign(new Refusal((await reply.json()).error), { status: reply.status });
}

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

// The first tenants to appear, which are the largest, get the colours that differ most.
const DISTINCT = ["#4ea8f2", "#f5a142", "#5fd08b", "#e86fa5", "#b392f0", "#e6d75a", "#4fd6d2", "#f0705a"];
const colours = new Map();

export function colour(tenant) {
  const nth = colours.size;
  if (!colours.has(tenant)) colours.set(tenant, DISTINCT[nth] ?? `hsl(${(nth * 137.5) % 360} 32% ${48 + (nth % 3) * 10}%)`);
  return colours.get(tenant);
}

export function badge(tenant) {
  const swatch = element("span", "swatch");
  swatch.style.background = colour(tenant);
  return element("span", "", swatch, tenant);
}

export const count = (number) => Math.round(number).toLocaleString("en");
export const cpus = (number) => (number < 100 ? number.toFixed(number < 10 ? 2 : 1) : count(number));

export function size(bytes) {
  const power = Math.max(0, Math.min(5, Math.floor(Math.log2(bytes) / 10)));
  const scaled = bytes / 1024 ** power;
  return `${scaled.toFixed(power && scaled < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function span(seconds) {
  if (seconds < 90) return `${Math.round(Math.max(0, seconds))} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

// The states that took the most of some threads' time, as in "running 60%, peer 40%".
export function states(times, most = Infinity) {
  const total = Object.values(times).reduce((sum, time) => sum + time, 0);
  const percents = Object.entries(times).map(([state, time]) => [state.replaceAll("_", " "), Math.round((100 * time) / total)]);
  const largest = percents.filter(([, percent]) => percent > 0).sort((a, b) => b[1] - a[1]);
  return largest.slice(0, most).map(([state, percent]) => `${state} ${percent}%`).join(", ");
}

export const cell = (className, ...children) => element("td", className, ...children);

export function showFacts(list, facts) {
  const pair = ([name, value]) => element("div", "", element("dt", "", name), element("dd", "", value));
  list.replaceChildren(...Object.entries(facts).filter(([, value]) => value != null).map(pair));
}

// What is shown is in the address's fragment, so that it can be bookmarked, and Back works.
export const place = () => new URLSearchParams(location.hash.slice(1));
export const link = (text, to) => Object.assign(element("a", "", text), { href: `#${new URLSearchParams(to)}` });
export const reference = (job) => (job.task === null ? job.id : `${job.id}_${job.task}`);
export const jobLink = (job) => link(element("code", "", reference(job)), { job: reference(job) });

export function stateCell(job) {
  const why = job.waiting ?? job.reason;
  const tasks = job.tasks ? `, ${count(job.tasks.succeeded)} of ${count(job.tasks.total)} tasks done` : "";
  return cell(`words ${job.state}`, job.state, tasks, why ? element("div", "faint", why.slice(0, 300)) : "");
}
