/// <reference types="node" preserve="true" />

export type { Genesis } from "./cluster.js";
export {
  type FeedEvent,
  type FeedPage,
  type FeedRequest,
  FeedVerifier,
  type VerifiedFeedPage,
} from "./feed.js";
export {
  describeInstruction,
  type Instruction,
  type Leg,
  parseInstruction,
} from "./instruction.js";
export {
  parseJson,
  type Receipt,
  readJson,
  readReceipt,
  type VerifiedReceipt,
  verifyReceipt,
} from "./receipt.js";
export { listStatementLines, type StatementLine } from "./statement.js";
