import assert from "node:assert/strict";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Dev, folder, PACKAGE, run } from "./cluster.js";

test("the packed client installs elsewhere, where the README's example compiles and pays", async () => {
  const cwd = folder();
  await run("npm", ["pack", "--pack-destination", cwd], { cwd: PACKAGE });
  const tarballs = readdirSync(cwd);
  writeFileSync(join(cwd, "package.json"), '{"type": "module"}');
  await run("npm", ["install", "--prefer-offline", "--no-audit", ...tarballs], { cwd });
  const example = /```ts\n(.*?)```/s.exec(readFileSync(join(PACKAGE, "README.md"), "utf8"))?.[1];
  writeFileSync(join(cwd, "example.ts"), example ?? "");
  const tsc = join(PACKAGE, "node_modules/.bin/tsc");
  await run(tsc, ["--strict", "--module", "nodenext", "example.ts"], { cwd });

  const env = { ...process.env, TOLLGATE_URL: (await Dev.start()).url };
  const { stdout } = await run("node", ["example.js"], { cwd, env });
  assert.equal(stdout, "tentative\ncompleted\n25n\n");
  const key = await run("node", ["-p", 'require("tollgate-client").newKey()'], { cwd });
  assert.match(key.stdout, /^[\da-f]{8}-[\da-f]{4}-7/);
});
