// Makes one call of clients_test.go, and prints its items as JSON.
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@ferrybook/client";

const [call, gateways, patienceMs, routes] = process.argv.slice(2);
const client = new Client({ gateways: gateways.split(","), patienceMs: Number(patienceMs) });
const route = client.route("r");
const calls: Record<string, () => Promise<Iterable<object>> | AsyncIterable<object>> = {
  log: () => route.log(),
  follow: () => route.log({ follow: true }),
  bookings: () => route.sailing("s").bookings(),
  watch: () => route.sailing("s").watch(),
  search: async () => (await client.search({ routes: routes.split(",") })).sailings,
};
for await (const item of await calls[call]()) {
  console.log(JSON.stringify(item));
  if (call === "watch") await sleep(300);
}
