# A newcomer with history got none

- **Found by** a model tester.
- **How it showed.** After an admin without history had let someone in, the next newcomer with history read no earlier version.
- **Cause.** History was listed only by whoever drew the horizon.
- **Fix.** Every granter sees to it that the inventory has what the grant gives. A device with history also asks for the earlier versions that it lacks.
- **Test.** `TestHistoryReachesANewcomerWhoeverDrewTheHorizon`.
- **Cost.** A device that came after a horizon looks through each document's last 256 versions once after each start.
