import assert from "node:assert/strict";
import { test } from "node:test";
import { newKey } from "../src/index.js";

test("a new key has the clock's date, even if the clock was once ahead", (context) => {
  const rightMs = Date.now();
  let nowMs = rightMs + 7_200_000;
  context.mock.method(Date, "now", () => nowMs);
  newKey();
  nowMs = rightMs;
  assert.equal(parseInt(newKey().replace("-", "").slice(0, 12), 16), rightMs);
  assert.notEqual(newKey(), newKey());
});
