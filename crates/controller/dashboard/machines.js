// A tile for each node, on a canvas so that thousands are cheap, and an arc for each move.

import { badge, byId, colour, count, cpus, element, size } from "./common.js";

const HEIGHT = 480;
const LARGEST_TILE = 130;
const LABELLED_FROM = 56;
// Most moves are over between two looks, so a decision stays in sight for this long.
const LINGER_S = 5;
// More would hide the tiles, so past the largest few only their ends are marked.
const MOST_ARCS = 16;

let scene = { nodes: [], arcs: [] };

function lay(nodes, width) {
  let columns = Math.ceil(width / LARGEST_TILE);
  while (columns < nodes && Math.ceil(nodes / columns) * (width / columns) > HEIGHT) columns++;
  const side = width / columns;
  const corner = (nth) => [(nth % columns) * side, Math.floor(nth / columns) * side];
  return { width, height: Math.max(1, Math.ceil(nodes / columns)) * side, columns, side, corner };
}

function pen(id, { width, height }) {
  const canvas = Object.assign(byId(id), { width: width * devicePixelRatio, height: height * devicePixelRatio });
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}

function drawTile(context, node, [x, y], side, chosen) {
  const inner = side - Math.max(1.5, side / 16);
  const label = side >= LABELLED_FROM ? 17 : 0;
  const tall = inner - label;
  context.fillStyle = "#2a3644";
  context.fillRect(x, y + label, inner, tall);

  const byCpu = byId("measure").value === "cpu";
  const parts = Object.entries(node.tenants).map(([tenant, here]) => [
    tenant,
    byCpu ? here.used_cpus / node.cpus : here.memory_bytes / node.memory_capacity_bytes,
  ]);
  const whole = Math.max(1, parts.reduce((total, [, part]) => total + part, 0));
  let top = y + inner;
  for (const [tenant, part] of parts.sort((a, b) => b[1] - a[1])) {
    // A sleeping tenant is still a sliver.
    const band = Math.min(Math.max((part / whole) * tall, 1), top - y - label);
    context.fillStyle = colour(tenant);
    context.globalAlpha = chosen && tenant !== chosen ? 0.12 : 1;
    context.fillRect(x, (top -= band), inner, band);
  }
  context.globalAlpha = 1;

  if (node.state !== "up") {
    context.strokeStyle = node.state === "down" ? "#ff7b72" : "#e3eaf2";
    context.lineWidth = 2;
    context.strokeRect(x + 1, y + label + 1, inner - 2, tall - 2);
    context.stroke(new Path2D(`M${x} ${y + inner}l${inner} ${-tall}` + (node.state === "down" ? `m0 ${tall}l${-inner} ${-tall}` : "")));
  }
  if (label) {
    context.fillStyle = "#93a3b5";
    context.font = "11px system-ui, sans-serif";
    context.fillText(node.state === "up" ? node.name : `${node.name} ${node.state}`, x, y + 12, inner);
  }
}

function drawEnds(context, moves, side) {
  const radius = Math.min(8, side / 4);
  const triangle = ([x, y], way) => new Path2D(`M${x} ${y - way * radius}l${radius} ${2 * way * radius}h${-2 * radius}z`);
  for (const { from, to } of moves) {
    context.fillStyle = "#0f151c";
    context.fill(triangle(from, 1));
    // The node that threads leave may be empty, and as dark as the mark.
    context.strokeStyle = "#93a3b5";
    context.stroke(triangle(from, 1));
    context.fillStyle = "#fff";
    context.fill(triangle(to, -1));
  }
}

function drawArcs(time) {
  const context = pen("arcs", scene.grid);
  context.lineCap = "round";
  for (const { from: [x0, y0], to: [x1, y1], tenant } of scene.arcs) {
    const bend = Math.min(0.2, 30 / Math.hypot(x1 - x0, y1 - y0));
    const path = new Path2D(`M${x0} ${y0}Q${(x0 + x1) / 2 + (y1 - y0) * bend} ${(y0 + y1) / 2 - (x1 - x0) * bend} ${x1} ${y1}`);
    context.setLineDash([]);
    Object.assign(context, { strokeStyle: "#0f151cb0", lineWidth: 3.5 });
    context.stroke(path);
    context.setLineDash([6, 6]);
    Object.assign(context, { strokeStyle: colour(tenant), lineWidth: 2, lineDashOffset: -time / 30 });
    context.stroke(path);
  }
  scene.frame = scene.arcs.length ? requestAnimationFrame(drawArcs) : null;
}

export function showMachines(view, chosen) {
  const grid = lay(view.nodes.length, byId("map").clientWidth);
  const context = pen("tiles", grid);
  view.nodes.forEach((node, nth) => drawTile(context, node, grid.corner(nth), grid.side, chosen));

  const centres = new Map(view.nodes.map((node, nth) => [node.name, grid.corner(nth).map((at) => at + grid.side / 2)]));
  const fresh = view.decisions.filter((decision) => decision.decided_at > view.now_at - LINGER_S);
  const moves = new Map([...fresh, ...view.moving].map((move) => [`${move.tenant} ${move.from} ${move.to}`, move]));
  const arcs = [...moves.values()]
    .filter((move) => !chosen || move.tenant === chosen)
    .sort((a, b) => b.threads - a.threads)
    .map((move) => ({ tenant: move.tenant, from: centres.get(move.from), to: centres.get(move.to) }));
  drawEnds(context, arcs, grid.side);
  cancelAnimationFrame(scene.frame);
  scene = { nodes: view.nodes, grid, arcs: arcs.slice(0, MOST_ARCS) };
  drawArcs(performance.now());
}

byId("arcs").onmouseleave = () => (byId("tip").hidden = true);
byId("arcs").onmousemove = (event) => {
  const { side, columns } = scene.grid;
  const node = scene.nodes[Math.floor(event.offsetY / side) * columns + Math.floor(event.offsetX / side)];
  const tip = Object.assign(byId("tip"), { hidden: !node });
  if (!node) return;
  const line = ([tenant, here]) =>
    element("div", "", badge(tenant), `: ${count(here.threads)} threads, ${cpus(here.used_cpus)} CPUs, ${size(here.memory_bytes)}`);
  const whole = ` ${node.state}, ${cpus(node.cpus)} CPUs, ${size(node.memory_bytes)} of ${size(node.memory_capacity_bytes)}`;
  tip.replaceChildren(element("b", "", node.name), whole, ...Object.entries(node.tenants).map(line));
  Object.assign(tip.style, { left: `${event.clientX + 14}px`, top: `${event.clientY + 14}px` });
};
