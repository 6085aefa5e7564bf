# `status` named the wrong thing that restored hosts wait for

- **Found by** a tester (a model).
- **How it showed.** All of a space's hosts were put back from copies. With the hosts and the owner online, the space stayed paused, and `status` said that too few hosts were in reach and that an admin's device would do. Going back to 0.4.0 as the changelog advised paused every space.
- **Cause.** Hosts that were restored together need all the admins' devices, and one that was not restored. That is meant, since any of them may have the only copy of a removal. Neither `status` nor the manual said so.
- **Fix.** `status` gives the rule and names the admins' devices that are out of reach. The manual gives it too, and the way back to 0.4.0 has the step `host release`.
- **Test.** `TestARestoredHostNamesTheAdminsDeviceThatItWaitsFor`.
