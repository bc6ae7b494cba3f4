import { query } from "./encode.js";
import { Problem, RewoundError } from "./errors.js";
import type { Gateways, Options } from "./gateways.js";
import type { Entry, Schemas } from "./types.js";

/** A page has every entry up to `next`. That may be none, wherever it is, so only `end` says where the log ends. */
interface Page {
  entries: Entry[];
  next: number;
  route_id?: string;
  end: number;
  lineage: string | null;
}

const waitMs = 5000;

export async function* log(gateways: Gateways, path: string, from: number, follow: boolean, options: Options): AsyncGenerator<Entry, void> {
  let id: string | undefined;
  const read = async (asked: { from: number; limit?: number; wait_ms?: number }): Promise<Page> => {
    const page = await readPage(gateways, path + query(asked), asked.wait_ms, options);
    id ??= page.route_id;
    if (page.route_id && page.route_id !== id) throw new RewoundError();
    return page;
  };
  /** Returns a page that has the entry, or nothing if that is trimmed. */
  const find = async (entry: Entry): Promise<Page | undefined> => {
    try {
      const page = await read({ from: entry.index, limit: 1 });
      if ((["index", "at", "sailing", "key"] as const).every((member) => page.entries[0]?.[member] === entry[member])) return page;
    } catch (error) {
      if (error instanceof Problem && error.code === "log_trimmed") return;
      throw error;
    }
    throw new RewoundError();
  };

  let lineage: string | null = null;
  let last: Entry | undefined;
  for (let end = Infinity; from <= end; ) {
    const page = await read({ from, wait_ms: follow ? waitMs : undefined });
    const kept = last && (await find(last));
    lineage ??= page.lineage;
    if (page.lineage !== lineage) {
      if (!last || !kept) throw new RewoundError();
      [lineage, from] = [kept.lineage, last.index + 1];
      continue;
    }
    if (!follow && Number.isNaN(page.end)) throw new Error("the log's page has no Mayfly-Index header, so it is not a gateway's");
    if (!follow) end = Math.min(end, page.end);
    last = structuredClone(page.entries.at(-1)) ?? last;
    from = page.next;
    yield* page.entries.filter((entry) => entry.index <= end);
  }
}

async function readPage(gateways: Gateways, path: string, waitMs: number | undefined, options: Options): Promise<Page> {
  const { body, headers } = await gateways.answer<Schemas["Log"]>({ method: "GET", path, waitMs }, options).catch((error) => {
    // A gateway that has come to no entry in time refuses, but says how far it has read.
    if (error instanceof Problem && error.progress) return { body: { entries: [], next: error.progress.next }, headers: error.progress.headers };
    throw error;
  });
  return { ...body, end: Number(headers.get("Mayfly-Index") ?? NaN), lineage: headers.get("Mayfly-Lineage") };
}
