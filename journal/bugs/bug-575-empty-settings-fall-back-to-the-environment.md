# Bug 575: Python took an empty URL, token or CA from the environment

**Found by** an independent tester of the clients (a model).

**How it showed.** `Client([])` used `TOLLGATE_URL`, and `token=""` issued money under the environment's root token.

**Cause.** The settings tested each argument for truth, and not for `None`.

**Fix.** Only `None` means the environment. An empty URL or list is an error, and an empty token or CA means none. The TypeScript client already did this.

**Test.** `test_an_empty_setting_is_not_taken_from_the_environment` in `tests/test_python_input.py`.

**Cost.** A program that passed `""` to get the default must pass `None`.
