/** A little over the 10 s that a gateway waits at most. */
const answerMs = 12_000;
/** A gateway sends a sign of life every 3 s. */
const silenceMs = 5_000;

/** One request to one gateway. Its clock runs only while the gateway is being waited on. */
export class Attempt {
  readonly #controller = new AbortController();
  readonly #caller?: AbortSignal;
  readonly #abort = () => this.#controller.abort(this.#caller?.reason);

  constructor(caller?: AbortSignal) {
    caller?.throwIfAborted();
    this.#caller = caller;
    caller?.addEventListener("abort", this.#abort);
  }

  get signal(): AbortSignal {
    return this.#controller.signal;
  }

  /** Waits for something that `signal` ends. */
  async wait<T>(pending: Promise<T>, ms = answerMs): Promise<T> {
    const timer = setTimeout(() => this.#controller.abort(new Error("the gateway is silent")), Math.min(ms, answerMs));
    try {
      return await pending;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Yields the whole lines of an answer that stays open, as many at a time as have come. Its end is an error. */
  async *lines(response: Response, type: string): AsyncGenerator<string[], never> {
    if (!response.body || !response.headers.get("Content-Type")?.startsWith(type)) {
      throw new Error(`the answer is not ${type}, so it is not a gateway's`);
    }
    const reader = response.body.getReader();
    const decoder = new TextDecoder();
    for (let rest = ""; ; ) {
      const { done, value } = await this.wait(reader.read(), silenceMs);
      if (done) throw new Error("the gateway has ended the stream");
      const lines = (rest + decoder.decode(value, { stream: true })).split("\n");
      rest = lines.pop()!;
      yield lines;
    }
  }

  close(): void {
    this.#caller?.removeEventListener("abort", this.#abort);
    this.#controller.abort();
  }
}
