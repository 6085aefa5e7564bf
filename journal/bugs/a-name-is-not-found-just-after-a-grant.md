# A name is not found just after a grant

**Found by** `promise_check.py` with seed 104004.

**How it showed.** For a moment after someone was let into a group again, its name was `not_found`.

**Cause.** Only a notice or a link made a device wait for a group's name, and a grant's records can outrun its notice.

**Fix.** A search waits, and then answers `unavailable`, while its space is being fetched and has a readable scope with no name. Without the fix, the test met the fault once in 80 grants.

**Test.** `TestSomeoneWhoIsLetInAgainIsNeverToldThatThereIsNothing`.
