import assert from "node:assert/strict";
import { test } from "node:test";
import { walletNumber } from "../src/index.js";

test("an owner's wallets are of one family, and nobody else's", () => {
  const numbers = [walletNumber(0), walletNumber(7), walletNumber(7n, 255), walletNumber(3847)];
  assert.deepEqual(numbers, [3840n, 3847n, 983047n, 986887n]);
  assert.throws(() => walletNumber(1, 256), RangeError);
  assert.throws(() => walletNumber(2n ** 57n), RangeError);
  assert.throws(() => walletNumber(1.5), TypeError);
});
