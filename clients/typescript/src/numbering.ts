const WALLETS_PER_OWNER = 256n;

/**
 * The number of an owner's wallet, where `index` is from 0 to 255.
 *
 * All of an owner's wallets are of one family, and consecutive owners spread evenly over the shards.
 * `families` is that of the status. Keep it in your code, and never change it.
 */
export function walletNumber(owner: number | bigint, index = 0, families = 3840): bigint {
  if (
    ![index, families, ...(typeof owner === "bigint" ? [] : [owner])].every(Number.isSafeInteger)
  ) {
    throw new TypeError("owner, index and families are whole numbers");
  }
  if (owner < 0 || families < 1 || index < 0 || index >= WALLETS_PER_OWNER) {
    throw new RangeError("owner is at least 0, families at least 1, and index from 0 to 255");
  }
  const [whole, count] = [BigInt(owner), BigInt(families)];
  const row = (whole / count) * WALLETS_PER_OWNER + BigInt(index) + 1n;
  const number = row * count + (whole % count);
  if (number >= 2n ** 64n) throw new RangeError("that owner is too large for a wallet's number");
  return number;
}
