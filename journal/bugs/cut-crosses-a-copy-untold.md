# Nobody was told of a cut that crossed a copy or a publication

**Found by** a model, in a review of the door. A colleague cut a name offline, the story was copied or published, and then the cut arrived. The original looked safe, and the copy kept the name.

**Cause.** Nothing remembered which versions a copy had been made among.

**Fix.** The device that makes the copy stores those in `sent.json`, and compares each other version that is dated before the copy with its parents. If one takes something out, the status says so. The file does not say where a copy went, since that can be another identity's space.

The cut is not passed on. A copy is a document of its own, and an edit can add what its new readers must not see.

**Tests.** `TestWhoeverCopiedOrPublishedIsToldOfACutThatCrossedIt`.
