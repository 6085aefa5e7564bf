# `/healthz` passed on a full disk

**Found by** a model, checking the known issues.

**How it showed.** It answered 200 until a write had failed.

**Cause.** It only wrote out what was buffered. That is often nothing, and the store takes room ahead.

**Fix.** It also fails while the home's disk has less than 1 MiB free. A trial write was rejected, since strangers may ask. `recover`, `source join` and `device passphrase` took any failure for a peer that is not running, and now tell the two apart.

**Test.** `TestAFullDiskIsUnhealthyBeforeAnyWriteHasFailed`.
