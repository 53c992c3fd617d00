// Checks node-redis's client-side cache against the agent at HOST:PORT, the first argument.
const assert = require("node:assert/strict");
const { setImmediate } = require("node:timers/promises");
const { createClient, BasicClientSideCache } = require("redis");

async function checkCache(url) {
  const cache = new BasicClientSideCache();
  const caching = await createClient({ url, RESP: 3, clientSideCache: cache }).connect();
  const other = await createClient({ url }).connect();
  for (let round = 0; round < 50; round++) {
    await caching.set("node/key", `own ${round}`);
    assert.equal(await caching.get("node/key"), `own ${round}`);
    assert.equal(await caching.get("node/key"), `own ${round}`);
    await other.set("node/key", `other ${round}`);
    while ((await caching.get("node/key")) !== `other ${round}`) await setImmediate();
  }
  assert.ok(cache.stats().hitCount >= 50, `only ${cache.stats().hitCount} reads came from the cache`);
  await Promise.all([caching.close(), other.close()]);
}

checkCache(`redis://${process.argv[2]}`);
