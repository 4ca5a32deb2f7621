// The section "Feed page file" of docs/reference/formats.md.

import { findFirstJarIndex, isLedgerIndex, isLedgerState } from "./application.js";
import { readOrderCertificate, verifyOrder } from "./certificate.js";
import {
  createFirstEpoch,
  createNextEpoch,
  type Epoch,
  type Genesis,
  listApplications,
} from "./cluster.js";
import { check, Decoder } from "./encoding.js";
import { verifyEntries } from "./entries.js";
import { type Cursor, EVENT_TYPES, formatCursor, parseCursor, verifyEvents } from "./events.js";
import { checkSummary, readSummary } from "./outcome.js";
import type { LogEntry } from "./proof.js";
import { areOfOneLog, checkBoundaries, findKeptLogSize, getLatestTerm } from "./term.js";

export const FEED_PAGE_FORMAT = "tierlog-feed-page/1";

const FIELD_COUNT = 10;
const FIRST_VERSION_WITH_FEEDS = 4;

type Order = ReturnType<typeof readOrderCertificate>;

/** A feed page file as `parseJson` returns it, not yet verified. */
export interface FeedPage {
  format: string;
  cluster_id: string;
  member: bigint;
  cursor: string;
  next_cursor: string;
  order_certificate: string;
  state_summary: string;
  feed_proof: string;
  entries_proof: string;
  epoch_boundaries: string[];
}

/** What the caller has asked for. A valid page of another member or cursor would hide events. */
export interface FeedRequest {
  member: number;
  /** The `nextCursor` of the previous page, or for the first one `INDEX@current`. */
  cursor: string;
  /** The `certificate` of the previous page. It shows whether a recovery plan has discarded that. */
  previousCertificate?: string | undefined;
}

export interface FeedEvent {
  /** The index of its instruction, or for a hook that of the log's next instruction. */
  position: bigint;
  /** The certified Unix time of its block. */
  timestampMs: bigint;
  type: number;
  payload: Buffer;
  /** Undefined for the event of a hook. */
  entry: LogEntry | undefined;
  /** The cursor of a page that starts with this event. */
  cursor: string;
  /** False if an application jar may have emitted it. */
  isOfLedger: boolean;
}

export interface VerifiedFeedPage {
  events: FeedEvent[];
  nextCursor: string;
  certificate: string;
  /** Whether the feed has no later event in the state with `logSize`, which may be an old one. */
  isLast: boolean;
  logSize: bigint;
  /**
   * Defined if this page reaches an index, from its cursor's on, at which an application jar runs.
   * A jar can move money without an event, so the member's payments are complete only below it.
   * The expiries directly before the upgrade have this position too.
   */
  firstJarIndex: bigint | undefined;
}

/** Throws unless the log of `boundaries` has everything that was read before `cursor`. */
function checkKept(cursor: Cursor, priorEndIndex: bigint, boundaries: Order[]): void {
  const term = getLatestTerm(boundaries);
  if (cursor.term === "current" || cursor.term === term) {
    return;
  }
  check(cursor.term < term, `it is of term ${term}, before the cursor's term ${cursor.term}`);
  const keptLogSize = findKeptLogSize(cursor.term, boundaries);
  check(
    priorEndIndex <= keptLogSize && cursor.firstIndex <= keptLogSize,
    `a recovery plan may have discarded what was read before the cursor ${formatCursor(cursor)}; undo what you have read from index ${keptLogSize} on, and resume at the cursor ${keptLogSize}@${term}`,
  );
}

/** Verifies the feed pages of one cluster, and each epoch boundary only once. */
export class FeedVerifier {
  // Both are indexed by epoch number.
  readonly #epochs: Epoch[];
  readonly #boundaries: Order[] = [];
  readonly #genesis: Genesis;

  constructor(genesis: Genesis) {
    this.#genesis = genesis;
    this.#epochs = [createFirstEpoch(genesis)];
  }

  /** Returns how many boundaries later pages may omit: the `first_epoch` of a gateway's request. */
  getBoundaryCount(): number {
    return this.#boundaries.length;
  }

  /**
   * Returns the first events that `request` selects, with none missing, or throws. A rejected page
   * leaves the verifier unchanged, since its boundaries may be of a discarded log.
   */
  verifyPage(page: FeedPage, request: FeedRequest): VerifiedFeedPage {
    const boundaryCount = this.#boundaries.length;
    try {
      return this.#addBoundariesAndVerify(page, request);
    } catch (error) {
      this.#boundaries.length = boundaryCount;
      this.#epochs.length = boundaryCount + 1;
      throw error;
    }
  }

  #addBoundariesAndVerify(page: FeedPage, request: FeedRequest): VerifiedFeedPage {
    check(page.format === FEED_PAGE_FORMAT, `format is ${page.format}`);
    check(Object.keys(page).length === FIELD_COUNT, `expected exactly ${FIELD_COUNT} fields`);
    check(
      page.cluster_id === this.#getEpoch(0n).clusterId.toString("hex"),
      "it is of another cluster",
    );
    const cursor = parseCursor(request.cursor);
    check(Number(page.member) === request.member, `it is of member ${page.member}`);
    check(
      page.cursor === formatCursor({ ...cursor, term: 0n }),
      `it starts at the cursor ${page.cursor}`,
    );
    const { checkpoint } = this.#verifyCertificate(page, request.previousCertificate);
    this.#checkActivation(checkpoint.epoch, cursor.firstIndex);
    const summary = Decoder.decodeHex(page.state_summary, readSummary);
    checkSummary(summary, checkpoint.stateDigest);

