# Bug 476: generated clients failed on payments that had succeeded

**Found by** an independent tester (a model). The document passed a linter and schemathesis, but nobody had generated a client from it.

**Fix.** `gateway/src/portable.rs` rewrites the whole document, so that no type needs its own annotation. The JSON on the wire is unchanged. Each rule answers something seen in the code or the runs of openapi-generator 7.29:

| Seen | Rule |
|---|---|
| Money was `int32` in Go and `Integer` in Java | Every integer is `int64` |
| Go did not compile, because several enums declare `REJECTED` | `x-enum-varnames`, with the enum's name in front |
| A wallet in a URL had a union's class, which Java prints as its debug form | Parameters are strings |
| Gson throws on a field that it does not know, and on a null in a list of wallets | `additionalProperties: true`, which also turns the check of list items off |
| Jackson ignores missing fields, so a past balance fits `Wallet` too | Objects that differ only in their fields are merged |
| Jackson threw "Positive cannot be null" for an issue's `from` | `PositiveOrNull` and `SumOrNull` |
| Jackson read 7 as a string too, and threw because two forms fitted | `anyOf` in place of `oneOf` |

**What failed.** `int64` with `oneOf` passed only in Gson. A null inside one form of a union is ignored. `type: [integer, string, null]` falls back to 32 bits. Always answering with strings would give the plainest types, but breaks every program that reads numbers.

**Limits.** Generated clients cannot follow a stream. Java was tried with `openApiNullable=false`, and the default library on OkHttp 3, because Debian has neither that module nor OkHttp 4.

**Tests.** `tests/test_openapi.py` checks each rule on the whole document. `tests/generated/run` pays through Go and both Java libraries, with wallets up to 2^64-1 and amounts up to 2^63-1. [CI now runs both](../generated-clients.md).
