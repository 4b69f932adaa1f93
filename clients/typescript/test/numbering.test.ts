import assert from "node:assert/strict";
import { test } from "node:test";
import { walletHome, walletNumber } from "../src/index.js";

test("an owner's wallets are of one family, and nobody else's", () => {
  const numbers = [walletNumber(0), walletNumber(7), walletNumber(7n, 255), walletNumber(3847)];
  assert.deepEqual(numbers, [3840n, 3847n, 983047n, 986887n]);
  assert.throws(() => walletNumber(1, 256), RangeError);
  assert.throws(() => walletNumber(2n ** 57n), RangeError);
  assert.throws(() => walletNumber(1.5), TypeError);
});

test("a wallet is numbered for its home", () => {
  const homes = ["east", "west", "north", "east", "west"];
  const at = (home: string, owner: number, index = 0) =>
    walletNumber(owner, index, 3840, { home, homes });
  assert.deepEqual([at("east", 0), at("east", 1), at("north", 800, 1)], [3840n, 3843n, 990882n]);
  assert.deepEqual([walletHome(990882n, homes), walletHome(7, [])], ["north", undefined]);
  assert.throws(() => at("south", 0), RangeError);
});
