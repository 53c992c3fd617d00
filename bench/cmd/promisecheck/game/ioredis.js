// Runs each line of commands with ioredis at its defaults. See scriptClient in redis_client.go.
const Redis = require("ioredis");
const readline = require("readline");

const client = new Redis({ path: process.argv[1] });
client.on("error", (error) => console.error("ioredis:", error.message));

async function runCommands(commands) {
  if (commands.length === 1) return client.call(...commands[0]);
  const barrier = await client.call("RKV.BARRIER");
  const transaction = client.multi();
  for (const command of commands) transaction.call(...command);
  for (const [error] of await transaction.call("RKV.AFTER", barrier).exec()) {
    if (error) throw error;
  }
  return null;
}

(async () => {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const response = await runCommands(JSON.parse(line)).then((Reply) => ({ Reply }), (error) => ({ Error: error.message }));
    console.log(JSON.stringify(response));
  }
  process.exit(0);
})();
