// On Enter, counts through the proxy, untuned. Arguments: port, seconds, and a key for each caller.

import Redis from "ioredis";

const [port, seconds, ...keys] = process.argv.slice(2);
const client = new Redis(Number(port));
await client.ping();
console.log("ready");
for await (const _ of process.stdin) break;
const end = performance.now() + seconds * 1000;

async function count(key) {
  let calls = 0, longest = 0;
  for (let began; (began = performance.now()) < end; calls++) {
    await client.incr(key);
    longest = Math.max(longest, performance.now() - began);
  }
  console.log(key, String(calls), longest.toFixed(1));
}

await Promise.all(keys.map(count));
await client.quit();
