# A source who closed the terminal left a directory behind

- **Found by** a tester, which is a model.
- **How it showed.** The home stayed with its socket, dated to the visit. After `folder add` it stayed even with Ctrl-C.
- **Cause.** SIGHUP killed the process. A clean stop removed the home only if it was empty.
- **Fix.** SIGHUP asks every command for a clean stop, unless it runs under `nohup`. A visit removes the folders' indexes, and each directory that it made.
- **Test.** `TestASourceWhoClosesTheTerminalLeavesNothing`.
