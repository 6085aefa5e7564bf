# A1: a change that stood was reported as failed

- **Found by** a model tester of the clients.
- **How it showed.** `revoke`, `erase` and `comment add` exited 1 on Ctrl-C or a crash of the peer.
- **Cause.** Changes that wait for the hosts had their own way to the peer, which did not note that the request had gone.
- **Fix.** They go through the same function as every other write.
- **Test.** `TestAChangeThatAwaitsTheHostsIsInDoubtIfItsAnswerIsLost`.
- **Cost.** None.
