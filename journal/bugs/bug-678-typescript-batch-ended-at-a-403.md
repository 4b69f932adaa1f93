# Bug 678: TypeScript's batch ended at a request whose rows were all forbidden

**Found by** an independent tester of the clients (a model).

**How it showed.** The gateway answers 403 for a request in which every row is forbidden. TypeScript gave all later rows that error, and never sent them. Python paid them.

**Cause.** It took the 403 for a failure of the gateway.

**Fix.** It goes on with the next request.

**Test.** `a request whose rows are all forbidden does not end its batch`.
