# A grant opened a document that had been moved to a closed group

- **Found by** a model tester. The fix for [D5](D5-D6-move-half-saved.md) had made it.
- **How it showed.** Offline, an owner moved a list of sources to a closed group, and then let someone into the space. He could read the list for good.
- **Cause.** The original ends only once its copy is saved, so the grant's inventory took it for a current document.
- **Fix.** A grant waits up to 10 s for this device's moves out of the scopes that it opens, and is otherwise refused.
- **What was not done.** Ending the original early brings D5 back. Withholding it in the inventory would hide a live document from newcomers if the move were called off, or the laptop lost, and a colleague's edit meanwhile would open it all the same.
- **Test.** `TestNobodyIsLetInWhereAMovedDocumentIsStillListed`.
- **Cost.** A device that has made such a move offline lets nobody in there until it is online. Another admin's grant does not know of the move, as it does not of an unsent deletion.
