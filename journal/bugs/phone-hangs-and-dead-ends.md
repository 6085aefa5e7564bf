# A phone had waits with no end, and buttons that did nothing

**Found by** testers, all models, partly by reading. It stayed blank while an update stalled. Use it here dropped uploads and typing, and with three tabs started the wrong one. An invitation's link did nothing once there was an identity. Recordings and the download of a folder failed. Keep a space off could not be undone. It blamed the inviter when it was offline itself. The wait for storage had no end, and a lost file came back empty.

**Cause.** Registering the service worker waits behind an update. A tab left whenever it was asked, and every waiting tab was in line for the lock. Only the first run read the link. Two addresses exist only on a computer's server, and the phone's server had no table of recordings.

**Fix.** An installed app does not register again. A tab hands over only if it could close without a question, and only the tab that asked is in line. The link opens the dialog for joining. Files come through the platform's module. A phone takes no space off itself. The wait for storage ends after 30 s, and a lost file stays missing, so that the peer reports it as on any disk.

A browser's storage that is put back whole is still not noticed. It is like a snapshot of a whole disk: a page can keep nothing outside it.

**Tests.** `TestPhoneOpensWhileAnUpdateStalls`, `TestPhoneHandsOverToTheTabThatAsksAndLosesNothing`, `TestPhoneDoesAllThatItOffers`, `TestPhoneDiskHidesNoLossAndEndsItsWait`.
