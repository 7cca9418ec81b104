// Follows one job's output. `LogPage`, in the model crate, describes the bytes.

import { ask, byId, sleep } from "./common.js";

const CHARACTERS_KEPT = 100_000;
let followed = null;
let turn = 0;

function decode(buffer, decoder) {
  const page = new DataView(buffer);
  let text = "";
  for (let at = 9; at < buffer.byteLength; ) {
    // An array's records have a task's index too.
    if (page.getUint8(at + 8) & 128) at += 4;
    const length = page.getUint32(at + 9, true);
    text += decoder.decode(new Uint8Array(buffer, at + 13, length), { stream: true });
    at += 13 + length;
  }
  return { next: page.getBigUint64(0, true), ended: page.getUint8(8) !== 0, text };
}

// With `null` it stops.
export async function followLog(job) {
  if (job === followed) return;
  const [pane, own, decoder] = [byId("log"), ++turn, new TextDecoder()];
  [followed, pane.textContent] = [job, ""];
  for (let page = { next: 0n }; job && own === turn && !page.ended; await sleep(100)) {
    // The banner says why a request failed, and this one is simply repeated.
    const reply = ask(`jobs/${job}/log?offset=${page.next}&wait_s=5`).then((body) => body.arrayBuffer());
    const buffer = await reply.catch(() => sleep(1000));
    if (!buffer || own !== turn) continue;
    page = decode(buffer, decoder);
    const atEnd = pane.scrollTop + pane.clientHeight >= pane.scrollHeight - 4;
    pane.textContent = (pane.textContent + page.text).slice(-CHARACTERS_KEPT);
    if (atEnd) pane.scrollTop = pane.scrollHeight;
  }
}
