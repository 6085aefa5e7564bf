# C9: Ctrl+Z brought erased words back

- **Found by** a model tester, in the web app.
- **How it showed.** A reporter cut a name, and a colleague erased the version that had it. Undo in the reporter's open tab put the name back, and saved it for everyone.
- **Cause.** A tab keeps deleted text for undo, and nothing told it of the erasure unless its own base was gone.
- **Fix.** Each answer to the editor counts the document's erasures. When that changes, the tab forgets what it could undo or redo. An event would not do, since a hidden tab misses those.
- **Test.** `TestUndoBringsBackNothingThatWasErased`, in Chromium.
- **Cost.** Any erasure in a document ends undo in every tab that shows it. Thinning does not.
