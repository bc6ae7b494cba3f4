import { Attempt } from "./attempt.js";
import { invalid, json } from "./encode.js";
import { passing, Problem, settles, turnedAway, UndecidedError } from "./errors.js";
import type { Place, Schemas } from "./types.js";

export interface Config {
  /** URLs, such as "https://book.example.com". */
  gateways: string[];
  /** The booking token, if the cluster has one. */
  token?: string;
  /** How long a call is tried, and how long a stream may be out of reach. The default is 30,000. An answer is read for as long as it keeps coming. */
  patienceMs?: number;
  /** Is told why something is about to be tried again, or why a route's feed is not getting on. */
  onRetry?: (reason: unknown) => void;
  /** Makes the requests, in place of the global `fetch`. */
  fetch?: typeof fetch;
}

export interface Options {
  signal?: AbortSignal;
}

export interface WriteOptions extends Options {
  /**
   * In place of a random one: 1 to 64 visible ASCII characters, unique within the sailing. A key that follows from the
   * order number makes a write safe to repeat after a crash. Nothing is known of its earlier tries, so unless the
   * route decides the write, that ends in an `UndecidedError`.
   */
  key?: string;
}

interface Call {
  method: string;
  path: string;
  headers?: Record<string, string>;
  body?: string;
  /** For how long the gateway is asked to wait before it answers. */
  waitMs?: number;
}

const firstPauseMs = 20;
const lastPauseMs = 1000;
/** A gateway that owes an answer for so long is pinged, and has as long to answer that. */
const pingMs = 1000;

/** Node.js's `fetch` sends a request once. A browser's sends it again by itself if its connection breaks, and does not say so. */
const inNode = "process" in globalThis && (typeof navigator === "undefined" || !!navigator.userAgent?.startsWith("Node.js"));

/** Keeps to one gateway until that fails, and then goes to the next. */
export class Gateways {
  readonly #urls: string[];
  readonly #headers = new Headers();
  readonly #patienceMs: number;
  readonly #fetch?: typeof fetch;
  readonly onRetry: (reason: unknown) => void;
  #preferred: number;
  readonly #pings = new Map<number, Promise<boolean>>();