    const earlierBoundaries = this.#boundaries.slice(0, Number(checkpoint.epoch));
    const start = { ...cursor, term: getLatestTerm(earlierBoundaries) };
    const proven = verifyEvents(page.feed_proof, request.member, start, summary.applicationDigest);
    checkKept(cursor, proven.priorEndIndex, earlierBoundaries);
    const entries = verifyEntries(page.entries_proof, checkpoint.logRoot);
    const omitted = proven.events.find(
      (event) => event.hasInstruction && !entries.has(event.position),
    );
    check(
      omitted === undefined || [...entries.keys()].every((index) => index < omitted.position),
      `the page omits the instruction at index ${omitted?.position}`,
    );
    const nextCursor = formatCursor(omitted?.cursor ?? proven.nextCursor);
    check(page.next_cursor === nextCursor, `the proof shows the next cursor ${nextCursor}`);

    const boundaries = this.#boundaries.flatMap(({ checkpoint }) => listApplications(checkpoint));
    const { application } = this.#genesis;
    const jarIndex = findFirstJarIndex(application, boundaries, cursor.firstIndex);
    const isOfLedger = (index: bigint) =>
      jarIndex === undefined || isLedgerIndex(application, boundaries, index);
    const events = proven.events
      .slice(0, omitted && proven.events.indexOf(omitted))
      .map(({ hasInstruction, ...event }) => ({
        ...event,
        cursor: formatCursor(event.cursor),
        entry: hasInstruction ? entries.get(event.position) : undefined,
        // The ledger's last expiries have the position of a jar's first instruction.
        isOfLedger:
          isOfLedger(event.position) ||
          (!hasInstruction &&
            event.type === EVENT_TYPES.reservationExpired &&
            isOfLedger(event.position - 1n)),
      }));
    const isLast = proven.isLast && omitted === undefined;
    const endIndex = isLast ? summary.logSize : (events.at(-1)?.position ?? -1n);
    const hasReachedJar =
      (jarIndex !== undefined && endIndex > jarIndex) ||
      events.some((event) => !event.isOfLedger) ||
      (isLast &&
        endIndex === jarIndex &&
        !isLedgerState(application, boundaries, summary.block.height));
    return {
      events,
      nextCursor,
      certificate: page.order_certificate,
      isLast,
      logSize: summary.logSize,
      firstJarIndex: hasReachedJar ? jarIndex : undefined,
    };
  }

  #getEpoch(number: bigint): Epoch {
    const epoch = this.#epochs[Number(number)];
    check(epoch !== undefined, `the boundaries do not lead to epoch ${number}`);
    return epoch;
  }

  #addBoundary(boundary: Order): void {
    const { checkpoint } = boundary;
    const known = this.#boundaries[Number(checkpoint.epoch)];
    if (known !== undefined) {
      check(known.checkpoint.encoding.equals(checkpoint.encoding), "a boundary is of another log");
      return;
    }
    const epoch = this.#getEpoch(checkpoint.epoch);
    verifyOrder(boundary, epoch);
    check(checkpoint.nextEpoch !== undefined, "a boundary does not end its epoch");
    this.#epochs.push(createNextEpoch(epoch, checkpoint.nextEpoch));
    this.#boundaries.push(boundary);
  }

  #verifyCertificate(page: FeedPage, previousCertificate: string | undefined): Order {
    for (const encoded of page.epoch_boundaries) {
      this.#addBoundary(Decoder.decodeHex(encoded, readOrderCertificate));
    }
    const order = Decoder.decodeHex(page.order_certificate, readOrderCertificate);
    verifyOrder(order, this.#getEpoch(order.checkpoint.epoch));
    const previous = Decoder.decodeHex(
      previousCertificate ?? page.order_certificate,
      readOrderCertificate,
    );
    check(
      areOfOneLog([previous, order], this.#boundaries),
      "a recovery plan has discarded this page or the previous one",
    );
    checkBoundaries(order, this.#boundaries, this.#getEpoch(order.checkpoint.epoch));
    return order;
  }

  /** Payments before protocol version 4 have no events, so a page would silently lack them. */
  #checkActivation(epochNumber: bigint, firstIndex: bigint): void {
    const hasFeeds = (epoch: Epoch) => epoch.protocolVersion >= FIRST_VERSION_WITH_FEEDS;
    check(hasFeeds(this.#getEpoch(epochNumber)), "its protocol version has no feeds");
    const minIndex =
      this.#boundaries[this.#epochs.findIndex(hasFeeds) - 1]?.checkpoint.logSize ?? 0n;
    check(
      firstIndex >= minIndex,
      `the cursor has index ${firstIndex}, but events start at index ${minIndex}`,
    );
  }
}
