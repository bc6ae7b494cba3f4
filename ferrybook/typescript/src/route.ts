import { name, query } from "./encode.js";
import { Problem, RewoundError } from "./errors.js";
import type { Gateways, Options } from "./gateways.js";
import { Sailing } from "./sailing.js";
import type { Entry, Listing, Schemas } from "./types.js";

/** A handle on one route: its sailings and its log. */
export class Route {
  readonly #gateways: Gateways;
  readonly #path: string;

  /** @internal */
  constructor(gateways: Gateways, path: string) {
    this.#gateways = gateways;
    this.#path = path;
  }

  sailing(sailing: string): Sailing {
    return new Sailing(this.#gateways, `${this.#path}/sailings/${name(sailing)}`);
  }

  /** Yields the sailings that are not retired, in order of name. */
  async *sailings({ from }: { from?: string } = {}, options?: Options): AsyncGenerator<Listing, void> {
    do {
      const page = await this.#gateways.read<Schemas["Sailings"]>(`${this.#path}/sailings${query({ from })}`, options);
      yield* page.sailings;
      from = page.next;
    } while (from);
  }

  /**
   * Yields the decided writes, refusals too, from an index to where the log ended when it began, or with `follow`
   * for ever. It throws a `RewoundError` if the route no longer has the last one.
   */
  async *log({ from = 1, follow = false }: { from?: number; follow?: boolean } = {}, options: Options = {}): AsyncGenerator<Entry, void> {
    let id: string | undefined;
    let last: Entry | undefined;
    for (let end = Infinity; from <= end; ) {
      const path = `${this.#path}/log${query({ from, wait_ms: follow ? 5000 : undefined })}`;
      const { body: page, headers } = await this.#gateways.answer<Schemas["Log"]>({ method: "GET", path }, options);
      id ??= page.route_id;
      if (page.route_id !== id || (last && (await this.#lacks(last, options)))) throw new RewoundError();
      last = structuredClone(page.entries.at(-1)) ?? last;
      yield* page.entries;
      if (!follow && page.entries.length === 0) return;
      if (!follow) end = Math.min(end, Number(headers.get("Mayfly-Index") ?? Infinity));
      from = page.next;
    }
  }

  async #lacks(entry: Entry, options: Options): Promise<boolean> {
    try {
      const page = await this.#gateways.read<Schemas["Log"]>(`${this.#path}/log${query({ from: entry.index, limit: 1 })}`, options);
      return (["index", "at", "sailing", "key"] as const).some((member) => page.entries[0]?.[member] !== entry[member]);
    } catch (error) {
      if (error instanceof Problem && error.code === "log_trimmed") return false;
      throw error;
    }
  }
}
