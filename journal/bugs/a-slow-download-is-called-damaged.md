# A slow download is called damaged

**Found by** load runs.

**How it showed.** Under overload a download broke off as `damaged`, and the user was sent to `verify`. So it did when a light device lost its hosts on the way.

**Cause.** Once a body has begun, the peer can only stop it short, and the client guessed the cause.

**Fix.** The peer holds its headers back until it has a byte to send, so a failure at the start is an ordinary error. The client asks for the rest, and reports that error. With none, the code is `unavailable`. A download is also flushed before it replaces a file, which has no test.

**Test.** `TestADownloadThatLosesItsHostsIsNotCalledDamaged`.
