# An event gives another document's path

**Found by** a model tester.

**How it showed.** Two people made notes.txt apart. The events gave both that path, so a mirror overwrote one with the other.

**Cause.** An event had the version's own path, and not the name under which it is listed. Nothing told of a name that changed because of another document.

**Fix.** Events give the listed name. The path index announces a document whose name may have changed, as a `document` event. A peer that is watched now builds that index.

**Test.** `TestAMirrorFollowsTheNamesOfDocumentsThatShareAPath`.
