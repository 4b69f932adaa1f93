const WALLETS_PER_OWNER = 256n;

/**
 * The number of an owner's wallet, where `index` is from 0 to 255.
 *
 * All of an owner's wallets are of one family, and consecutive owners spread evenly over the shards.
 * `families` is that of the status. Keep it in your code, and never change it.
 *
 * With `at`, the wallet is led in the region `home`, where `homes` is the list in the status. Give a
 * home to all of your wallets or to none, since the two kinds of number overlap.
 */
export function walletNumber(
  owner: number | bigint,
  index = 0,
  families = 3840,
  at?: { home: string; homes: readonly string[] },
): bigint {
  if (
    ![index, families, ...(typeof owner === "bigint" ? [] : [owner])].every(Number.isSafeInteger)
  ) {
    throw new TypeError("owner, index and families are whole numbers");
  }
  if (owner < 0 || families < 1 || index < 0 || index >= WALLETS_PER_OWNER) {
    throw new RangeError("owner is at least 0, families at least 1, and index from 0 to 255");
  }
  const count = BigInt(families);
  let whole = BigInt(owner);
  if (at) {
    const places = at.homes.flatMap((name, place) => (name === at.home ? [BigInt(place)] : []));
    const place = places[Number(whole % BigInt(places.length || 1))];
    if (place === undefined || families % at.homes.length !== 0) {
      throw new RangeError("home is one of homes, and families a multiple of their count");
    }
    whole = (whole / BigInt(places.length)) * BigInt(at.homes.length) + place;
  }
  const row = (whole / count) * WALLETS_PER_OWNER + BigInt(index) + 1n;
  const number = row * count + (whole % count);
  if (number >= 2n ** 64n) throw new RangeError("that owner is too large for a wallet's number");
  return number;
}

/** The region in which a wallet is led, by the `homes` in the status. Undefined if there are none. */
export function walletHome(wallet: number | bigint, homes: readonly string[]): string | undefined {
  return homes[Number(BigInt(wallet) % BigInt(homes.length || 1))];
}
