// Follows one job's output. `LogPage`, in the model crate, describes the bytes.

import { ask, byId, sleep } from "./common.js";

const CHARACTERS_KEPT = 100_000;
export let followed = null;
let turn = 0;

function decode(buffer, decoder) {
  const page = new DataView(buffer);
  let text = "";
  for (let at = 9; at < buffer.byteLength; ) {
    const length = page.getUint32(at + 9, true);
    text += decoder.decode(new Uint8Array(buffer, at + 13, length), { stream: true });
    at += 13 + length;
  }
  return { next: page.getBigUint64(0, true), ended: page.getUint8(8) !== 0, text };
}

export async function followLog(job) {
  const [panel, own, decoder] = [byId("log"), ++turn, new TextDecoder()];
  const [title, pane] = [panel.querySelector("small"), panel.querySelector("pre")];
  followed = job.id;
  [panel.hidden, pane.textContent] = [false, ""];
  title.textContent = `the end of what job ${job.id} has printed`;
  panel.scrollIntoView({ block: "nearest" });
  for (let page = { next: 0n }; own === turn && !page.ended; await sleep(100)) {
    // The banner says why a request failed, and this one is simply repeated.
    const reply = ask(`jobs/${job.id}/log?offset=${page.next}&wait_s=5`).then((body) => body.arrayBuffer());
    const buffer = await reply.catch(() => sleep(1000));
    if (!buffer || own !== turn) continue;
    page = decode(buffer, decoder);
    const atEnd = pane.scrollTop + pane.clientHeight >= pane.scrollHeight - 4;
    pane.textContent = (pane.textContent + page.text).slice(-CHARACTERS_KEPT);
    if (atEnd) pane.scrollTop = pane.scrollHeight;
  }
}
