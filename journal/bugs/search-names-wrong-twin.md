# Search gave a hit another document's path

- **Found by** a model tester.
- **How it showed.** Two people made `notes.md` apart. A search answered `notes.md` for words of the one that was listed under a conflict name, so erasing the hit erased the other.
- **Cause.** A hit had the path from when its version was indexed. A document's name changes with no new version as a namesake comes or goes.
- **Fix.** The vault is asked for each hit's name (`Vault.NameOf`).
- **Test.** `TestAHitHasTheNameThatItsDocumentIsListedUnderNow`.
- **Cost.** None.
