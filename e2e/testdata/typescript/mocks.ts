// What a real gateway cannot be made to do on cue.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { Client, Problem, RewoundError, UndecidedError } from "@ferrybook/client";

/** Two gateways, which between them give these answers in turn. */
async function scripted(t: TestContext, ...script: ((response: ServerResponse) => unknown)[]) {
  const calls: { host?: string; url?: string; key: unknown; body: string }[] = [];
  const serve: RequestListener = async (request, response) => {
    if (request.url === "/v1/") return void response.writeHead(404).end(); // a ping
    calls.push({ host: request.headers.host, url: request.url, key: request.headers["idempotency-key"], body: await text(request) });
    script.shift()!(response);
  };
  const gateways = [];
  for (const server of [createServer(serve), createServer(serve)]) {
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    gateways.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  const client = new Client({ gateways });
  return { client, sailing: client.route("r").sailing("s"), calls };
}

const answer = (body: object, status = 200, headers = {}) => (r: ServerResponse) =>
  r.writeHead(status, { "Content-Type": status < 300 ? "application/json" : "application/problem+json", ...headers }).end(JSON.stringify(body));
const hangUp = (r: ServerResponse) => r.destroy();
const feed = (lines: object[], rest = "") => (r: ServerResponse) =>
  r.writeHead(200, { "Content-Type": "application/x-ndjson" }).write(lines.map((l) => JSON.stringify(l) + "\n").join("") + rest);

test("a write keeps its key from gateway to gateway, until a route has decided", async (t) => {
  const { sailing, calls } = await scripted(t, hangUp, answer({ code: "overloaded" }, 429), answer({ welcome: true }), answer({ index: 7 }));
  assert.equal((await sailing.sell("b")).index, 7);
  assert.equal(new Set(calls.map((c) => c.key)).size, 1);
  assert.notEqual(calls[0].host, calls[1].host);
});

test("only a route's refusal settles a write that may have been sent", async (t) => {
  const denied = answer({ code: "unauthorized" }, 401);
  const { sailing, calls } = await scripted(t, denied, hangUp, denied, denied, hangUp, answer({ code: "wrong_state", index: 3 }, 409),
    answer({ code: "sailing_retired" }, 410), answer({}, 303, { Location: "/" }));
  await assert.rejects(sailing.sell("b"), Problem);
  await assert.rejects(sailing.sell("b"), (e) => e instanceof UndecidedError && e.key === calls[1].key);
  await assert.rejects(sailing.sell("b", { key: "mine" }), UndecidedError);
  await assert.rejects(sailing.sell("b"), { name: "Problem", code: "wrong_state" });
  await assert.rejects(sailing.sell("b"), UndecidedError);
  await assert.rejects(sailing.sell("b"), UndecidedError);
  assert.equal(calls.length, 8);
});

test("a write that is aborted, or outlasts the patience, is undecided", async (t) => {
  const controller = new AbortController();
  const { sailing, calls } = await scripted(t, () => controller.abort(), () => {});
  await assert.rejects(sailing.sell("b", { signal: controller.signal }), UndecidedError);
  await assert.rejects(sailing.sell("b", { signal: controller.signal }), { name: "AbortError" });
  const hasty = new Client({ gateways: [`http://${calls[0].host}`], patienceMs: 100 });
  await assert.rejects(hasty.route("r").sailing("s").sell("b"), UndecidedError);
});

test("a write is not settled by another's refusal, for which it was aborted", async (t) => {
  for (const reason of [new Problem(409, { code: "seat_taken", index: 3 }), new Problem(401, { code: "unauthorized" })]) {
    const controller = new AbortController();
    const { sailing } = await scripted(t, () => controller.abort(reason));
    await assert.rejects(sailing.sell("b", { signal: controller.signal }), UndecidedError);
  }
});

// Bug BE8.
test("a refusal that may be of a second sending settles no write", async (t) => {
  const refusals = [answer({ code: "unauthorized" }, 401), answer({ code: "forbidden" }, 403), answer({ code: "no_such_route" }, 404)];
  const { calls, sailing } = await scripted(t, answer({ index: 1 }), ...refusals.flatMap((refusal) => [hangUp, refusal]), answer({ code: "bad_request" }, 400));
  await sailing.seats();
  const repeating: typeof fetch = (url, init) => fetch(url, init).catch(() => fetch(url, init));
  const browser = new Client({ gateways: [`http://${calls[0].host}`], fetch: repeating }).route("r").sailing("s");
  for (const _ of refusals) await assert.rejects(browser.sell("b"), UndecidedError);
  await assert.rejects(browser.sell("b"), Problem);
});

test("what would change on its way is not sent", async (t) => {
  const { sailing, calls } = await scripted(t);
  await assert.rejects(sailing.refund(".."), { code: "bad_request" });
  await assert.rejects(sailing.amend("b", { seats: [1], if_revision: NaN }), { code: "bad_request" });
  // Bug WC6. Nothing checks a JavaScript caller's types.
  await assert.rejects(sailing.hold({ count: 1, take: new Map([["lane_cm", 450]]) as never, customer: "ada" }), { code: "bad_request" });
  await assert.rejects(sailing.alter({ departs_at: new Date("noon") as never, details: "late" }), { code: "bad_request" });
  await assert.rejects(sailing.sell("b", { key: " k" }), { code: "bad_request" });
  await assert.rejects(sailing.bookings({ customer: "" }).next(), { code: "bad_request" });
  assert.deepEqual(calls, []);
});

test("a search has every page, empty ones too", async (t) => {
  const { client, calls } = await scripted(t, answer({ sailings: [], next: "a+b", unavailable: ["x"] }), answer({ sailings: [{ sailing: "s" }] }));
  assert.deepEqual(await client.search({ routes: ["r", "x"], from: 0 }), { sailings: [{ sailing: "s" }], unavailable: ["x"] });
  assert.equal(calls[1].url, "/v1/availability?routes=r%2Cx&from=0&cursor=a%2Bb");
});

test("a silent feed goes on from its last positions, without the lines that had none", async (t) => {
  const retired = (sailing: string) => ({ route: "r", sailing, retired: true });
  const { client, calls } = await scripted(t,
    feed([{}, { route: "r", reset: true }, retired("a"), { route: "r", sailing: "a", novelty: {} }, { novelty: 1 }, { route: "r", position: "1" },
      { route: "gone", deleted: true }, retired("b")], `{"route":"r","position":"2"}`),
    feed([retired("b"), { route: "r", position: "2" }]));
  const updates = [];
  for await (const update of client.follow({ after: { gone: "9" } })) if (updates.push(update) === 3) break;
  assert.deepEqual(updates, [
    { route: "r", deleted: false, reset: true, changes: [{ kind: "retired", sailing: "a" }], position: "1" },
    { route: "gone", deleted: true },
    { route: "r", deleted: false, reset: false, changes: [{ kind: "retired", sailing: "b" }], position: "2" },
  ]);
  assert.deepEqual(JSON.parse(calls[1].body), { after: { r: "1" } });
});

test("a log or a watch that has gone back says so", async (t) => {
  const page = (index: number) => answer({ entries: [{ index, at: 1, sailing: "s", key: "k" }], next: index + 1 }, 200, { "Mayfly-Index": "9000" });
  const events = (lineage: string) => (r: ServerResponse) =>
    r.writeHead(200, { "Content-Type": "text/event-stream", "Mayfly-Lineage": lineage }).end(`data: {"index":1}\n\n`);
  const { client, sailing } = await scripted(t, page(1), page(9000), page(9000), events("a"), events("b"));
  for (const reader of [client.route("r").log(), sailing.watch()]) {
    assert.equal((await reader.next()).value?.index, 1);
    await assert.rejects(reader.next(), RewoundError);
  }
});
