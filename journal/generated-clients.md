# Generated clients for Go and Java

## The problem

Wallet companies write Go and Java, and each client that we write by hand costs several files for every feature. [Generated ones worked](bugs/bug-476-generated-clients-failed.md), but CI did not run them. When we did, the Go program no longer compiled, because `frozen` had become optional.

## What was chosen

| question | choice | instead of |
|---|---|---|
| What CI generates with | The command in each guide, taken from the page | A script of its own, which could drift from what users type |
| How retries are checked | The guide's program pays through a proxy that loses an answer, cuts one short, and refuses with 503 and 429. The bodies must be alike, and the payee paid once | A healthy cluster, on which the loop never runs |
| How "every route" is kept true | Each operation of the document must appear in both programs, which have no branches | A recording proxy, which would hide how the clients speak to the real gateway |
| `/v1/events` | Only its refusal is read. A generated call reads the body to its end, and a stream has none | A client by hand |

## What it found

A generated client could not take a ceiling away. `portable.rs` drops the null of a request's field, since leaving it out means the same, but for `max` it does not. Go and Jackson can now send that null. Gson drops every null, so its users set the highest ceiling.

The three clients take 70 s of CPU together, and 45 s on three busy cores once Go's cache is warm.

## Java's libraries

The registries that CI reaches have no Maven repository, so the generated `pom.xml` is never built, and CI calls `javac` itself.

| library | from |
|---|---|
| Jackson's core, annotations and databind; Gson; the annotations | Debian |
| Jackson's module for dates | Not in Debian. The generator's own archive has it |
| `jackson-databind-nullable` | Not to be had, hence `openApiNullable=false` |
| OkHttp 4, its logger, and GsonFire | Not to be had. The default library is patched for OkHttp 3, outside its models. So the guide uses `native`, which compiles as it is generated |
