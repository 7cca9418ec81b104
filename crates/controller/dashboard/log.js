// Follows one job's output. `LogPage`, in the model crate, describes the bytes.

import { ask, byId, sleep } from "./common.js";

const CHARACTERS_KEPT = 100_000;
let followed = null;
let turn = 0;

// Merges threads' output a whole line at a time, since a C library writes its buffer out in the middle of one.
class Lines {
  whole = "";
  authors = new Map();

  push(author, bytes) {
    const held = this.authors.get(author) ?? { decoder: new TextDecoder(), rest: "" };
    const text = held.rest + held.decoder.decode(bytes, { stream: true });
    const end = text.lastIndexOf("\n") + 1;
    this.whole += text.slice(0, end);
    held.rest = text.slice(end).slice(-CHARACTERS_KEPT);
    if (bytes.at(-1) === 10) this.authors.delete(author);
    else this.authors.set(author, held);
  }

  // Each unfinished line comes last, on a line of its own.
  text() {
    this.whole = this.whole.slice(-CHARACTERS_KEPT - 1);
    const text = this.whole + Array.from(this.authors.values(), (held) => held.rest).join("\n");
    if (text.length <= CHARACTERS_KEPT) return text;
    const kept = text.slice(-CHARACTERS_KEPT);
    return kept.slice(kept.indexOf("\n") + 1) || kept;
  }
}

function decode(buffer, lines) {
  const page = new DataView(buffer);
  for (let at = 9; at < buffer.byteLength; ) {
    const start = at;
    // An array's records have a task's index too.
    if (page.getUint8(at + 8) & 128) at += 4;
    const author = new Uint8Array(buffer, start, at + 9 - start).join();
    const length = page.getUint32(at + 9, true);
    lines.push(author, new Uint8Array(buffer, at + 13, length));
    at += 13 + length;
  }
  return { next: page.getBigUint64(0, true), ended: page.getUint8(8) !== 0 };
}

// With `null` it stops.
export async function followLog(job) {
  if (job === followed) return;
  const [pane, own, lines] = [byId("log"), ++turn, new Lines()];
  [followed, pane.textContent] = [job, ""];
  for (let page = { next: 0n }; job && own === turn && !page.ended; await sleep(100)) {
    // The banner says why a request failed, and this one is simply repeated.
    const reply = ask(`jobs/${job}/log?offset=${page.next}&wait_s=5`).then((body) => body.arrayBuffer());
    const buffer = await reply.catch(() => sleep(1000));
    if (!buffer || own !== turn) continue;
    page = decode(buffer, lines);
    const atEnd = pane.scrollTop + pane.clientHeight >= pane.scrollHeight - 4;
    pane.textContent = lines.text();
    if (atEnd) pane.scrollTop = pane.scrollHeight;
  }
}
