import { v7 } from "uuid";

export type {
  Audit,
  BoundsEvent,
  ClusterStatus,
  FreezeEvent,
  Hold,
  LegOutcome,
  LifecycleEvent,
  Outcome,
  PastBalance,
  Readiness,
  RowOutcome,
  Run,
  Status,
  StreamEvent,
  Tier,
  TransferEvent,
  Wallet,
} from "./answers.js";
export { isTerminal } from "./answers.js";
export {
  type CallOptions,
  Client,
  type ClientOptions,
  type HistoryOptions,
  type LookupOptions,
  type OpenOptions,
} from "./client.js";
export { TollgateError } from "./error.js";
export type { EventOptions } from "./events.js";
export { walletHome, walletNumber } from "./numbering.js";
export type {
  Authorization,
  BoundsChange,
  Issue,
  Leg,
  Member,
  Payment,
  Redemption,
  Refund,
  Split,
  Whole,
} from "./requests.js";
export type { Row, RunRequest } from "./runs.js";

/** A fresh UUIDv7. Store it before you send it, so that a restart sends the same one. */
export function newKey(): string {
  // Left to itself it never goes back, so it would keep the date of a clock that was once ahead.
  return v7({ msecs: Date.now() });
}
