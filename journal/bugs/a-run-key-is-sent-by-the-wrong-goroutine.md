# A run key is sent by the wrong goroutine

**Found by** the race detector, in CI.

**How it showed.** Many tests with several hosts reported a data race in the gate's port.

**Cause.** The key was offered by the goroutine that reads a link, and only its writer may offer. The simulation has one goroutine, and could not show it.

**Fix.** The key is queued like any other small message.

**Test.** `go test -race ./internal/peer`.
