# C6: five ways round the guard

- **Found by** two model testers, of the desk's work and of the clients.
- **How it showed.** A closed group's file reached new readers with no question: over a document that has a guest, by `put` from the group's synced folder, by an API commit, by `put` after a crash, and by a copy between folders that came before the narrow one had sent it.
- **Cause.** The guard compared the readers of two scopes, and knew only of downloads. Those were stored every half minute. A commit skipped the guard, and a folder knew only what another had recorded.
- **Fix.** A document's guests count among its readers. A download is stored before it is handed out. Every write is looked for among the synced folders' files. In a narrower folder that includes the files which are on the disk and not in its index.
- **Option that lost.** Waiting for the narrower folder to catch up would stop the wider one whenever that is paused, and two folders could wait for each other.
- **Tests.** `TestTheGuardCountsADocumentsGuestsAmongItsReaders`, `TestTheGuardKnowsADownloadInACommitAndAfterACrash`, `TestTheGuardKnowsTheFilesOfANarrowerFolderWhetherOrNotTheyAreSent`.
- **Cost.** The first read of each version replaces a small file durably. On a device with synced folders, each `put` and each batch of a folder goes through the folders' indexes, and lists the directories of the narrower ones. Neither was measured.
