# A hand-over locked the space

- **Found by** a model tester.
- **How it showed.** After one deletion, a hand-over and a restart, the new owner could read nothing from before her grant. Deleted documents were out of reach even without the restart.
- **Cause.** A device used the keys in an inventory only for epochs that were closed to it. To an owner none is closed, so she waited for keys that only the former owner had. The former owner passed none on, since her successor was not due them until she was out.
- **Fix.** A device tries every key that it has. It asks for an epoch as soon as the records open it. A leaving owner's device writes a bequest for the new owners, and waits until that is saved, before the change takes effect. A proposal that may go ahead without her says what would be lost.
- **Test.** `TestANewOwnerKeepsWhatSheCouldReadAndAsksForTheRest`, `TestALeavingOwnerGivesHerSuccessorsRecoveryKeyEverything`, `TestAFounderWhoTakesASpaceBackOnANewDeviceGetsEverything`, `TestAnOwnerWhoHandsASpaceOverLosesItNothing`.
- **Cost.** A new kind of sealed epoch, which earlier releases ignore. A leaving owner has to reach a host, or without hosts her successor, if a scope has a horizon.
