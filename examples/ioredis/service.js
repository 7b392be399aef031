// A match service on ioredis. ../README.md says what it does.

import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, Command, Redis } from "ioredis";

const SETTINGS = {
  // A frozen master closes nothing, so only a timeout can tell.
  redisOptions: { socketTimeout: 250, connectTimeout: 250 },
  // The frozen master may be the one that is asked for the map.
  slotsRefreshTimeout: 250,
  retryDelayOnFailover: 25,
  retryDelayOnTryAgain: 25,
};

const settings = process.env.LIBRARY_DEFAULTS ? {} : SETTINGS;
const cluster = new Cluster(process.argv.slice(2), settings);
cluster.on("error", (error) => console.error(error.message));

const service = {
  async login(match, player, token, seconds) {
    await write("SET", key(match, player, "session"), token, "EX", seconds);
    return "ok";
  },

  async session(match, player) {
    return (await retry(() => cluster.get(key(match, player, "session")))) ?? "none";
  },

  reward: (match, player, coins) => write("INCRBY", key(match, player, "coins"), coins),

  grant: (match, player, item) => write("HINCRBY", key(match, player, "items"), item, 1),

  async inventory(match, player) {
    const items = await retry(() => cluster.hgetall(key(match, player, "items")));
    return Object.keys(items).sort().map((item) => `${item}=${items[item]}`).join(" ");
  },

  async trade(match, seller, buyer, item, price) {
    for (;;) {
      // A failed WATCH is saved like any other reply, so the next round needs a new name.
      const name = once();
      const replies = await retry(() => tryTrade(name, match, seller, buyer, item, Number(price)));
      if (replies) return replies.length === 1 ? "refused" : `sold ${replies[0]}`;
    }
  },
};

async function tryTrade(name, match, seller, buyer, item, price) {
  const [stock, purse] = [key(match, seller, "items"), key(match, buyer, "coins")];
  await cluster.exists(stock); // After a failover, this brings the map up to date.
  // WATCH belongs to a connection. So it cannot use the shared one, or one that reconnects unnoticed.
  const node = new Redis(cluster.slots[slot(stock)][0], { ...settings.redisOptions, retryStrategy: null });
  node.on("error", () => {}); // The commands below fail too.
  try {
    await node.watch(stock, purse);
    const isFair = Number(await node.hget(stock, item)) > 0 && Number(await node.get(purse)) >= price;
    await node.multi({ pipeline: false });
    if (isFair) {
      await node.hincrby(stock, item, -1);
      await node.hincrby(key(match, buyer, "items"), item, 1);
      await node.decrby(purse, price);
      await node.incrby(key(match, seller, "coins"), price);
    } else {
      // The item may be gone because an earlier attempt sold it. Only ONCE knows.
      await node.hlen(stock);
    }
    return await node.call("ONCE", ...name, "EXEC");
  } finally {
    node.disconnect();
  }
}

function write(command, target, ...rest) {
  const name = once();
  return retry(() => {
    const wrapped = new Command("ONCE", [...name, command, target, ...rest]);
    wrapped.getSlot = () => slot(target); // ioredis knows the keys only of Redis's own commands.
    return cluster.sendCommand(wrapped);
  });
}

// The braces put all of a match's keys in one slot.
const key = (match, player, what) => `{${match}}:${player}:${what}`;

const slot = (target) => new Command("get", [target]).getSlot();

// Names a write. However often it is sent under this name, it runs once.
const once = () => [randomUUID(), 1, 0, Date.now()];

async function retry(attempt) {
  const deadline = performance.now() + 30_000;
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (performance.now() > deadline) throw error;
      await sleep(25);
    }
  }
}

const requests = new Set();
for await (const line of createInterface({ input: process.stdin })) {
  const [tag, request, ...words] = line.split(" ");
  const answered = (service[request]?.(...words) ?? Promise.reject(new Error("no such request")))
    .catch((error) => `error ${error.message}`)
    .then((result) => console.log(`${tag} ${result}`))
    .then(() => requests.delete(answered));
  requests.add(answered);
}
await Promise.all(requests);
cluster.disconnect();