  constructor(config: Config) {
    if (config.gateways.length === 0) throw new TypeError("no gateway is given");
    this.#urls = config.gateways.map((url) => {
      if (!/^https?:\/\/[^?#@]+$/.test(url)) throw new TypeError("a gateway is a URL such as https://book.example.com");
      return new URL(url).href.replace(/\/+$/, "");
    });
    const token = config.token?.trim();
    if (token && !/^[ -~]+$/.test(token)) throw new TypeError("the token has a character that no request can carry");
    if (token) this.#headers.set("Authorization", `Bearer ${token}`);
    this.#patienceMs = config.patienceMs ?? 30_000;
    if (!(this.#patienceMs > 0)) throw new TypeError("patienceMs must be above 0");
    this.#fetch = config.fetch;
    this.onRetry = config.onRetry ?? (() => {});
    this.#preferred = Math.floor(Math.random() * this.#urls.length);
  }

  async read<T>(path: string, options: Options = {}): Promise<T> {
    return (await this.answer<T>({ method: "GET", path }, options)).body;
  }

  async write<T extends Place>(method: string, path: string, body: object | undefined, options: WriteOptions = {}): Promise<T> {
    const key = options.key ?? Array.from(crypto.getRandomValues(new Uint32Array(4)), (n) => n.toString(36)).join("-");
    if (!/^[!-~]{1,64}$/.test(key)) throw invalid("a key is 1 to 64 visible ASCII characters");
    const call = { method, path, headers: { "Idempotency-Key": key }, body: body && json(body) };
    // Once any try may have reached the route, only the route's own decision settles the write.
    let doubtful = options.key !== undefined;
    // The reason for an abort may be another call's refusal.
    const aborted = (error: unknown) => !!options.signal?.aborted && error === options.signal.reason;
    try {
      return await this.#once(options, async (send, attempt) => {
        try {
          const answer: T = await attempt.json(await send(call), this.#patienceMs);
          if (!answer.index) throw new Error("the answer to a write has no index, so it is not a gateway's");
          return answer;
        } catch (error) {
          doubtful ||= aborted(error) || !turnedAway(error, inNode && !this.#fetch);
          throw error;
        }
      });
    } catch (error) {
      throw doubtful && (aborted(error) || !settles(error)) ? new UndecidedError(key, error) : error;
    }
  }

  answer<T>(call: Call, options: Options): Promise<{ body: T; headers: Headers }> {
    return this.#once(options, async (send, attempt) => {
      const response = await send(call);
      return { body: await attempt.json<T>(response, this.#patienceMs), headers: response.headers };
    });
  }

  async #once<T>(options: Options, run: (send: (call: Call) => Promise<Response>, attempt: Attempt) => Promise<T>): Promise<T> {
    const tries = this.persist(options, async function* (send, attempt) {
      yield [await run(send, attempt)];
    });
    for await (const answer of tries) return answer;
    throw new Error("a try has ended with no answer");
  }

  /**
   * Yields the items of `run`, and runs it again at the next gateway whenever it fails in a way that may pass.
   * Each of its batches, even an empty one, shows that a gateway serves it, and so renews the patience.
   */
  async *persist<T>(
    { signal }: Options,
    run: (send: (call: Call) => Promise<Response>, attempt: Attempt) => AsyncIterable<T[]>,
  ): AsyncGenerator<T, void> {
    let deadline = performance.now() + this.#patienceMs;
    let waited = 0; // as asked, and so not out of reach
    for (let gateway = this.#preferred, pause = firstPauseMs; ; pause = Math.min(2 * pause, lastPauseMs)) {
      const attempt = new Attempt(signal);
      const send = async (call: Call) => {
        const { waitMs = 0 } = call;
        const began = performance.now();
        const answered = this.#watch(gateway, attempt, waitMs);
        try {
          return await attempt.wait(this.#send(gateway, call, attempt.signal), deadline - began + waitMs);
        } finally {
          answered();
          const asked = Math.min(performance.now() - began, waitMs - waited);
          [deadline, waited] = [deadline + asked, waited + asked];
        }
      };
      let served = false;
      let failure: unknown;
      try {
        for await (const batch of run(send, attempt)) {
          if (!served) this.#preferred = gateway;
          served = true;
          for (const item of batch) {
            yield item;
            signal?.throwIfAborted();
          }
        }
        return;
      } catch (error) {
        failure = error;
      } finally {
        attempt.close();
      }
      signal?.throwIfAborted();
      if (!passing(failure)) throw failure;
      if (served) [deadline, pause] = [performance.now() + this.#patienceMs, firstPauseMs];
      const next = (gateway + 1) % this.#urls.length;
      if (this.#preferred === gateway) this.#preferred = next;
      gateway = next;
      const wait = Math.max(pause, failure instanceof Problem ? failure.retryAfterMs : 0) * (1 + Math.random() / 2);
      if (performance.now() + wait >= deadline) throw failure;
      this.onRetry(failure);
      await sleep(wait, signal);
    }
  }

  /** Ends an attempt if its gateway stops answering pings while another does not, until the returned function is called. */
  #watch(gateway: number, attempt: Attempt, waitMs: number): () => void {
    if (this.#urls.length === 1) return () => {};
    let owed = true;
    const look = async () => {
      const others = [...this.#urls.keys()].filter((other) => other !== gateway);
      // One that refuses the ping may be stopping, and finish its calls. Or its machine has restarted, and will say nothing of those.
      const grace = sleep(pingMs, attempt.signal);
      const vanished = !(await this.#ping(gateway)) && (await grace.then(() => Promise.all(others.map((o) => this.#ping(o))))).includes(true);
      if (owed && vanished) attempt.close(new Error("the gateway has stopped answering, and another has not"));
      else if (owed) timer = setTimeout(look, pingMs);
    };
    let timer = setTimeout(look, waitMs + pingMs);
    return () => {
      owed = false;
      clearTimeout(timer);
    };
  }

  /** Asks for a path that does not exist, which a gateway refuses without asking any route. Tells whether it did. All who ask meanwhile share that. */
  #ping(gateway: number): Promise<boolean> {
    let ping = this.#pings.get(gateway);
    if (!ping) {
      ping = this.#send(gateway, { method: "GET", path: "/v1/" }, AbortSignal.timeout(pingMs))
        .then(() => true, (error) => !passing(error))
        .finally(() => this.#pings.delete(gateway));
      this.#pings.set(gateway, ping);
    }
    return ping;
  }

  async #send(gateway: number, call: Call, signal: AbortSignal): Promise<Response> {
    const headers = new Headers(this.#headers);
    for (const [name, value] of Object.entries(call.headers ?? {})) headers.set(name, value);
    if (call.body) headers.set("Content-Type", "application/json");
    // A redirect can turn a write into a GET, whose answer would be taken for the write's.
    const init: RequestInit = { method: call.method, body: call.body, headers, signal, redirect: "manual" };
    const response = await (this.#fetch ?? fetch)(this.#urls[gateway] + call.path, init);
    if (response.ok) return response;
    const isProblem = response.headers.get("Content-Type")?.startsWith("application/problem+json");
    const document: Partial<Schemas["Problem"]> = isProblem ? await response.json() : {};
    const problem = new Problem(response.status, document, 1000 * Number(response.headers.get("Retry-After")) || 0);
    if (document.next) problem.progress = { next: document.next, headers: response.headers };
    throw problem;
  }
}

/** Ends early if the signal is aborted. */
function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
  });
}
