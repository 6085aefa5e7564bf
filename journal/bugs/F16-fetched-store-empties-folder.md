# F16: a folder lost files while its store was fetched back

**Found by** a model tester (core).

**How it showed.** A laptop had lost its store. While that came back over a slow line, most of the synced files were removed, and they stayed away when the line dropped.

**Cause.** A document that the folder's catalog lacked was taken for deleted.

**Fix.** A file goes only if its document is seen to be deleted or erased, or is absent from a store that is up to date (`hasEnded`).

**Test.** `TestAStoreThatIsFetchedBackSlowlyRemovesNoFile`.

**Cost.** None.
