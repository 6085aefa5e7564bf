# Nobody is told why a bridge cannot be used

**Found by** a model tester.

**How it showed.** A bridge with an expired certificate called itself ready. A device said nothing of that, or of a proxy's 407. `--http-proxy off` still used `HTTPS_PROXY`. By reading, a closed WebSocket stayed in memory until its deadline.

**Cause.** Nothing checked the certificate but its callers, only SOCKS errors were kept, and "off" was stored as "not set".

**Fix.** A bridge checks its own certificate for `status`, `/healthz`, the log and `network health`. One function says what ended the latest dial, for `status`, `join` and `recover`. "Off" is remembered. Closing clears the deadline, which has no test.

**Test.** `TestBothEndsSayWhyABridgeCannotBeUsed`.
