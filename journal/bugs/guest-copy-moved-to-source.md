# A guest could move their copy into a source's space

- **Found by** a model tester of the clients.
- **How it showed.** `mv` of a guest's copy was refused for every space but a source's.
- **Cause.** A move between two identities takes another path, which lacked the check.
- **Fix.** The check is where every move passes the guard.
- **Test.** `TestNoCopyIsMadeOfAGuestsCopy`.
- **Cost.** None.
