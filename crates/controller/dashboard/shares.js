// A small chart for each tenant, since fifty pairs of lines cannot share one.

import { badge, byId, colour, cpus, element, span, states } from "./common.js";

const IDLE = { used_cpus: 0, entitled_cpus: 0 };

function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  return made;
}

function chart(samples, tenant, recent) {
  const shares = samples.map((sample) => (Object.hasOwn(sample.tenants, tenant) ? sample.tenants[tenant] : IDLE));
  const peak = Math.max(0.01, ...shares.flatMap((share) => [share.used_cpus, share.entitled_cpus]));
  const [first, last] = [samples[0].sampled_at, samples.at(-1).sampled_at];
  const point = (nth, value) => `${(100 * (samples[nth].sampled_at - first)) / (last - first)},${100 - (92 * value) / peak}`;
  const points = (key) => shares.map((share, nth) => point(nth, share[key])).join(" ");

  const picture = shape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" });
  picture.append(
    shape("polygon", { points: `0,100 ${points("used_cpus")} 100,100`, fill: colour(tenant), opacity: 0.65 }),
    shape("path", { d: `M${points("entitled_cpus")}`, class: "due" }),
  );
  const now = shares.at(-1);
  const caption = element("figcaption", "", badge(tenant), `${cpus(now.used_cpus)} of ${cpus(now.entitled_cpus)}`);
  const scale = element("div", "faint", `last ${span(last - first)}, peak ${cpus(peak)}`);
  const doing = element("div", "faint", states(Object.hasOwn(recent, tenant) ? recent[tenant] : {}, 3));
  return element("figure", "", caption, picture, scale, doing);
}

export function showShares(samples, tenants, recent) {
  const charts = samples.length > 1 ? tenants.map((tenant) => chart(samples, tenant, recent)) : [];
  byId("shares").classList.toggle("few", tenants.length <= 3);
  byId("shares").replaceChildren(...(charts.length ? charts : [element("p", "faint", "Nothing has run lately.")]));
}
