// Asks for the overview every second, and hands it to the panels.

import { Refusal, ask, badge, byId, colour, count, cpus, element, place, showFacts, size, sleep } from "./common.js";
import { refreshJob } from "./job.js";
import { followLog } from "./log.js";
import { showMachines } from "./machines.js";
import { showShares } from "./shares.js";
import { queued, showDecisions, showJobs, showQueue } from "./tables.js";

const SAMPLES_KEPT = 300;
const main = byId("cluster");
let view = null;
let samples = [];
// The tenant to show alone, if any.
let chosen = null;

const sum = (items, part) => items.reduce((total, item) => total + part(item), 0);

function showTotals() {
  const up = view.nodes.filter((node) => node.state !== "down");
  const totals = {
    "nodes up": `${count(up.length)} of ${count(view.nodes.length)}`,
    "CPUs in use": `${cpus(view.used_cpus)} of ${cpus(sum(up, (node) => node.cpus))}`,
    memory: `${size(sum(up, (node) => node.memory_bytes))} of ${size(sum(up, (node) => node.memory_capacity_bytes))}`,
    threads: count(sum(up, (node) => node.threads)),
    queued: count(sum(view.jobs, queued)),
    moving: count(sum(view.moving, (order) => order.threads)),
  };
  showFacts(byId("totals"), totals);
}

// Those with threads or recent CPU, the largest first.
function activeTenants() {
  const used = new Map(view.nodes.flatMap((node) => Object.keys(node.tenants)).map((name) => [name, 0]));
  for (const sample of samples) {
    for (const [name, share] of Object.entries(sample.tenants)) used.set(name, (used.get(name) ?? 0) + share.used_cpus);
  }
  return [...used.keys()].sort((a, b) => used.get(b) - used.get(a) || a.localeCompare(b));
}

function showLegend(tenants) {
  const button = (tenant) => {
    const made = element("button", "", badge(tenant));
    made.setAttribute("aria-pressed", tenant === chosen);
    made.onclick = () => {
      chosen = tenant === chosen ? null : tenant;
      show();
    };
    return made;
  };
  byId("legend").replaceChildren(...tenants.toSorted((a, b) => a.localeCompare(b, "en", { numeric: true })).map(button));
}

function show() {
  if (!view) return;
  const tenants = activeTenants();
  tenants.forEach(colour);
  if (!tenants.includes(chosen)) chosen = null;
  const theirs = (items) => items.filter((item) => !chosen || item.tenant === chosen);
  showTotals();
  main.hidden = place().has("job");
  if (main.hidden) return;
  showLegend(tenants);
  showMachines(view, chosen);
  showShares(samples, chosen ? [chosen] : tenants, view.recent_threads);
  showJobs(theirs(view.jobs), view.now_at);
  showQueue(theirs(view.jobs), view.now_at);
  showDecisions(theirs(view.decisions), view.now_at);
}

async function refresh() {
  let trouble = "";
  try {
    view = await (await ask(`overview?shares_after_at=${samples.at(-1)?.sampled_at ?? 0}`)).json();
    samples = samples.concat(view.shares).slice(-SAMPLES_KEPT);
    show();
    if (place().has("job")) await refreshJob();
  } catch (error) {
    if (error.status === 401) delete sessionStorage.token;
    trouble = error instanceof Refusal ? error.message : `The controller does not answer (${error.message})`;
    if (error.status !== 401) trouble += ". If another leads now, `tidewater dashboard` gives its address.";
  }
  Object.assign(byId("trouble"), { textContent: trouble, hidden: !trouble });
  document.body.classList.toggle("stale", Boolean(trouble));
}

// A fragment is never sent to a server, and this keeps it out of the history too.
const linked = place();
if (linked.has("token")) sessionStorage.token = linked.get("token");
linked.delete("token");
history.replaceState(null, "", `#${linked}`);

byId("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = event.target.token.value.trim();
  location.reload();
};
byId("measure").onchange = window.onresize = show;
let wake = () => {};
window.onhashchange = () => {
  byId("job").hidden = true;
  followLog(null);
  show();
  wake();
};

while (sessionStorage.token) {
  const moved = new Promise((resolve) => (wake = resolve));
  if (!document.hidden) await refresh();
  await Promise.race([sleep(1000), moved]);
}
main.hidden = byId("job").hidden = true;
byId("login").hidden = false;
