// Makes every call against a real cluster. It prints a line for each round, and goes on until its input ends.
import assert from "node:assert/strict";
import { type Booking, Client } from "@ferrybook/client";

let retries = 0;
const client = new Client({ gateways: process.argv.slice(2), token: process.env.MAYFLY_TOKEN, patienceMs: 60_000, onRetry: () => retries++ });
const routes = ["route-1", "route-2"];
const departs_at = Date.now() + 86_400_000;
const ttl_ms = 3_600_000;
let enough = false;
process.stdin.on("end", () => (enough = true)).resume();

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

function add(states: Map<string, Booking[]>, route: string, b: Booking): Booking {
  states.set(`${route}/${b.booking}`, [...(states.get(`${route}/${b.booking}`) ?? []), b]);
  return b;
}

const answered = new Map<string, Booking[]>();
const fed = new Map<string, Booking[]>();

const feed = client.follow();
for (const _ of routes) {
  const { value } = await feed.next();
  assert.ok(value && !value.deleted && value.reset);
}

async function consume() {
  let retired = 0;
  for await (const update of feed) {
    assert.ok(!update.deleted && !update.reset);
    for (const change of update.changes) {
      if (change.kind === "booking" && change.sailing === "noon") add(fed, update.route, change.booking);
      if (change.kind === "retired" && ++retired === routes.length) return;
    }
  }
}

async function sell(name: string) {
  const route = client.route(name);
  const noon = route.sailing("noon");
  const note = (b: Booking) => add(answered, name, b);
  await noon.open({ seats: 5000, pools: { lane_cm: 1_000_000_000 }, departs_at });
  let rounds = 0;
  const watching = (async () => {
    let index = 0;
    for await (const map of noon.watch()) {
      assert.ok(map.index >= index);
      index = map.index;
      if (map.selling === false) return;
    }
  })();
  const following = (async () => {
    const entries = [];
    for await (const entry of route.log({ follow: true })) if (entries.push(entry) && entry.op === "retire") break;
    return entries;
  })();
  for (; !enough || rounds < 3; rounds++) {
    const { booking } = note(await noon.hold({ count: 2, take: { lane_cm: 450 }, customer: `Åse & ${rounds} 🚗`, ttl_ms }));
    note(await noon.extend(booking, { ttl_ms: 2 * ttl_ms }));
    note(await noon.amend(booking, { seats: [], if_revision: 0 }));
    if (rounds % 3 === 0) note(await noon.release(booking));
    else note(await noon.sell(booking));
    if (rounds % 3 === 1) note(await noon.refund(booking));
    console.log(name);
  }

  const listed = await all(noon.bookings({ limit: 7 }));
  assert.equal(listed.length, rounds, "a hold was made twice, or a page was missed");
  for (const b of listed) assert.deepEqual(b, { ...answered.get(`${name}/${b.booking}`)?.at(-1), index: b.index, at: b.at });
  const [sold, ...others] = await all(noon.bookings({ state: "sold", customer: "Åse & 2 🚗" }));
  assert.deepEqual(others, []);
  assert.equal((await noon.booking(sold.booking)).revision, 1);
  for await (const b of noon.watchBooking(sold.booking)) {
    assert.equal(b.state, "sold");
    break;
  }
  await assert.rejects(noon.sell(sold.booking), { name: "Problem", code: "wrong_state", state: "sold" });
  // @ts-expect-error: a hold needs a customer
  await assert.rejects(noon.hold({ count: 1 }), { name: "Problem", code: "bad_request" });
  const free = 1_000_000_000 - 450 * Math.floor(rounds / 3);
  assert.equal((await noon.seats()).pools?.lane_cm.free, free);
  for (const [lane_cm, want] of [[free, 1], [free + 1, 0]]) {
    let found;
    do found = await client.search({ routes: [name], from: departs_at, count: 2, take: { lane_cm } });
    while (found.unavailable.length > 0);
    assert.equal(found.sailings.length, want);
  }
  await noon.alter({ selling: false });
  await watching;

  const dusk = route.sailing("dusk");
  assert.deepEqual(await dusk.open({ seats: 1 }, { key: "k" }), await dusk.open({ seats: 1 }, { key: "k" }));
  const { booking } = await dusk.hold({ seats: [1], customer: "bo" });
  await dusk.cancel();
  assert.equal((await dusk.booking(booking)).cancelled, true);
  assert.deepEqual((await all(route.sailings())).map((s) => s.sailing), ["dusk", "noon"]);
  await dusk.retire();
  assert.equal(await dusk.retire(), undefined);
  const log = await all(route.log());
  assert.equal(log.filter((entry) => entry.op === "amend").length, rounds);
  assert.deepEqual(await following, log);
}

async function travel() {
  const [out, back] = routes.map((name) => client.route(name).sailing("eve"));
  const legs = routes.map((route) => ({ route, sailing: "eve", seats: [1, 2] }));
  await Promise.all([out.open({ seats: 4 }), back.open({ seats: 4 })]);
  const held = await back.holdJourney({ legs, customer: "ada", ttl_ms });
  await assert.rejects(back.holdJourney({ legs, customer: "bo" }), { name: "Problem", code: "leg_refused", leg: 1, reason: "seat_taken" });
  await back.extendJourney(held.journey, { ttl_ms });
  await back.sellJourney(held.journey);
  await assert.rejects(out.detach(held.legs[0].booking), { name: "Problem", code: "in_journey" });
  const fewer = await back.changeJourney(held.journey, { legs: [{ keep: 1, seats: [2] }, { keep: 2 }], customer: "ada", ttl_ms });
  await back.sellJourney(fewer.journey);
  assert.equal((await back.journey(held.journey)).replaced_by, fewer.journey);
  assert.deepEqual((await out.booking(held.legs[0].booking)).seats, [2]);
  await back.refundJourney(fewer.journey);
  const single = await back.sell((await back.hold({ count: 1, customer: "cy", ttl_ms })).booking);
  await back.releaseJourney((await back.changeBooking(single.booking, { legs: [{ keep: 1 }, legs[0]], customer: "cy", ttl_ms })).journey);
  assert.deepEqual((await all(back.journeys({ limit: 1 }))).map((j) => j.state), ["released", "refunded", "released", "refunded"]);
  assert.deepEqual(await all(back.journeys({ broken: true })), []);
  for await (const update of client.follow()) {
    if (!update.deleted && update.changes.some((c) => c.kind === "journey" && c.journey.journey === fewer.journey)) break;
  }
}

await Promise.all([consume(), ...routes.map(sell)]);
await travel();
assert.deepEqual(fed, answered);
assert.ok(retries > 0, "no fault was felt");
console.error(`${answered.size} bookings, ${retries} retries`);
