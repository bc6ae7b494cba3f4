import { invalid, name, query } from "./encode.js";
import { Problem, RewoundError, UndecidedError } from "./errors.js";
import type { Gateways, Options, WriteOptions } from "./gateways.js";
import type { Alter, Amend, Booking, Extend, Hold, Open, Place, Schemas, SeatMap, State } from "./types.js";

/** A handle on one sailing, which need not exist yet. */
export class Sailing {
  readonly #gateways: Gateways;
  readonly #path: string;

  /** @internal */
  constructor(gateways: Gateways, path: string) {
    this.#gateways = gateways;
    this.#path = path;
  }

  open(timetable: Open, options?: WriteOptions): Promise<Place> {
    return this.#gateways.write("PUT", this.#path, timetable, options);
  }

  /** Sets all of the members that are given, or none. */
  alter(change: Alter, options?: WriteOptions): Promise<Place> {
    return this.#gateways.write("PATCH", this.#path, change, options);
  }

  /** Releases every hold and refunds every sale, in one step that cannot be undone. */
  cancel(options?: WriteOptions): Promise<Place> {
    return this.#gateways.write("POST", `${this.#path}/cancel`, undefined, options);
  }

  /** Drops the sailing for good, with its sold bookings. Returns nothing if it is retired already, by an earlier try or by anyone. */
  async retire(options?: WriteOptions): Promise<Place | undefined> {
    try {
      return await this.#gateways.write("DELETE", this.#path, undefined, options);
    } catch (error) {
      if (error instanceof UndecidedError && error.cause instanceof Problem && error.cause.code === "sailing_retired") return;
      throw error;
    }
  }

  /** Takes all of the seats and amounts or nothing, until the hold is sold, is released or expires. */
  hold(hold: Hold, options?: WriteOptions): Promise<Booking> {
    return this.#gateways.write("POST", `${this.#path}/bookings`, hold, options);
  }

  extend(booking: string, extension: Extend = {}, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "extend", extension, options);
  }

  /** Gets all that it asks for, or leaves the booking as it was. */
  amend(booking: string, change: Amend, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "amend", change, options);
  }

  sell(booking: string, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "sell", undefined, options);
  }

  release(booking: string, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "release", undefined, options);
  }

  refund(booking: string, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "refund", undefined, options);
  }

  seats(options?: Options): Promise<SeatMap> {
    return this.#gateways.read(this.#path, options);
  }

  async booking(booking: string, options?: Options): Promise<Booking> {
    return this.#gateways.read(this.#booking(booking), options);
  }

  /** Yields the bookings of every page, in a fixed order. One that matches throughout is yielded once. */
  async *bookings(filter: { state?: State; customer?: string; limit?: number } = {}, options?: Options): AsyncGenerator<Booking, void> {
    if (filter.customer === "") throw invalid("customer is empty");
    let from: string | undefined;
    do {
      const page = await this.#gateways.read<Schemas["Bookings"]>(`${this.#path}/bookings${query({ ...filter, from })}`, options);
      yield* page.bookings;
      from = page.next;
    } while (from);
  }

  /** Yields the seat map, and then its states after changes. It may skip or repeat one, but throws a `RewoundError` rather than go back. */
  watch(options?: Options): AsyncGenerator<SeatMap, void> {
    return this.#watch(this.#path, options);
  }

  /** Is `watch` for one booking. */
  watchBooking(booking: string, options?: Options): AsyncGenerator<Booking, void> {
    return this.#watch(this.#booking(booking), options);
  }

  #watch<T>(path: string, options: Options = {}): AsyncGenerator<T, void> {
    let lineage: string | null = null;
    return this.#gateways.persist<T>(options, async function* (send, attempt) {
      const response = await send({ method: "GET", path, headers: { Accept: "text/event-stream" } });
      for await (const lines of attempt.lines(response, "text/event-stream")) {
        lineage ??= response.headers.get("Mayfly-Lineage");
        if (lineage !== response.headers.get("Mayfly-Lineage")) throw new RewoundError();
        const newest = lines.filter((line) => line.startsWith("data:")).slice(-1);
        yield newest.map((line) => JSON.parse(line.slice("data:".length)));
      }
    });
  }

  async #change(booking: string, op: string, body: object | undefined, options?: WriteOptions): Promise<Booking> {
    return this.#gateways.write("POST", `${this.#booking(booking)}/${op}`, body, options);
  }

  #booking(booking: string): string {
    return `${this.#path}/bookings/${name(booking)}`;
  }
}
