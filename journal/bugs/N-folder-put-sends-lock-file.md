# `put` of a folder sent a source an editor's lock file

- **Found by** a model tester of the clients.
- **How it showed.** The source got the reporter's name, account and machine.
- **Cause.** Only `source join --send` looked at files' names.
- **Fix.** The guard looks at the name of each file that it examines, by the list that synced folders use.
- **Test.** `TestAProgramsLeftoversReachNeitherASourceNorThePublicUnasked`.
- **Cost.** None.
