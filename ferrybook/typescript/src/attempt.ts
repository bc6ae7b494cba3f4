/** A little over the 10 s that a gateway waits at most. */
const answerMs = 12_000;
/** A gateway sends a sign of life every 3 s. */
const silenceMs = 5_000;

/** One request to one gateway. It is ended by silence, and never by how long an answer takes to arrive. */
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
    const timer = setTimeout(() => this.close(new Error("the gateway is silent")), Math.min(ms, answerMs));
    try {
      return await pending;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Reads an answer for as long as it keeps coming. */
  async json<T>(response: Response, ms: number): Promise<T> {
    let text = "";
    for await (const piece of this.#pieces(response, ms)) text += piece;
    return JSON.parse(text);
  }

  /** Yields the whole lines of an answer that stays open, as many at a time as have come. Its end is an error. */
  async *lines(response: Response, type: string): AsyncGenerator<string[], never> {
    if (!response.headers.get("Content-Type")?.startsWith(type)) {
      throw new Error(`the answer is not ${type}, so it is not a gateway's`);
    }
    let rest = "";
    for await (const piece of this.#pieces(response, silenceMs)) {
      const lines = (rest + piece).split("\n");
      rest = lines.pop()!;
      yield lines;
    }
    throw new Error("the gateway has ended the stream");
  }

  async *#pieces(response: Response, ms: number): AsyncGenerator<string, void> {
    if (!response.body) return yield await this.wait(response.text(), ms);
    const reader = response.body.getReader();
    const decoder = new TextDecoder();
    for (;;) {
      const { done, value } = await this.wait(reader.read(), ms);
      if (done) return;
      yield decoder.decode(value, { stream: true });
    }
  }

  close(reason?: unknown): void {
    this.#caller?.removeEventListener("abort", this.#abort);
    this.#controller.abort(reason);
  }
}
