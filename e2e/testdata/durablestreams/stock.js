// The stock client writes three streams until standard input ends, and follows each in both live modes.
// It then fails unless every follower has had each message once, in order.
import { DurableStream, IdempotentProducer, stream } from "@durable-streams/client"
import assert from "node:assert/strict"
import { setTimeout as sleep } from "node:timers/promises"

let writing = true
process.stdin.on("end", () => (writing = false)).resume()

const message = (n, size) => ({ n, text: `é${n}`.padEnd(size, "x") })

// Each writer returns how many messages it has appended, and closes its stream.
const writers = {
  // One append at a time, with no producer headers.
  async plain(handle) {
    let n = 0
    for (; writing; n++) await handle.append(JSON.stringify(message(n, 20)))
    await handle.close()
    return n
  },
  // Five batches in flight.
  producer: (handle) => produce(handle, 20, 100, 5),
  // Batches of over 1 MiB, which are staged in parts.
  bulk: (handle) => produce(handle, 8, 300_000, 700),
}

async function produce(handle, burst, size, pause) {
  const producer = new IdempotentProducer(handle, "writer", { onError: (error) => assert.fail(error) })
  let n = 0
  while (writing) {
    for (let i = 0; i < burst; i++) producer.append(JSON.stringify(message(n++, size)))
    await sleep(pause)
    if (producer.inFlightCount > 5) await producer.flush()
  }
  await producer.close()
  return n
}

async function follow(url, live) {
  let n = 0
  for await (const m of (await stream({ url, live, offset: "-1" })).jsonStream()) {
    assert.deepEqual(m, message(n++, m.text.length), `${url} by ${live}`)
  }
  return n
}

const runs = Object.entries(writers).map(async ([name, write]) => {
  const url = `${process.env.GATEWAY}/v1/stream/stock/${name}`
  const handle = await DurableStream.create({ url, contentType: "application/json" })
  const [written, ...read] = await Promise.all([write(handle), follow(url, "long-poll"), follow(url, "sse")])
  assert.ok(written > 0)
  assert.deepEqual(read, [written, written], name)
  console.log(`${name}: ${written} messages, each read once`)
})
await Promise.all(runs)
