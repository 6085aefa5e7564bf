# A redacted story could not be copied within its space

**Found by** a tester (a model).

**How it showed.** After Redact, `cp` of the clean story exited 1: "it may bring back what has been erased".

**Cause.** A copy is left out if its original is tied to a document that has had an erasure where the copy goes. The story counted as tied to itself.

**Fix.** A document that is listed in the scope brings nothing back to it (`subtree/unerased.go`).

**Test.** `TestARedactedStoryIsCopiedWithinItsSpaceUnasked`. **Cost.** None.
