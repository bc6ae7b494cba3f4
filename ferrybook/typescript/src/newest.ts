import { Attempt } from "./attempt.js";

/** Reads on whatever the caller's pace, and yields only the newest item. The rest would wait in the connection, and grow old. */
export async function* newest<T>(open: (signal: AbortSignal) => AsyncIterable<T>, signal?: AbortSignal): AsyncGenerator<T, void> {
  const reading = new Attempt(signal);
  let waiting: T[] = [];
  let end: { error: unknown } | undefined;
  let wake = () => {};
  const done = (async () => {
    try {
      for await (const item of open(reading.signal)) {
        waiting = [item];
        wake();
      }
    } catch (error) {
      end = { error };
      wake();
    }
  })();
  try {
    for (;;) {
      signal?.throwIfAborted();
      if (waiting.length > 0) yield waiting.pop()!;
      else if (end) throw end.error;
      else await new Promise<void>((resolve) => (wake = resolve));
    }
  } finally {
    reading.close();
    await done;
  }
}
